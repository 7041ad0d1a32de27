package dev.mailrun.sdk;

import java.lang.reflect.GenericArrayType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.lang.reflect.WildcardType;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Names a type that has no class literal, as in {@code new TypeToken<List<Parcel>>() {}}. */
public class TypeToken<T> {
  private final Type type;

  /**
   * Captures the type argument of a direct subclass.
   *
   * @throws IllegalArgumentException if the argument is missing or contains a type variable
   */
  protected TypeToken() {
    if (!(getClass().getGenericSuperclass() instanceof ParameterizedType superclass)
        || superclass.getRawType() != TypeToken.class
        || containsTypeVariable(superclass)) {
      throw new IllegalArgumentException(
          "Expected a TypeToken with a type argument that has no type variable, but got "
              + getClass().getGenericSuperclass().getTypeName());
    }
    type = superclass.getActualTypeArguments()[0];
  }

  private TypeToken(Type type) {
    this.type = Objects.requireNonNull(type, "type");
  }

  /** Returns the token of a class. */
  public static <T> TypeToken<T> of(Class<T> type) {
    return new TypeToken<>(type);
  }

  /**
   * Returns the token of a type that was found by reflection.
   *
   * @throws IllegalArgumentException if {@code type} contains a type variable
   */
  public static TypeToken<?> ofType(Type type) {
    if (containsTypeVariable(type)) {
      throw new IllegalArgumentException(
          "Expected a type without a type variable, but got " + type.getTypeName());
    }
    return new TypeToken<>(type);
  }

  public final Type getType() {
    return type;
  }

  @Override
  public final boolean equals(@Nullable Object other) {
    return other instanceof TypeToken<?> token && type.equals(token.type);
  }

  @Override
  public final int hashCode() {
    return type.hashCode();
  }

  @Override
  public final String toString() {
    return type.getTypeName();
  }

  private static boolean containsTypeVariable(Type type) {
    return switch (type) {
      case ParameterizedType generic ->
          Arrays.stream(generic.getActualTypeArguments()).anyMatch(TypeToken::containsTypeVariable);
      case GenericArrayType array -> containsTypeVariable(array.getGenericComponentType());
      case WildcardType wildcard -> containsTypeVariable(wildcard.getUpperBounds()[0]);
      default -> type instanceof TypeVariable;
    };
  }
}
