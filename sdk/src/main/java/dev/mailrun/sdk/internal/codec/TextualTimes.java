package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.Calendar;
import java.util.Date;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Refuses a number as a time, whose unit Jackson would guess, unless a field declares a format. */
final class TextualTimes extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1;
  private static final Pattern NUMBER = Pattern.compile("\\s*+[-+]?[0-9.]*+\\s*+");
  private static final List<Class<?>> TYPES =
      List.of(
          Instant.class,
          OffsetDateTime.class,
          ZonedDateTime.class,
          LocalDate.class,
          Duration.class,
          Date.class,
          Calendar.class);

  @Override
  public JsonDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription description, JsonDeserializer<?> standard) {
    return StrictJson.isBuiltIn(standard)
            && TYPES.stream().anyMatch(description.getType()::isTypeOrSubTypeOf)
        ? new CheckingDeserializer(standard)
        : standard;
  }

  private static final class CheckingDeserializer extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    CheckingDeserializer(JsonDeserializer<?> delegate) {
      super(delegate);
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
      return new CheckingDeserializer(delegate);
    }

    @Override
    public JsonDeserializer<?> createContextual(
        DeserializationContext context, @Nullable BeanProperty property)
        throws JsonMappingException {
      return property != null && property.getAnnotation(JsonFormat.class) != null
          ? context.handleSecondaryContextualization(
              _delegatee, property, context.constructType(handledType()))
          : super.createContextual(context, property);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      if (parser.currentToken().isNumeric() || NUMBER.matcher(parser.getText()).matches()) {
        return context.reportInputMismatch(
            this,
            "expected a %s in ISO 8601; a number needs a unit, which @JsonFormat declares",
            handledType().getName());
      }
      return super.deserialize(parser, context);
    }
  }
}
