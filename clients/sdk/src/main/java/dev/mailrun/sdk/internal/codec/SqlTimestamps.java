package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.std.DateDeserializers;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import com.fasterxml.jackson.databind.ser.std.DateSerializer;
import com.fasterxml.jackson.databind.util.StdDateFormat;
import java.io.IOException;
import java.sql.Timestamp;
import java.text.DateFormat;
import java.util.Date;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Keeps the digits of a {@link Timestamp} after its milliseconds, in Jackson's default format. */
final class SqlTimestamps {
  private static final Pattern FRACTION = Pattern.compile("(?<=:[0-9]{2}\\.)[0-9]{3,9}");

  private SqlTimestamps() {}

  /** Compares names, because a runtime may lack the module java.sql. */
  static boolean isTimestamp(Class<?> type) {
    return type.getName().equals("java.sql.Timestamp");
  }

  static JsonFormat.Value findFormat(
      DeserializationContext context, @Nullable BeanProperty property, Class<?> type) {
    return property == null
        ? context.getDefaultPropertyFormat(type)
        : property.findPropertyFormat(context.getConfig(), type);
  }

  static final class SerializerModifier extends BeanSerializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public JsonSerializer<?> modifySerializer(
        SerializationConfig config, BeanDescription description, JsonSerializer<?> standard) {
      return isTimestamp(description.getBeanClass()) && standard.equals(DateSerializer.instance)
          ? new Serializer(null, null)
          : standard;
    }
  }

  static final class DeserializerModifier extends BeanDeserializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public JsonDeserializer<?> modifyDeserializer(
        DeserializationConfig config, BeanDescription description, JsonDeserializer<?> standard) {
      return isTimestamp(description.getBeanClass())
              && !CodecRules.isFirstStrict(config)
              && standard.getDelegatee() instanceof DateDeserializers.TimestampDeserializer
          ? new Deserializer(standard)
          : standard;
    }
  }

  private static final class Serializer extends DateSerializer {
    private static final long serialVersionUID = 1;

    Serializer(@Nullable Boolean writesNumber, @Nullable DateFormat format) {
      super(writesNumber, format);
    }

    /** A property of type {@link Date} has milliseconds, and its reader refuses further digits. */
    @Override
    public JsonSerializer<?> createContextual(
        SerializerProvider provider, @Nullable BeanProperty property) throws JsonMappingException {
      JavaType type = property == null ? null : property.getType();
      while (type != null && !type.hasRawClass(Date.class)) {
        type = type.getContentType();
      }
      return type == null
          ? super.createContextual(provider, property)
          : DateSerializer.instance.createContextual(provider, property);
    }

    @Override
    public DateSerializer withFormat(Boolean writesNumber, DateFormat format) {
      return new Serializer(writesNumber, format);
    }

    @Override
    public void serialize(Date value, JsonGenerator json, SerializerProvider provider)
        throws IOException {
      int nanos = ((Timestamp) value).getNanos();
      DateFormat format =
          _customFormat != null ? _customFormat : provider.getConfig().getDateFormat();
      if (nanos % 1_000_000 != 0
          && !_asTimestamp(provider)
          && format instanceof StdDateFormat standard) {
        json.writeString(
            FRACTION
                .matcher(standard.clone().format(value))
                .replaceFirst(String.format(Locale.ROOT, "%09d", nanos)));
      } else {
        super.serialize(value, json, provider);
      }
    }
  }

  private static final class Deserializer extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    Deserializer(JsonDeserializer<?> standard) {
      super(standard);
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
      return new Deserializer(delegate);
    }

    @Override
    public JsonDeserializer<?> createContextual(
        DeserializationContext context, @Nullable BeanProperty property)
        throws JsonMappingException {
      JsonDeserializer<?> contextual = super.createContextual(context, property);
      JsonFormat.Value format = findFormat(context, property, Timestamp.class);
      return !format.hasPattern()
              && !format.getShape().isNumeric()
              && context.getConfig().getDateFormat() instanceof StdDateFormat
          ? contextual
          : contextual.getDelegatee();
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      Matcher fraction = FRACTION.matcher(parser.getText());
      Object value = super.deserialize(parser, context);
      if (value instanceof Timestamp timestamp && fraction.find()) {
        timestamp.setNanos(Integer.parseInt((fraction.group() + "000000").substring(0, 9)));
      }
      return value;
    }
  }
}
