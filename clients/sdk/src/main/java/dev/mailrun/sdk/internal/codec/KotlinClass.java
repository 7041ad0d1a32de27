package dev.mailrun.sdk.internal.codec;

import java.lang.reflect.Constructor;
import java.lang.reflect.Member;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What Kotlin's compiler has recorded about a class. It refers to no class of Kotlin, which an
 * application need not have.
 */
record KotlinClass(
    Kind kind,
    List<Property> properties,
    List<Creator> constructors,
    List<Class<?>> sealedSubclasses) {
  enum Kind {
    CLASS,
    /** All parameters of its primary constructor are properties. */
    DATA_CLASS,
    /** An {@code object} or a companion. */
    OBJECT,
    VALUE_CLASS
  }

  /**
   * A declared type.
   *
   * @param isNullable also true for a type parameter and for a type that comes from Java
   * @param isMarkedNullable whether the declaration has a question mark
   * @param jvmClass null for the types of Kotlin that the compiler maps to others
   * @param lastArgument the type of the values of a container
   * @param className as in {@code kotlin/Long}. It is null for a type parameter
   */
  record DeclaredType(
      boolean isNullable,
      boolean isMarkedNullable,
      @Nullable Class<?> jvmClass,
      @Nullable DeclaredType lastArgument,
      @Nullable String className,
      List<DeclaredType> arguments) {
    boolean admitsValue(@Nullable Object value) {
      if (value == null || lastArgument == null) {
        return value != null || isNullable;
      }
      Collection<?> elements =
          value instanceof Object[] || ObjectGraphs.isOfJdkClass(value)
              ? ObjectGraphs.listContents(value)
              : null;
      return elements == null || elements.stream().allMatch(lastArgument::admitsValue);
    }

    /**
     * Replaces each null in the decoded container {@code value} where the element type is a value
     * class that can wrap null, and is itself not nullable. Only the declaration tells them apart.
     * Returns whether the type then admits {@code value}.
     */
    boolean tryBoxNulls(@Nullable Object value) {
      boxNullElements(value);
      return admitsValue(value);
    }

    @SuppressWarnings("unchecked")
    private void boxNullElements(@Nullable Object value) {
      if (lastArgument == null
          || value == null
          || !lastArgument.containsValueClass()
          || admitsValue(value)) {
        return;
      }
      UnaryOperator<@Nullable Object> boxElement = lastArgument::boxNull;
      switch (value) {
        case Object[] array -> Arrays.asList(array).replaceAll(boxElement);
        case Map<?, ?> map ->
            ((Map<?, Object>) map).replaceAll((key, old) -> boxElement.apply(old));
        case Collection<?> collection -> {
          List<@Nullable Object> elements = new ArrayList<>(collection);
          elements.replaceAll(boxElement);
          collection.clear();
          ((Collection<@Nullable Object>) collection).addAll(elements);
        }
        default -> {}
      }
    }

    private boolean containsValueClass() {
      return KotlinClasses.hasKind(jvmClass, Kind.VALUE_CLASS)
          || (lastArgument != null && lastArgument.containsValueClass());
    }

    private @Nullable Object boxNull(@Nullable Object element) {
      boxNullElements(element);
      return element == null
              && !isNullable
              && jvmClass != null
              && KotlinClasses.hasKind(jvmClass, Kind.VALUE_CLASS)
          ? new KotlinValueClass(jvmClass).createFromNull()
          : element;
    }
  }

  record Property(
      String name,
      DeclaredType type,
      boolean isLateinit,
      @Nullable String fieldName,
      @Nullable String getterName,
      @Nullable String setterName) {}

  record CreatorParameter(String name, DeclaredType type, boolean hasDefault) {}

  /**
   * A constructor.
   *
   * @param annotated has the annotations of {@code constructor}. It is a synthetic one if a
   *     parameter is of a value class
   */
  record Creator(
      Constructor<?> constructor,
      Constructor<?> annotated,
      boolean isPrimary,
      List<CreatorParameter> parameters) {}

  /** Returns the property whose field or accessor is {@code member}, or null. */
  @Nullable Property findProperty(Member member) {
    String name = member.getName();
    int parameterCount = member instanceof Method method ? method.getParameterCount() : -1;
    return properties.stream()
        .filter(
            property ->
                name.equals(
                    switch (parameterCount) {
                      case -1 -> property.fieldName();
                      case 0 -> property.getterName();
                      case 1 -> property.setterName();
                      default -> null;
                    }))
        .findFirst()
        .orElse(null);
  }

  @Nullable Creator findCreator(Member constructor) {
    return constructors.stream()
        .filter(creator -> creator.constructor().equals(constructor))
        .findFirst()
        .orElse(null);
  }
}
