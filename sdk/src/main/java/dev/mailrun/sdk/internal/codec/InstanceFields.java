package dev.mailrun.sdk.internal.codec;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;

/** The fields that hold the state of a class, including inherited ones but no transient ones. */
final class InstanceFields {
  private record Layout(List<Field> fields, boolean accessible) {}

  private static final ClassValue<Layout> LAYOUTS =
      new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
          List<Field> fields = new ArrayList<>();
          for (Class<?> owner = type; owner != null; owner = owner.getSuperclass()) {
            if (isEncapsulated(owner)) {
              return new Layout(List.of(), false);
            }
            for (Field field : owner.getDeclaredFields()) {
              if ((field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0
                  && !field.isSynthetic()) {
                field.setAccessible(true);
                fields.add(field);
              }
            }
          }
          return new Layout(List.copyOf(fields), true);
        }
      };

  private InstanceFields() {}

  /** Returns no fields unless {@link #isAccessible} holds. */
  static List<Field> list(Class<?> type) {
    return LAYOUTS.get(type).fields();
  }

  /** Returns false for the JDK's classes and their subclasses, whose modules forbid reflection. */
  static boolean isAccessible(Class<?> type) {
    return LAYOUTS.get(type).accessible();
  }

  /** Returns whether {@code type} replaces the identity hash code. */
  static boolean hasValueEquality(Class<?> type) {
    try {
      Class<?> owner = type.getMethod("hashCode").getDeclaringClass();
      return owner != Object.class && owner != Enum.class;
    } catch (NoSuchMethodException e) {
      return false;
    }
  }

  private static boolean isEncapsulated(Class<?> type) {
    return type != Object.class
        && type != Record.class
        && !type.getModule().isOpen(type.getPackageName(), InstanceFields.class.getModule());
  }
}
