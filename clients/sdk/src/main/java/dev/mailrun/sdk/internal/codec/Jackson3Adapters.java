package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.EnumNamingStrategy;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.KeyDeserializer;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.deser.ContextualDeserializer;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.fasterxml.jackson.databind.ser.ContextualSerializer;
import com.fasterxml.jackson.databind.type.TypeFactory;
import com.fasterxml.jackson.databind.util.ClassUtil;
import java.io.IOException;
import java.util.Objects;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;

/** Makes the classes that Jackson 3's annotations name usable by Jackson 2. */
final class Jackson3Adapters {
  private Jackson3Adapters() {}

  static Object adaptDeserializer(Class<?> type) {
    var deserializer = (ValueDeserializer<?>) ClassUtil.createInstance(type, true);
    return Jackson3Bridge.callWithReadContext(
        context -> {
          deserializer.resolve(context);
          return new Deserializer(deserializer);
        });
  }

  static Object createTreeDeserializer(Class<?> nodeClass) {
    return Jackson3Bridge.callWithReadContext(
        context ->
            new Deserializer(context.findRootValueDeserializer(context.constructType(nodeClass))));
  }

  static Object adaptSerializer(Class<?> type) {
    var serializer = (ValueSerializer<?>) ClassUtil.createInstance(type, true);
    return Jackson3Bridge.callWithWriteContext(
        context -> {
          serializer.resolve(context);
          return new Serializer(serializer);
        });
  }

  /** Returns the serializer of a class that writes itself, as a tree does. */
  static Object createSelfSerializer() {
    return new Serializer(
        new ValueSerializer<tools.jackson.databind.JacksonSerializable>() {
          @Override
          public void serialize(
              tools.jackson.databind.JacksonSerializable value,
              tools.jackson.core.JsonGenerator json,
              tools.jackson.databind.SerializationContext context) {
            value.serialize(json, context);
          }
        });
  }

  static Object adaptKeyDeserializer(Class<?> type) {
    var deserializer =
        (tools.jackson.databind.KeyDeserializer) ClassUtil.createInstance(type, true);
    return new KeyDeserializer() {
      @Override
      public Object deserializeKey(String key, DeserializationContext unused) {
        return Jackson3Bridge.callWithReadContext(
            context -> deserializer.deserializeKey(key, context));
      }
    };
  }

  @SuppressWarnings("unchecked") // The annotation declares it for the keys that it gets.
  static Object adaptKeySerializer(Class<?> type) {
    var serializer = (ValueSerializer<Object>) ClassUtil.createInstance(type, true);
    return new JsonSerializer<>() {
      @Override
      public void serialize(Object key, JsonGenerator target, SerializerProvider provider)
          throws IOException {
        target.writeFieldName(
            Jackson3Bridge.writeKey((json, context) -> serializer.serialize(key, json, context)));
      }
    };
  }

  static Object adaptReadConverter(Class<?> type) {
    return adaptConverter(
        type,
        (converter, value) ->
            Jackson3Bridge.<@Nullable Object>callWithReadContext(
                context -> converter.convert(context, value)));
  }

  static Object adaptWriteConverter(Class<?> type) {
    return adaptConverter(
        type,
        (converter, value) ->
            Jackson3Bridge.<@Nullable Object>callWithWriteContext(
                context -> converter.convert(context, value)));
  }

  @SuppressWarnings("unchecked") // Jackson passes it only values of its input type.
  private static Object adaptConverter(
      Class<?> type,
      BiFunction<tools.jackson.databind.util.Converter<Object, Object>, Object, @Nullable Object>
          caller) {
    var converter =
        (tools.jackson.databind.util.Converter<Object, Object>)
            ClassUtil.createInstance(type, true);
    var factory = Jackson3Bridge.MAPPER.getTypeFactory();
    return new FunctionConverter(
        Jackson3Bridge.toJackson2(converter.getInputType(factory)),
        Jackson3Bridge.toJackson2(converter.getOutputType(factory)),
        value -> caller.apply(converter, value));
  }

  /** Returns null for the base class, which selects the default names. */
  static @Nullable Object adaptNamingStrategy(Class<?> owner, Class<?> type) {
    if (type == tools.jackson.databind.PropertyNamingStrategy.class) {
      return null;
    }
    if (!(ClassUtil.createInstance(type, true)
        instanceof tools.jackson.databind.PropertyNamingStrategies.NamingBase strategy)) {
      throw new UnsupportedClassException(
          owner,
          "the strategy "
              + type.getName()
              + " of its @JsonNaming does not extend PropertyNamingStrategies.NamingBase");
    }
    return new PropertyNamingStrategies.NamingBase() {
      private static final long serialVersionUID = 1;

      @Override
      public String translate(String name) {
        return strategy.nameForField(Jackson3Bridge.MAPPER.deserializationConfig(), null, name);
      }
    };
  }

  static @Nullable EnumNamingStrategy adaptEnumNamingStrategy(Class<?> owner, Class<?> type) {
    if (type.isInterface()) {
      return null;
    }
    var strategy = (tools.jackson.databind.EnumNamingStrategy) ClassUtil.createInstance(type, true);
    return name ->
        Jackson3Bridge.callWithReadContext(
            context ->
                strategy.convertEnumToExternalName(
                    context.getConfig(), context.introspectClassAnnotations(owner), name));
  }

  private static final class Deserializer extends JsonDeserializer<Object>
      implements ContextualDeserializer {
    private final ValueDeserializer<?> delegate;

    Deserializer(ValueDeserializer<?> delegate) {
      this.delegate = delegate;
    }

    @Override
    public JsonDeserializer<?> createContextual(
        DeserializationContext outerContext, @Nullable BeanProperty property) {
      JavaType type =
          Objects.requireNonNullElse(outerContext.getContextualType(), TypeFactory.unknownType());
      return Jackson3Bridge.callWithReadContext(
          context ->
              new Deserializer(
                  context.handleSecondaryContextualization(
                      delegate,
                      Jackson3Bridge.toJackson3(context, property),
                      Jackson3Bridge.toJackson3(type))));
    }

    @Override
    public @Nullable Object deserialize(JsonParser parser, DeserializationContext unused)
        throws IOException {
      return Jackson3Bridge.readValue(parser, delegate::deserialize);
    }

    @Override
    public @Nullable Object getNullValue(DeserializationContext unused) {
      return Jackson3Bridge.<@Nullable Object>callWithReadContext(delegate::getNullValue);
    }

    @Override
    public @Nullable Object getAbsentValue(DeserializationContext unused) {
      return Jackson3Bridge.<@Nullable Object>callWithReadContext(delegate::getAbsentValue);
    }

    @Override
    public @Nullable Object getEmptyValue(DeserializationContext unused) {
      return Jackson3Bridge.<@Nullable Object>callWithReadContext(delegate::getEmptyValue);
    }
  }

  private static final class Serializer extends JsonSerializer<Object>
      implements ContextualSerializer {
    private final ValueSerializer<Object> delegate;

    @SuppressWarnings("unchecked") // The annotation declares it for the values that it gets.
    Serializer(ValueSerializer<?> delegate) {
      this.delegate = (ValueSerializer<Object>) delegate;
    }

    @Override
    public JsonSerializer<?> createContextual(
        SerializerProvider provider, @Nullable BeanProperty property) {
      return Jackson3Bridge.callWithWriteContext(
          context ->
              new Serializer(
                  context.handleSecondaryContextualization(
                      delegate, Jackson3Bridge.toJackson3(context, property))));
    }

    @Override
    public void serialize(Object value, JsonGenerator target, SerializerProvider provider)
        throws IOException {
      Jackson3Bridge.writeValue(
          target, (json, context) -> delegate.serialize(value, json, context));
    }

    /** Jackson 3 reads the same annotations for the type ID, and calls the delegate with it. */
    @Override
    public void serializeWithType(
        Object value, JsonGenerator target, SerializerProvider provider, TypeSerializer typeIds)
        throws IOException {
      Jackson3Bridge.writeValue(
          target,
          (json, context) -> {
            var ownTypeIds = context.findTypeSerializer(context.constructType(value.getClass()));
            if (ownTypeIds == null) {
              throw new UnsupportedClassException(
                  value.getClass(),
                  "it has a serializer of Jackson 3, and only a property declares its @JsonTypeInfo");
            }
            delegate.serializeWithType(value, json, context, ownTypeIds);
          });
    }

    @Override
    public boolean isEmpty(SerializerProvider provider, Object value) {
      return Jackson3Bridge.callWithWriteContext(context -> delegate.isEmpty(context, value));
    }
  }
}
