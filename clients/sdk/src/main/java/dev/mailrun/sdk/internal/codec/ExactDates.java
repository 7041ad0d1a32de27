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
import java.text.DateFormat;
import java.text.ParsePosition;
import java.text.SimpleDateFormat;
import java.util.Calendar;
import java.util.Date;
import java.util.TimeZone;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the text that Jackson would drop or misread when it parses a time as a {@link Date},
 * unless the format is lenient: digits after the milliseconds, text after the pattern, and a
 * fraction of another length than the pattern's. It also refuses an unknown {@link TimeZone}, which
 * would become GMT.
 */
final class ExactDates extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1;
  private static final Pattern ZERO_OFFSET = Pattern.compile("(?i)GMT|UTC|Z|[-+]00(:?00)?");
  private static final Pattern SUBMILLISECOND_TIME =
      Pattern.compile("T[0-9]{2}:[0-9]{2}(:[0-9]{2})?\\.[0-9]{3}0*+[1-9]");
  private static final Pattern PREFIX_AND_FRACTION_FIELD =
      Pattern.compile("((?:'[^']*+'|[^'S])*+)(?<=s[.,]|s'[.,]')(S++)");
  private static final Pattern NONZERO_DIGITS = Pattern.compile("0*+([1-9][0-9]*+)");

  @Override
  public JsonDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription description, JsonDeserializer<?> standard) {
    if (description.getBeanClass() == TimeZone.class
        && StrictJson.isBuiltIn(standard)
        && !CodecRules.isFirstStrict(config)) {
      return new ZoneDeserializer(standard);
    }
    JsonDeserializer<?> original = standard;
    while (original.getDelegatee() != null
        && original.getClass().getPackageName().equals(ExactDates.class.getPackageName())) {
      original = original.getDelegatee();
    }
    return needsCheck(config, description.getType(), original)
        ? new CheckingDeserializer(standard, JsonFormat.Value.empty())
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
    return (type.isTypeOrSubTypeOf(Date.class)
            || type.isTypeOrSubTypeOf(Calendar.class)
            || isXmlCalendar(type.getRawClass()))
        && !FormatPrecision.isSqlTime(type.getRawClass())
        && StrictJson.isBuiltIn(deserializer)
        && !CodecRules.isFirstStrict(config);
  }

  /** Compares names, because a runtime may lack the module java.xml. */
  private static boolean isXmlCalendar(Class<?> type) {
    return type.getName().equals("javax.xml.datatype.XMLGregorianCalendar");
  }

  /** Checks {@code text}, which Jackson parses with {@code format} or else the mapper's format. */
  private static void checkText(
      DeserializationContext context, JsonFormat.Value format, String text, Class<?> type)
      throws JsonMappingException {
    DateFormat mapperFormat = context.getConfig().getDateFormat();
    SimpleDateFormat pattern;
    if (format.hasPattern()) {
      pattern =
          new SimpleDateFormat(
              format.getPattern(), format.hasLocale() ? format.getLocale() : context.getLocale());
      pattern.setTimeZone(context.getTimeZone());
    } else if (mapperFormat.getClass() == SimpleDateFormat.class) {
      pattern = (SimpleDateFormat) mapperFormat.clone();
    } else {
      if (StrictJson.isBuiltIn(mapperFormat) && !SqlTimestamps.isTimestamp(type)) {
        checkDigits(context, text, type);
      }
      return;
    }
    if (format.hasTimeZone()) {
      pattern.setTimeZone(format.getTimeZone());
    }
    checkSuffix(context, pattern, text, type);
    checkFraction(context, pattern, text, type);
  }

  /**
   * Accepts text after {@code pattern} only if it confirms UTC, or the whole {@code text} is the
   * same time in ISO 8601.
   */
  @SuppressWarnings({"JavaUtilDate", "UndefinedEquals"})
  private static void checkSuffix(
      DeserializationContext context, SimpleDateFormat pattern, String text, Class<?> type)
      throws JsonMappingException {
    TimeZone zone = pattern.getTimeZone();
    var end = new ParsePosition(0);
    Date parsed = pattern.parse(text, end);
    if (parsed == null || end.getIndex() == text.length()) {
      return;
    }
    String isoText = text.replace(' ', 'T');
    pattern.setTimeZone(TimeZone.getTimeZone("UTC"));
    Date expected =
        ZERO_OFFSET.matcher(text.substring(end.getIndex()).trim()).matches()
            ? pattern.parse(text, new ParsePosition(0))
            : new StdDateFormat().withTimeZone(zone).parse(isoText, new ParsePosition(0));
    if (!parsed.equals(expected) || SUBMILLISECOND_TIME.matcher(isoText).find()) {
      context.reportInputMismatch(
          type,
          "the time has text after the pattern %s; extend it, or drop the text with"
              + " @JsonFormat(lenient = OptBoolean.TRUE)",
          pattern.toPattern());
    }
  }

  /**
   * Any number of S stands for a count of milliseconds, so ".5" would be 5 ms. A fraction must have
   * three digits, or the form in which {@code pattern} writes it.
   */
  private static void checkFraction(
      DeserializationContext context, SimpleDateFormat pattern, String text, Class<?> type)
      throws JsonMappingException {
    Matcher field = PREFIX_AND_FRACTION_FIELD.matcher(pattern.toPattern());
    if (!field.lookingAt()) {
      return;
    }
    var prefix = (SimpleDateFormat) pattern.clone();
    prefix.applyPattern(field.group(1));
    var start = new ParsePosition(0);
    Matcher digits = NONZERO_DIGITS.matcher(text);
    if (prefix.parse(text, start) != null
        && digits.region(start.getIndex(), text.length()).lookingAt()
        && digits.group().length() != 3
        && digits.group().length()
            != Math.max(field.group(2).length(), Math.min(3, digits.group(1).length()))) {
      context.reportInputMismatch(
          type,
          "the pattern %s would read the fraction .%.20s as a count of milliseconds; send three"
              + " digits, or use a type of java.time",
          pattern.toPattern(),
          digits.group());
    }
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

    private final JsonFormat.Value format;

    CheckingDeserializer(JsonDeserializer<?> standard, JsonFormat.Value format) {
      super(standard);
      this.format = format;
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
      return new CheckingDeserializer(delegate, format);
    }

    @Override
    public JsonDeserializer<?> createContextual(
        DeserializationContext context, @Nullable BeanProperty property)
        throws JsonMappingException {
      JsonDeserializer<?> standard = super.createContextual(context, property).getDelegatee();
      JsonFormat.Value declared = SqlTimestamps.findFormat(context, property, handledType());
      // Jackson parses an XMLGregorianCalendar only with the mapper's format.
      return declared.isLenient()
          ? standard
          : new CheckingDeserializer(standard, isXmlCalendar(handledType()) ? format : declared);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      if (parser.hasToken(JsonToken.VALUE_STRING)) {
        checkText(context, format, parser.getText().trim(), handledType());
      }
      return super.deserialize(parser, context);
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
      if (!writesNumbers
          && StrictJson.isBuiltIn(context.getConfig().getDateFormat())
          && TextualTimes.INTEGER.matcher(key).matches()) {
        context.reportInputMismatch(
            type,
            "expected a %s key in ISO 8601; a number needs a @JsonFormat with a numeric shape",
            type.getName());
      }
      checkText(context, JsonFormat.Value.empty(), key.trim(), type);
      return standard.deserializeKey(key, context);
    }
  }
}
