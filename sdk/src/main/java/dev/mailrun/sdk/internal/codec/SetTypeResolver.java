package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.databind.AbstractTypeResolver;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.type.TypeFactory;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives a decoded {@link Set} the same iteration order in every process. If the hash code of an
 * element can involve an identity, such as that of an enum, the set keeps the stored order. Any
 * other set is a {@link HashSet}, on whose order existing histories rely.
 */
final class SetTypeResolver extends AbstractTypeResolver {
  @Override
  public @Nullable JavaType findTypeMapping(DeserializationConfig config, JavaType type) {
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
