package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.KeyDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.ContextualKeyDeserializer;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import java.io.IOException;
import java.util.Calendar;
import java.util.Date;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses digits after the milliseconds for a {@link Date} or a {@link Calendar}, unless its format
 * is lenient. Jackson would drop them.
 */
final class ExactDates extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1;
  private static final Pattern SUBMILLISECOND_TIME =
      Pattern.compile("T[0-9]{2}:[0-9]{2}(:[0-9]{2})?\\.[0-9]{3}0*+[1-9]");

  @Override
  public JsonDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription description, JsonDeserializer<?> standard) {
    // TextualTimes has wrapped Jackson's own deserializer.
    JsonDeserializer<?> original = standard.getDelegatee();
    return original != null && needsCheck(config, description.getType(), original)
        ? new CheckingDeserializer(standard)
        : standard;
  }

  @Override
  public KeyDeserializer modifyKeyDeserializer(
      DeserializationConfig config, JavaType type, KeyDeserializer standard) {
    return needsCheck(config, type, standard)
        ? new CheckingKeyDeserializer(standard, type.getRawClass())
        : standard;
  }

  private static boolean needsCheck(
      DeserializationConfig config, JavaType type, Object deserializer) {
    return (type.isTypeOrSubTypeOf(Date.class) || type.isTypeOrSubTypeOf(Calendar.class))
        && !SqlTimestamps.isTimestamp(type.getRawClass())
        && StrictJson.isBuiltIn(deserializer)
        && StrictJson.isBuiltIn(config.getDateFormat())
        && !CodecVersion.isFirstStrict(config);
  }

  private static void checkDigits(DeserializationContext context, String text, Class<?> type)
      throws JsonMappingException {
    if (SUBMILLISECOND_TIME.matcher(text).find()) {
      context.reportInputMismatch(
          type,
          "a %s cannot hold digits after the milliseconds; use Instant, or drop them with"
              + " @JsonFormat(lenient = OptBoolean.TRUE)",
          type.getName());
    }
  }

  private static final class CheckingDeserializer extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    CheckingDeserializer(JsonDeserializer<?> standard) {
      super(standard);
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
      return new CheckingDeserializer(delegate);
    }

    @Override
    public JsonDeserializer<?> createContextual(
        DeserializationContext context, @Nullable BeanProperty property)
        throws JsonMappingException {
      JsonDeserializer<?> contextual = super.createContextual(context, property);
      JsonFormat.Value format = SqlTimestamps.findFormat(context, property, handledType());
      // In a pattern, any number of S stands for milliseconds.
      return format.hasPattern() || format.isLenient() ? contextual.getDelegatee() : contextual;
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      checkDigits(context, parser.getText(), handledType());
      return super.deserialize(parser, context);
    }
  }

  private static final class CheckingKeyDeserializer extends KeyDeserializer
      implements ContextualKeyDeserializer {
    private final KeyDeserializer standard;
    private final Class<?> type;

    CheckingKeyDeserializer(KeyDeserializer standard, Class<?> type) {
      this.standard = standard;
      this.type = type;
    }

    @Override
    public KeyDeserializer createContextual(
        DeserializationContext context, @Nullable BeanProperty property) {
      return SqlTimestamps.findFormat(context, property, type).isLenient() ? standard : this;
    }

    @Override
    public Object deserializeKey(String key, DeserializationContext context) throws IOException {
      checkDigits(context, key, type);
      return standard.deserializeKey(key, context);
    }
  }
}
