package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.ContextualDeserializer;
import com.fasterxml.jackson.databind.deser.impl.TypeWrappedDeserializer;
import com.fasterxml.jackson.databind.jsontype.TypeDeserializer;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import com.fasterxml.jackson.databind.ser.ContextualSerializer;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Maps the {@code JsonNullable} of OpenAPI Generator's models, unless its own module does. That
 * module cannot be registered by default, because it would also change how stored values decode.
 */
final class JsonNullables {
  private JsonNullables() {}

  static boolean isJsonNullable(JavaType type) {
    return isJsonNullable(type.getRawClass());
  }

  static boolean isJsonNullable(Class<?> type) {
    return type.getName().equals("org.openapitools.jackson.nullable.JsonNullable");
  }

  static Object createUndefined(JavaType type) {
    return Reflection.invokeMethod(Reflection.getMethod(type.getRawClass(), "undefined"), null);
  }

  private static boolean needsMapping(MapperConfig<?> config, JavaType type) {
    return isJsonNullable(type) && !type.isReferenceType() && CodecRules.hasCurrentVersion(config);
  }

  static final class SerializerModifier extends BeanSerializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public List<BeanPropertyWriter> changeProperties(
        SerializationConfig config, BeanDescription description, List<BeanPropertyWriter> writers) {
      writers.replaceAll(
          writer ->
              needsMapping(config, writer.getType())
                  ? new Writer(writer, writer.getFullName())
                  : writer);
      return writers;
    }

    @Override
    public JsonSerializer<?> modifySerializer(
        SerializationConfig config, BeanDescription description, JsonSerializer<?> standard) {
      return needsMapping(config, description.getType())
          ? new Serializer(
              Reflection.getMethod(description.getBeanClass(), "orElse", Object.class), null)
          : standard;
    }
  }

  static final class DeserializerModifier extends BeanDeserializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public JsonDeserializer<?> modifyDeserializer(
        DeserializationConfig config, BeanDescription description, JsonDeserializer<?> standard) {
      return needsMapping(config, description.getType())
          ? new Deserializer(description.getType(), null, false)
          : standard;
    }
  }

  /** Omits an undefined value. */
  private static final class Writer extends BeanPropertyWriter {
    private static final long serialVersionUID = 1;

    private final transient Method presenceMethod;

    Writer(BeanPropertyWriter standard, PropertyName name) {
      super(standard, name);
      presenceMethod = Reflection.getMethod(standard.getType().getRawClass(), "isPresent");
    }

    @Override
    protected BeanPropertyWriter _new(PropertyName name) {
      return new Writer(this, name);
    }

    @Override
    public void serializeAsField(Object bean, JsonGenerator json, SerializerProvider provider)
        throws Exception {
      Object value = get(bean);
      if (value != null && (Boolean) Reflection.invokeMethod(presenceMethod, value)) {
        super.serializeAsField(bean, json, provider);
      }
    }
  }

  private static final class Serializer extends JsonSerializer<Object>
      implements ContextualSerializer {
    private final Method contentMethod;
    private final @Nullable BeanProperty property;

    Serializer(Method contentMethod, @Nullable BeanProperty property) {
      this.contentMethod = contentMethod;
      this.property = property;
    }

    @Override
    public JsonSerializer<?> createContextual(
        SerializerProvider provider, @Nullable BeanProperty newProperty) {
      return new Serializer(contentMethod, newProperty);
    }

    @Override
    public void serialize(Object value, JsonGenerator json, SerializerProvider provider)
        throws IOException {
      Object content = Reflection.invokeMethod(contentMethod, value, (Object) null);
      if (content == null) {
        json.writeNull();
      } else {
        provider
            .findContentValueSerializer(content.getClass(), property)
            .serialize(content, json, provider);
      }
    }
  }

  private static final class Deserializer extends JsonDeserializer<Object>
      implements ContextualDeserializer {
    private final JavaType type;
    private final Method factoryMethod;
    private final @Nullable JsonDeserializer<Object> contentDeserializer;

    /** True if no content can be mistaken for the object that 0.3.0 writes. */
    private final boolean acceptsFieldForm;

    Deserializer(
        JavaType type,
        @Nullable JsonDeserializer<Object> contentDeserializer,
        boolean acceptsFieldForm) {
      this.acceptsFieldForm = acceptsFieldForm;
      this.type = type;
      this.factoryMethod = Reflection.getMethod(type.getRawClass(), "of", Object.class);
      this.contentDeserializer = contentDeserializer;
    }

    @Override
    public JsonDeserializer<?> createContextual(
        DeserializationContext context, @Nullable BeanProperty property)
        throws JsonMappingException {
      JavaType contentType = type.containedTypeOrUnknown(0);
      JsonDeserializer<Object> content =
          context.findContextualValueDeserializer(contentType, property);
      TypeDeserializer typeIds =
          context.getFactory().findTypeDeserializer(context.getConfig(), contentType);
      return new Deserializer(
          type,
          typeIds == null
              ? content
              : new TypeWrappedDeserializer(typeIds.forProperty(property), content),
          typeIds == null && !mayHavePresenceKey(context, contentType));
    }

    private static boolean mayHavePresenceKey(
        DeserializationContext context, JavaType contentType) {
      if (contentType.isMapLikeType()
          || contentType.isJavaLangObject()
          || Iterable.class.isAssignableFrom(contentType.getRawClass())) {
        // The JsonNode of both versions of Jackson is an Iterable.
        return !contentType.isCollectionLikeType();
      }
      BeanDescription description = context.getConfig().introspect(contentType);
      return description.findAnySetterAccessor() != null
          || description.findProperties().stream()
              .anyMatch(property -> property.getName().equals("present"));
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      if (!parser.isExpectedStartObjectToken()) {
        return readContent(parser, context);
      }
      // The clients of 0.3.0 write the fields, as in {"value": 5, "present": true}.
      TokenBuffer object = context.bufferAsCopyOfValue(parser);
      TokenBuffer value = null;
      JsonToken presence = null;
      boolean hasOtherKey = false;
      try (JsonParser keys = object.asParserOnFirstToken()) {
        for (String key = keys.nextFieldName(); key != null; key = keys.nextFieldName()) {
          JsonToken token = keys.nextToken();
          switch (key) {
            case "value" -> value = context.bufferAsCopyOfValue(keys);
            case "present" -> presence = token;
            case "null", "nonNull", "undefined" -> {}
            default -> hasOtherKey = true;
          }
          keys.skipChildren();
        }
      }
      TokenBuffer content = object;
      if (value != null && presence != null && presence.isBoolean() && !hasOtherKey) {
        if (!acceptsFieldForm) {
          refuseFieldForm(context, value.firstToken(), presence == JsonToken.VALUE_TRUE);
        } else if (presence == JsonToken.VALUE_FALSE) {
          return getAbsentValue(context);
        } else {
          content = value;
        }
      }
      try (JsonParser buffered = content.asParserOnFirstToken()) {
        return buffered.hasToken(JsonToken.VALUE_NULL)
            ? getNullValue(context)
            : readContent(buffered, context);
      }
    }

    /** Throws if 0.3.0 can have written an object that is also a valid content. */
    private void refuseFieldForm(
        DeserializationContext context, JsonToken valueToken, boolean isPresent)
        throws JsonMappingException {
      JavaType contentType = type.containedTypeOrUnknown(0);
      boolean mayBeContent =
          valueToken == JsonToken.START_OBJECT
              || contentType.isJavaLangObject()
              || contentType.isTypeOrSubTypeOf(Iterable.class)
              || contentDeserializer instanceof TypeWrappedDeserializer;
      if (valueToken == JsonToken.VALUE_NULL || (isPresent && mayBeContent)) {
        context.reportInputMismatch(
            type,
            "an object with the keys value and present is ambiguous: it is either the content of"
                + " the JsonNullable, or the JsonNullable as a client of 0.3.0 writes it");
      }
    }

    private Object readContent(JsonParser parser, DeserializationContext context)
        throws IOException {
      return Reflection.invokeMethod(
          factoryMethod,
          null,
          Objects.requireNonNull(contentDeserializer).deserialize(parser, context));
    }

    @Override
    public Object getNullValue(DeserializationContext context) {
      return Reflection.invokeMethod(factoryMethod, null, (Object) null);
    }

    @Override
    public Object getAbsentValue(DeserializationContext context) {
      return createUndefined(type);
    }
  }
}
