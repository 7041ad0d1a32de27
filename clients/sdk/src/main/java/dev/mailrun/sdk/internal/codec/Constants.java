package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.util.NameTransformer;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a constant that code compares by identity as that same instance: a Kotlin {@code object},
 * or a static final field of an immutable class without {@code equals}.
 */
final class Constants extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1;

  /** Holds fields and not values, because the initializer of a class may decode one of them. */
  private static final ClassValue<List<Field>> CONSTANT_FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          if (!KotlinClasses.hasKind(type, KotlinClass.Kind.OBJECT)
              && !isImmutableWithIdentity(type)) {
            return List.of();
          }
          // A companion is in a field of its enclosing class.
          return Stream.<Class<?>>of(type, type.getDeclaringClass(), type.getSuperclass())
              .filter(owner -> owner != null && InstanceFields.isAccessible(owner))
              .flatMap(owner -> Arrays.stream(owner.getDeclaredFields()))
              .filter(
                  field ->
                      Modifier.isStatic(field.getModifiers())
                          && Modifier.isFinal(field.getModifiers()))
              .filter(
                  field ->
                      field.getType() != Object.class
                          && field.getType().isAssignableFrom(type)
                          && field.trySetAccessible())
              .toList();
        }
      };

  private static List<Object> listConstants(Class<?> type) {
    return CONSTANT_FIELDS.get(type).stream()
        .flatMap(field -> Stream.ofNullable(InstanceFields.getValue(field, null)))
        .filter(constant -> constant.getClass() == type)
        .distinct()
        .toList();
  }

  private static boolean isImmutableWithIdentity(Class<?> type) {
    return !type.isInterface()
        && type != Object.class
        && InstanceFields.isAccessible(type)
        && !InstanceFields.hasValueEquality(type)
        && InstanceFields.listWithTransient(type)
            .allMatch(
                field -> Modifier.isFinal(field.getModifiers()) && isImmutable(field.getType()));
  }

  private static boolean isImmutable(Class<?> type) {
    return ExactRecords.isExactScalar(type)
        || type.isPrimitive()
        || type.isEnum()
        || type == BigDecimal.class
        || type.getPackageName().equals("java.time");
  }

  @SuppressWarnings("ReferenceEquality")
  static boolean isConstant(Object value) {
    return !CONSTANT_FIELDS.get(value.getClass()).isEmpty()
        && listConstants(value.getClass()).stream().anyMatch(constant -> constant == value);
  }

  @Override
  public JsonDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription description, JsonDeserializer<?> standard) {
    Class<?> type = description.getBeanClass();
    boolean isBean =
        standard instanceof BeanDeserializerBase || standard instanceof FieldTrackingDeserializer;
    return isBean && CodecRules.hasCurrentVersion(config) && !CONSTANT_FIELDS.get(type).isEmpty()
        ? new Deserializer(standard, type)
        : standard;
  }

  private static final class Deserializer extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    private final Class<?> type;

    Deserializer(JsonDeserializer<?> standard, Class<?> type) {
      super(standard);
      this.type = type;
    }

    @Override
    protected JsonDeserializer<Object> newDelegatingInstance(JsonDeserializer<?> standard) {
      return new Deserializer(standard, type);
    }

    @Override
    public JsonDeserializer<Object> unwrappingDeserializer(NameTransformer transformer) {
      return newDelegatingInstance(_delegatee.unwrappingDeserializer(transformer));
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      List<Object> constants = listConstants(type);
      JsonToken token = parser.currentToken();
      if (KotlinClasses.hasKind(type, KotlinClass.Kind.OBJECT)
          && !constants.isEmpty()
          && !token.isScalarValue()
          && token != JsonToken.START_ARRAY) {
        // An object has no state of one value, and its setters would change it for all runs.
        for (token = token == JsonToken.START_OBJECT ? parser.nextToken() : token;
            token == JsonToken.FIELD_NAME;
            token = parser.nextToken()) {
          parser.nextToken();
          parser.skipChildren();
        }
        return constants.getFirst();
      }
      Object value = super.deserialize(parser, context);
      List<Object> matches =
          constants.stream().filter(constant -> hasSameFields(constant, value)).toList();
      if (matches.size() > 1 && !(value != null && isConstant(value))) {
        throw new UnsupportedClassException(
            type,
            "several of its constants have the same JSON. Use an enum, or give it an equals method");
      }
      return matches.size() == 1 ? matches.getFirst() : value;
    }

    private boolean hasSameFields(Object constant, @Nullable Object value) {
      return value != null
          && value.getClass() == type
          && InstanceFields.list(type).stream()
              .allMatch(
                  field ->
                      Objects.equals(
                          InstanceFields.getValue(field, constant),
                          InstanceFields.getValue(field, value)));
    }
  }
}
