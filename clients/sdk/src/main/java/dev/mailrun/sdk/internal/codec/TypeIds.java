package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import com.fasterxml.jackson.databind.ser.ContextualSerializer;
import com.fasterxml.jackson.databind.ser.PropertyWriter;
import com.fasterxml.jackson.databind.ser.ResolvableSerializer;
import com.fasterxml.jackson.databind.util.NameTransformer;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes the type ID of a class with {@link JsonTypeInfo} even where no type is declared, as in a
 * list that a handler returns. Jackson omits it there, and the element could then not be read.
 */
final class TypeIds extends BeanSerializerModifier {
  private static final long serialVersionUID = 1;

  @Override
  public JsonSerializer<?> modifySerializer(
      SerializationConfig config, BeanDescription description, JsonSerializer<?> standard) {
    return description.getClassAnnotations().has(JsonTypeInfo.class)
            && StrictJson.isBuiltIn(standard)
        ? new TypedSerializer(standard)
        : standard;
  }

  /** Omits a property that would repeat the key of the type ID. */
  @Override
  public List<BeanPropertyWriter> changeProperties(
      SerializationConfig config, BeanDescription description, List<BeanPropertyWriter> writers) {
    JsonTypeInfo typeInfo = description.getClassAnnotations().get(JsonTypeInfo.class);
    if (typeInfo != null
        && typeInfo.use() != JsonTypeInfo.Id.NONE
        && typeInfo.use() != JsonTypeInfo.Id.DEDUCTION
        && typeInfo.include() == JsonTypeInfo.As.PROPERTY) {
      String key =
          typeInfo.property().isEmpty()
              ? typeInfo.use().getDefaultPropertyName()
              : typeInfo.property();
      writers.removeIf(writer -> writer.getName().equals(key));
    }
    return writers;
  }

  static boolean isTypedSerializer(Object serializer) {
    return serializer instanceof TypedSerializer;
  }

  private static final class TypedSerializer extends JsonSerializer<Object>
      implements ContextualSerializer, ResolvableSerializer {
    private final JsonSerializer<Object> delegate;

    @SuppressWarnings("unchecked") // It receives only values of its own class.
    TypedSerializer(JsonSerializer<?> delegate) {
      this.delegate = (JsonSerializer<Object>) delegate;
    }

    @Override
    public void resolve(SerializerProvider provider) throws JsonMappingException {
      if (delegate instanceof ResolvableSerializer resolvable) {
        resolvable.resolve(provider);
      }
    }

    @Override
    public JsonSerializer<?> createContextual(
        SerializerProvider provider, @Nullable BeanProperty property) throws JsonMappingException {
      JsonSerializer<?> contextual = provider.handleSecondaryContextualization(delegate, property);
      return property != null && property.getAnnotation(JsonTypeInfo.class) != null
          ? contextual
          : new TypedSerializer(contextual);
    }

    @Override
    public JsonSerializer<Object> unwrappingSerializer(NameTransformer transformer) {
      return delegate.unwrappingSerializer(transformer);
    }

    @Override
    public Iterator<PropertyWriter> properties() {
      return delegate.properties();
    }

    @Override
    public boolean usesObjectId() {
      return delegate.usesObjectId();
    }

    @Override
    public void serialize(Object value, JsonGenerator json, SerializerProvider provider)
        throws IOException {
      TypeSerializer typeIds =
          provider.findTypeSerializer(provider.constructType(value.getClass()));
      if (typeIds == null) {
        delegate.serialize(value, json, provider);
      } else {
        delegate.serializeWithType(value, json, provider, typeIds);
      }
    }

    @Override
    public void serializeWithType(
        Object value, JsonGenerator json, SerializerProvider provider, TypeSerializer typeIds)
        throws IOException {
      delegate.serializeWithType(value, json, provider, typeIds);
    }
  }
}
