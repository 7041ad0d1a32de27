package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.time.temporal.Temporal;
import java.util.Calendar;
import java.util.Date;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a number as a time, whose unit Jackson would guess, unless a field's format declares one.
 * It also lets the strict parser read a year in a pattern.
 */
final class TextualTimes extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1;
  private static final Pattern NUMBER = Pattern.compile("\\s*+[-+]?[0-9.]*+\\s*+");
  static final Pattern INTEGER = Pattern.compile("\\s*+[-+]?[0-9]++\\s*+");

  /** The form in which Jackson writes seconds. */
  private static final Pattern WRITTEN_SECONDS = Pattern.compile("-?[0-9]++\\.[0-9]{9}|0\\.0");

  private static final Pattern QUOTED_TEXT_OR_YEAR = Pattern.compile("'[^']*+'|y");
  private static final List<Class<?>> TYPES =
      List.of(
          Instant.class,
          OffsetDateTime.class,
          ZonedDateTime.class,
          LocalDate.class,
          Duration.class,
          Date.class,
          Calendar.class);

  private enum Numbers {
    NONE,
    /** Jackson applies a unit only to integers, and reads any other number as seconds. */
    INTEGERS,
    INTEGERS_AND_WRITTEN_SECONDS,
    ALL
  }

  @Override
  public JsonDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription description, JsonDeserializer<?> standard) {
    boolean isChecked = TYPES.stream().anyMatch(description.getType()::isTypeOrSubTypeOf);
    return StrictJson.isBuiltIn(standard)
            && (isChecked || description.getType().isTypeOrSubTypeOf(Temporal.class))
        ? new CheckingDeserializer(standard, isChecked ? Numbers.NONE : Numbers.ALL, false)
        : standard;
  }

  private static Numbers selectNumbers(
      DeserializationContext context, JsonFormat.Value format, Class<?> type) {
    Boolean readsSeconds =
        format.getFeature(JsonFormat.Feature.READ_DATE_TIMESTAMPS_AS_NANOSECONDS);
    if (type == Duration.class && format.hasPattern()) {
      return format.getPattern().equals("SECONDS") ? Numbers.ALL : Numbers.INTEGERS;
    }
    if (readsSeconds == null
        && context.isEnabled(DeserializationFeature.READ_DATE_TIMESTAMPS_AS_NANOSECONDS)) {
      return format.getShape().isNumeric() ? Numbers.ALL : Numbers.NONE;
    }
    if (Boolean.TRUE.equals(readsSeconds)) {
      return Numbers.ALL;
    }
    boolean writesSeconds =
        format.getShape().isNumeric()
            && !Boolean.FALSE.equals(
                format.getFeature(JsonFormat.Feature.WRITE_DATE_TIMESTAMPS_AS_NANOSECONDS));
    return writesSeconds ? Numbers.INTEGERS_AND_WRITTEN_SECONDS : Numbers.INTEGERS;
  }

  /** Strict parsing needs an era with "y", the year of an era, and none with "u". */
  private static BeanProperty replaceYearOfEra(BeanProperty property, JsonFormat.Value format) {
    String pattern = format.getPattern();
    if (format.isLenient() || QUOTED_TEXT_OR_YEAR.matcher(pattern).replaceAll("").contains("G")) {
      return property;
    }
    String replaced =
        QUOTED_TEXT_OR_YEAR
            .matcher(pattern)
            .replaceAll(match -> match.group().equals("y") ? "u" : "$0");
    return new BeanProperty.Std(
        property.getFullName(),
        property.getType(),
        null,
        property.getMember(),
        property.getMetadata()) {
      private static final long serialVersionUID = 1;

      @Override
      public JsonFormat.Value findPropertyFormat(MapperConfig<?> config, Class<?> baseType) {
        return format.withPattern(replaced);
      }
    };
  }

  private static final class CheckingDeserializer extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    private final Numbers numbers;

    /** Whether a pattern parses strings, which may then consist of digits. */
    private final boolean hasPattern;

    CheckingDeserializer(JsonDeserializer<?> delegate, Numbers numbers, boolean hasPattern) {
      super(delegate);
      this.numbers = numbers;
      this.hasPattern = hasPattern;
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
      return new CheckingDeserializer(delegate, numbers, hasPattern);
    }

    @Override
    public JsonDeserializer<?> createContextual(
        DeserializationContext context, @Nullable BeanProperty property)
        throws JsonMappingException {
      if (property == null) {
        return super.createContextual(context, null);
      }
      Class<?> type = handledType();
      JsonFormat.Value format = property.findPropertyFormat(context.getConfig(), type);
      JsonDeserializer<?> contextual =
          context.handleSecondaryContextualization(
              _delegatee,
              format.hasPattern() && Temporal.class.isAssignableFrom(type)
                  ? replaceYearOfEra(property, format)
                  : property,
              context.constructType(type));
      if (numbers == Numbers.ALL
          || (property.getAnnotation(JsonFormat.class) == null && !format.hasPattern())) {
        return newDelegatingInstance(contextual);
      }
      return CodecRules.isFirstStrict(context.getConfig())
          ? contextual
          : new CheckingDeserializer(
              contextual,
              selectNumbers(context, format, type),
              format.hasPattern() && type != Duration.class);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      String text = parser.getText();
      boolean isNumber =
          parser.currentToken().isNumeric() || (!hasPattern && NUMBER.matcher(text).matches());
      if (isNumber && !acceptsNumber(text)) {
        return context.reportInputMismatch(
            this,
            numbers == Numbers.NONE
                ? "expected a %s in ISO 8601; a number needs a unit, which @JsonFormat declares"
                : "expected a %s as an integer in the unit of its @JsonFormat",
            handledType().getName());
      }
      return super.deserialize(parser, context);
    }

    private boolean acceptsNumber(String text) {
      return switch (numbers) {
        case NONE -> false;
        case INTEGERS -> INTEGER.matcher(text).matches();
        case INTEGERS_AND_WRITTEN_SECONDS ->
            INTEGER.matcher(text).matches() || WRITTEN_SECONDS.matcher(text).matches();
        case ALL -> true;
      };
    }
  }
}
