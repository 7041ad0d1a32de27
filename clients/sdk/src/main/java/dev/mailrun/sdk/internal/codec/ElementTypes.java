package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.type.TypeFactory;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Follows the type variables of a sent class, which its reader binds, through its fields. An
 * element type is a declared type without its enclosing containers. Null stands for one that no
 * variable reaches.
 */
final class ElementTypes {
  /** Stands for a type argument of the reader. */
  private interface ReaderArgument {}

  private static final TypeFactory FACTORY = TypeFactory.defaultInstance();

  private ElementTypes() {}

  static @Nullable JavaType resolveSentClass(Class<?> sentClass) {
    return sentClass.getTypeParameters().length == 0
        ? null
        : unwrapContainers(bindVariables(sentClass));
  }

  /** Returns the element type of {@code field}, whose owner was decoded as {@code ownerType}. */
  static @Nullable JavaType resolveField(
      @Nullable JavaType ownerType, Class<?> ownerClass, Field field) {
    if (ownerType == null || field.getGenericType() instanceof Class) {
      return null;
    }
    JavaType declaringType = ownerType.findSuperType(field.getDeclaringClass());
    if (declaringType == null) {
      // The owner is a subclass or the bound of a variable, so its own arguments are unknown.
      declaringType = bindVariables(ownerClass).findSuperType(field.getDeclaringClass());
    }
    return unwrapContainers(
        FACTORY.resolveMemberType(field.getGenericType(), declaringType.getBindings()));
  }

  /** Returns whether the reader declares the class of a value with {@code elementType}. */
  static boolean isDeclaredByReader(@Nullable JavaType elementType) {
    return elementType != null && elementType.hasRawClass(ReaderArgument.class);
  }

  private static JavaType bindVariables(Class<?> type) {
    var arguments = new JavaType[type.getTypeParameters().length];
    Arrays.fill(arguments, FACTORY.constructType(ReaderArgument.class));
    return FACTORY.constructParametricType(type, arguments);
  }

  private static JavaType unwrapContainers(JavaType type) {
    if (type.hasRawClass(Optional.class)) {
      return unwrapContainers(type.containedTypeOrUnknown(0));
    }
    if (type.hasRawClass(Map.Entry.class)) {
      return unwrapContainers(type.containedTypeOrUnknown(1));
    }
    return type.getContentType() == null ? type : unwrapContainers(type.getContentType());
  }
}
