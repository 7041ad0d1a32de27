package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.databind.AbstractTypeResolver;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.type.TypeFactory;
import java.util.AbstractSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives a decoded set or map its stored order. {@link CodecVersion#FIRST_STRICT} does so only for a
 * {@link Set} whose elements' hash codes can involve an identity, such as that of an enum.
 */
final class SetTypeResolver extends AbstractTypeResolver {
  private static final Map<Class<?>, Class<?>> ORDERED_CLASSES =
      Map.of(
          Set.class, LinkedHashSet.class,
          AbstractSet.class, LinkedHashSet.class,
          HashSet.class, LinkedHashSet.class,
          HashMap.class, LinkedHashMap.class);

  @Override
  public @Nullable JavaType findTypeMapping(DeserializationConfig config, JavaType type) {
    if (!CodecRules.isFirstStrict(config)) {
      if (type.isTypeOrSubTypeOf(Set.class)) {
        SharedSets.noteSetType();
      }
      Class<?> orderedClass = ORDERED_CLASSES.get(type.getRawClass());
      return orderedClass == null ? null : config.constructSpecializedType(type, orderedClass);
    }
    return type.hasRawClass(Set.class)
            && !type.getContentType().isEnumType()
            && !hasStableHashCode(config.getTypeFactory(), type.getContentType(), new HashSet<>())
        ? config.constructSpecializedType(type, LinkedHashSet.class)
        : null;
  }

  private static boolean hasStableHashCode(
      TypeFactory factory, JavaType type, Set<JavaType> visitedTypes) {
    if (type.isPrimitive() || !visitedTypes.add(type)) {
      return true;
    }
    return InstanceFields.hasValueEquality(type.getRawClass())
        && type.getBindings().getTypeParameters().stream()
            .allMatch(argument -> hasStableHashCode(factory, argument, visitedTypes))
        && InstanceFields.list(type.getRawClass()).stream()
            .map(field -> factory.resolveMemberType(field.getGenericType(), type.getBindings()))
            .allMatch(fieldType -> hasStableHashCode(factory, fieldType, visitedTypes));
  }
}
