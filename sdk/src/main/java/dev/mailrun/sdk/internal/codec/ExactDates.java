package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.KeyDeserializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.ContextualKeyDeserializer;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.util.StdDateFormat;
import java.io.IOException;
import java.text.ParsePosition;
import java.text.SimpleDateFormat;
import java.util.Calendar;
import java.util.Date;
import java.util.TimeZone;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses digits after the milliseconds, and text after the pattern, for a {@link Date} or a {@link
 * Calendar}, unless its format is lenient. Jackson would drop them. It also refuses an unknown
 * {@link TimeZone}, which would become GMT.
 */
final class ExactDates extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1;
  private static final Pattern ZERO_OFFSET = Pattern.compile("(?i)GMT|UTC|Z|[-+]00(:?00)?");
  private static final Pattern SUBMILLISECOND_TIME =
      Pattern.compile("T[0-9]{2}:[0-9]{2}(:[0-9]{2})?\\.[0-9]{3}0*+[1-9]");

  @Override
  public JsonDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription description, JsonDeserializer<?> standard) {
    if (description.getBeanClass() == TimeZone.class
        && StrictJson.isBuiltIn(standard)
        && !CodecVersion.isFirstStrict(config)) {
      return new ZoneDeserializer(standard);
    }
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
      if (format.hasPattern() && !format.isLenient()) {
        return new PatternDeserializer(contextual.getDelegatee(), format);
      }
      return format.isLenient() ? contextual.getDelegatee() : contextual;
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      checkDigits(context, parser.getText(), handledType());
      return super.deserialize(parser, context);
    }
  }

  /**
   * Accepts text after the pattern only if it confirms UTC, or the whole text is the same time in
   * ISO 8601.
   */
  private static final class PatternDeserializer extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    private final JsonFormat.Value format;

    PatternDeserializer(JsonDeserializer<?> standard, JsonFormat.Value format) {
      super(standard);
      this.format = format;
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
      return new PatternDeserializer(delegate, format);
    }

    @Override
    @SuppressWarnings({"JavaUtilDate", "UndefinedEquals"})
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      String text = parser.hasToken(JsonToken.VALUE_STRING) ? parser.getText().trim() : "";
      Object value = super.deserialize(parser, context);
      var end = new ParsePosition(0);
      var pattern =
          new SimpleDateFormat(
              format.getPattern(), format.hasLocale() ? format.getLocale() : context.getLocale());
      if (pattern.parse(text, end) != null && end.getIndex() < text.length()) {
        pattern.setTimeZone(TimeZone.getTimeZone("UTC"));
        Date expected =
            ZERO_OFFSET.matcher(text.substring(end.getIndex()).trim()).matches()
                ? pattern.parse(text, new ParsePosition(0))
                : new StdDateFormat()
                    .withTimeZone(
                        format.hasTimeZone() ? format.getTimeZone() : context.getTimeZone())
                    .parse(text.replace(' ', 'T'), new ParsePosition(0));
        if (expected == null
            || !expected.equals(value instanceof Calendar calendar ? calendar.getTime() : value)) {
          context.reportInputMismatch(
              this,
              "the time has text after the pattern %s; extend it, or drop the text with @JsonFormat(lenient = OptBoolean.TRUE)",
              format.getPattern());
        }
      }
      return value;
    }
  }

  private static final class ZoneDeserializer extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    ZoneDeserializer(JsonDeserializer<?> standard) {
      super(standard);
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
      return new ZoneDeserializer(delegate);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      String text = parser.getText();
      Object value = super.deserialize(parser, context);
      if (value instanceof TimeZone zone
          && zone.getID().equals("GMT")
          && !ZERO_OFFSET.matcher(text.trim()).matches()) {
        context.reportInputMismatch(this, "java.util.TimeZone does not know the ID %.40s", text);
      }
      return value;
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
      JsonFormat.Value format = SqlTimestamps.findFormat(context, property, type);
      return format.isLenient() || format.getShape().isNumeric() ? standard : this;
    }

    @Override
    public Object deserializeKey(String key, DeserializationContext context) throws IOException {
      boolean writesNumbers =
          context.getParser().getCodec() instanceof ObjectMapper mapper
              && mapper.isEnabled(SerializationFeature.WRITE_DATE_KEYS_AS_TIMESTAMPS);
      if (!writesNumbers && TextualTimes.INTEGER.matcher(key).matches()) {
        context.reportInputMismatch(
            type,
            "expected a %s key in ISO 8601; a number needs a @JsonFormat with a numeric shape",
            type.getName());
      }
      checkDigits(context, key, type);
      return standard.deserializeKey(key, context);
    }
  }
}
