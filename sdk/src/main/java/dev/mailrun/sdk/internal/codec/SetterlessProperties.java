package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.impl.SetterlessProperty;
import com.fasterxml.jackson.databind.deser.std.TokenBufferDeserializer;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.jsontype.TypeDeserializer;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import dev.mailrun.sdk.JacksonCodec;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Assigns a property that has only a getter, after the other properties are set. It fills the
 * getter's collection or map, or sets the transient field of an annotated getter. Jackson's
 * USE_GETTERS_AS_SETTERS would append to initial elements, and would fail on a derived collection
 * or lose the elements of a copied one.
 */
final class SetterlessProperties {
  /** Gives {@code property} of {@code bean} the value in {@code json}. */
  interface Mutator {
    void assignValue(
        DeserializationContext context,
        SettableBeanProperty property,
        Object bean,
        TokenBuffer json)
        throws IOException;
  }

  private SetterlessProperties() {}

  /** Returns null if {@code definition} is a derived value. */
  static @Nullable Mutator findMutator(
      DeserializationConfig config,
      BeanDescription description,
      BeanPropertyDefinition definition) {
    if (CodecVersion.isFirstStrict(config) || !definition.hasGetter()) {
      return null;
    }
    Field field = TransientProperties.findStoredField(description.getBeanClass(), definition);
    if (field != null) {
      JavaType owner = description.getType().findSuperType(field.getDeclaringClass());
      JavaType fieldType =
          config.getTypeFactory().resolveMemberType(field.getGenericType(), owner.getBindings());
      return (context, property, bean, json) -> {
        if (!hasValue(property, bean, json)) {
          setField(field, bean, readValue(context, property, fieldType, json));
        }
      };
    }
    Class<?> type = definition.getGetter().getRawType();
    if (!Collection.class.isAssignableFrom(type) && !Map.class.isAssignableFrom(type)) {
      return null;
    }
    if (hasUnmappedField(description)) {
      return SetterlessProperties::fillCollection;
    }
    return TransientProperties.hasAnnotatedGetter(definition)
            && InstanceFields.listWithTransient(description.getBeanClass())
                .anyMatch(
                    other ->
                        InstanceFields.isExcluded(other) && type.isAssignableFrom(other.getType()))
        ? SetterlessProperties::fillExcludedCollection
        : null;
  }

  /** Returns a property whose JSON {@link FieldTrackingDeserializer} buffers. */
  static SettableBeanProperty createProperty(
      DeserializationConfig config,
      BeanDescription description,
      BeanPropertyDefinition definition) {
    definition.getGetter().fixAccess(true);
    return new SetterlessProperty(
            definition,
            config.constructType(TokenBuffer.class),
            null,
            description.getClassAnnotations(),
            definition.getGetter())
        .withValueDeserializer(new TokenBufferDeserializer());
  }

  /** Returns whether the getter already yields {@code json}, as that of a derived value does. */
  private static boolean hasValue(SettableBeanProperty property, Object bean, TokenBuffer json) {
    try {
      AnnotatedMember getter = property.getMember();
      return JacksonCodec.DEFAULT
          .encode(getter.getValue(bean), getter.getType())
          .equals(JacksonCodec.DEFAULT.encode(json, TokenBuffer.class));
    } catch (IOException | IllegalArgumentException e) {
      // A getter may throw while its field is null.
      return false;
    }
  }

  private static @Nullable Object readValue(
      DeserializationContext context,
      SettableBeanProperty property,
      JavaType type,
      TokenBuffer json)
      throws IOException {
    JsonDeserializer<Object> deserializer = context.findContextualValueDeserializer(type, property);
    TypeDeserializer typeDeserializer =
        context.getFactory().findTypeDeserializer(context.getConfig(), type);
    try (JsonParser parser = json.asParserOnFirstToken()) {
      if (parser.hasToken(JsonToken.VALUE_NULL)) {
        return deserializer.getNullValue(context);
      }
      return typeDeserializer == null
          ? deserializer.deserialize(parser, context)
          : deserializer.deserializeWithType(parser, context, typeDeserializer);
    }
  }

  private static void setField(Field field, Object bean, @Nullable Object value) {
    try {
      field.set(bean, value);
    } catch (IllegalAccessException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  /** Fills the getter's collection if only transient or ignored fields refer to it. */
  @SuppressWarnings("ReferenceEquality")
  private static void fillExcludedCollection(
      DeserializationContext context, SettableBeanProperty property, Object bean, TokenBuffer json)
      throws IOException {
    Object target = property.getMember().getValue(bean);
    List<Field> fields =
        InstanceFields.listWithTransient(bean.getClass())
            .filter(field -> target != null && InstanceFields.getValue(field, bean) == target)
            .toList();
    if (!fields.isEmpty()
        && fields.stream().allMatch(InstanceFields::isExcluded)
        && !hasValue(property, bean, json)) {
      fillCollection(context, property, bean, json);
    }
  }

  private static void fillCollection(
      DeserializationContext context, SettableBeanProperty property, Object bean, TokenBuffer json)
      throws IOException {
    if (json.firstToken() == JsonToken.VALUE_NULL) {
      return;
    }
    try (JsonParser parser = json.asParserOnFirstToken()) {
      Object target = property.getMember().getValue(bean);
      if (isStored(property, bean, target)) {
        Object elements =
            context.readPropertyValue(parser, property, property.getMember().getType());
        if (!elements.equals(target)) {
          replaceElements(target, elements);
        }
      } else if (context.readValue(parser, JsonNode.class).size() != countElements(target)) {
        throw createError(context, property);
      }
    } catch (UnsupportedOperationException e) {
      throw createError(context, property);
    }
  }

  private static boolean hasUnmappedField(BeanDescription description) {
    return InstanceFields.listDeclared(description.getBeanClass()).stream()
        .filter(field -> !InstanceFields.isExcluded(field))
        .anyMatch(
            field ->
                description.findProperties().stream()
                    .filter(property -> property.getMutator() != null)
                    .noneMatch(
                        property -> InstanceFields.hasName(field, property.getInternalName())));
  }

  @SuppressWarnings("ReferenceEquality") // A getter that copies returns a new instance each time.
  private static boolean isStored(
      SettableBeanProperty property, Object bean, @Nullable Object target) {
    return target != null && target == property.getMember().getValue(bean);
  }

  @SuppressWarnings("unchecked") // Both have the getter's type.
  private static void replaceElements(Object target, Object elements) {
    if (target instanceof Map<?, ?> map) {
      map.clear();
      ((Map<Object, Object>) map).putAll((Map<?, ?>) elements);
    } else {
      ((Collection<?>) target).clear();
      ((Collection<Object>) target).addAll((Collection<?>) elements);
    }
  }

  private static int countElements(@Nullable Object container) {
    return switch (container) {
      case Map<?, ?> map -> map.size();
      case Collection<?> collection -> collection.size();
      case null, default -> 0;
    };
  }

  private static JsonMappingException createError(
      DeserializationContext context, SettableBeanProperty property) {
    return MismatchedInputException.from(
        context.getParser(),
        property.getMember().getType(),
        "the property has no setter, and its getter returns no modifiable collection");
  }
}
