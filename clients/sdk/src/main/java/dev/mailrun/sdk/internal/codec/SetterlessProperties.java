package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.impl.SetterlessProperty;
import com.fasterxml.jackson.databind.deser.std.TokenBufferDeserializer;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.jsontype.TypeDeserializer;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Assigns a property that has only a getter, if a field holds its value. Jackson's
 * USE_GETTERS_AS_SETTERS would append to initial elements, and would fail on a derived collection
 * or lose the elements of a copied one.
 */
public final class SetterlessProperties {
  /** The key of a context attribute, which marks {@code collection} during one decoding. */
  private record FilledCollection(Object collection) {
    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean equals(Object other) {
      return other instanceof FilledCollection key && collection == key.collection;
    }

    @Override
    public int hashCode() {
      return System.identityHashCode(collection);
    }
  }

  private SetterlessProperties() {}

  /** Returns null if {@code definition} is a derived value. */
  static @Nullable PropertyMutator findMutator(
      DeserializationConfig config,
      BeanDescription description,
      BeanPropertyDefinition definition) {
    if (CodecRules.isFirstStrict(config) || !definition.hasGetter()) {
      return null;
    }
    Field storedField = TransientProperties.findStoredField(description.getBeanClass(), definition);
    if (storedField != null) {
      return createFieldMutator(config, description, storedField);
    }
    CodecRules.EarlierShapes earlierShapes = CodecRules.of(config).earlierShapes();
    if (earlierShapes != null) {
      if (!ValueShapes.listUnassignedFields(description).isEmpty()) {
        return earlierShapes.findMutator(description, definition);
      }
    } else {
      Field namedField = ValueShapes.findNamedField(description, definition);
      PropertyMutator mutator =
          namedField != null
              ? createFieldMutator(config, description, namedField)
              : ValueShapes.findRefusal(description, definition);
      if (mutator != null) {
        return mutator;
      }
    }
    Class<?> type = definition.getGetter().getRawType();
    return isContainer(type)
            && TransientProperties.hasAnnotatedGetter(definition)
            && InstanceFields.listWithTransient(description.getBeanClass())
                .anyMatch(
                    other ->
                        InstanceFields.isExcluded(other) && type.isAssignableFrom(other.getType()))
        ? SetterlessProperties::fillExcludedCollection
        : null;
  }

  private static PropertyMutator createFieldMutator(
      DeserializationConfig config, BeanDescription description, Field field) {
    JavaType owner = description.getType().findSuperType(field.getDeclaringClass());
    JavaType fieldType =
        config.getTypeFactory().resolveMemberType(field.getGenericType(), owner.getBindings());
    return (context, property, bean, json) -> {
      if (!hasValue(context, property, bean, json)) {
        InstanceFields.setValue(field, bean, readValue(context, property, fieldType, json));
      }
    };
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
  private static boolean hasValue(
      DeserializationContext context,
      SettableBeanProperty property,
      Object bean,
      TokenBuffer json) {
    try {
      return hasSameJson(context, property.getMember().getValue(bean), json);
    } catch (IOException | IllegalArgumentException e) {
      // A getter may throw while its field is null.
      return false;
    }
  }

  private static boolean hasSameJson(
      DeserializationContext context, @Nullable Object value, TokenBuffer json) throws IOException {
    return context.getParser().getCodec() instanceof ObjectMapper mapper
        && mapper.writeValueAsString(value).equals(mapper.writeValueAsString(json));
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
        && !hasValue(context, property, bean, json)
        && !fillCollection(context, property, target, json)) {
      throw MismatchedInputException.from(
          context.getParser(),
          property.getMember().getType(),
          "the property has no setter, and its getter returns no modifiable collection of its own");
    }
  }

  /** Replaces the elements of {@code target} by those of {@code json}, or returns false. */
  public static boolean fillCollection(
      DeserializationContext context,
      SettableBeanProperty property,
      Object target,
      TokenBuffer json)
      throws IOException {
    // If two getters return one collection, the second must not replace the elements of the first.
    var key = new FilledCollection(target);
    if (context.getAttribute(key) instanceof TokenBuffer firstJson) {
      return hasSameJson(context, firstJson, json);
    }
    Object elements = readValue(context, property, property.getMember().getType(), json);
    try {
      if (elements != null && !elements.equals(target)) {
        replaceElements(target, elements);
        context.setAttribute(key, json);
      }
      return true;
    } catch (UnsupportedOperationException e) {
      return false;
    }
  }

  public static boolean isContainer(Class<?> type) {
    return Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type);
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
}
