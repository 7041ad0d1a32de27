package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The fields that hold the state of a class, including inherited ones but no transient ones. */
public final class InstanceFields {
  private record Layout(List<Field> fields, List<Field> transientFields, boolean accessible) {}

  private static final ClassValue<Layout> LAYOUTS =
      new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
          List<Field> fields = new ArrayList<>();
          List<Field> transientFields = new ArrayList<>();
          Class<?> owner = type;
          for (; owner != null && !isEncapsulated(owner); owner = owner.getSuperclass()) {
            for (Field field : owner.getDeclaredFields()) {
              if (!Modifier.isStatic(field.getModifiers()) && !field.isSynthetic()) {
                field.setAccessible(true);
                (isTransient(field) ? transientFields : fields).add(field);
              }
            }
          }
          return new Layout(List.copyOf(fields), List.copyOf(transientFields), owner == null);
        }
      };

  private InstanceFields() {}

  /** Returns no fields unless {@link #isAccessible} holds. */
  static List<Field> list(Class<?> type) {
    return isAccessible(type) ? listDeclared(type) : List.of();
  }

  /** For a subclass of one of the JDK's classes, returns the fields that the subclass adds. */
  static List<Field> listDeclared(Class<?> type) {
    return LAYOUTS.get(type).fields();
  }

  public static Stream<Field> listWithTransient(Class<?> type) {
    Layout layout = LAYOUTS.get(type);
    return Stream.concat(layout.transientFields().stream(), layout.fields().stream());
  }

  /** Reads an accessible {@code field}, as are those that this class has listed. */
  public static @Nullable Object getValue(Field field, @Nullable Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  static void setValue(Field field, Object owner, @Nullable Object value) {
    try {
      field.set(owner, value);
    } catch (IllegalAccessException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  /**
   * Returns whether only transient or ignored fields of {@code type} match {@code propertyName}.
   */
  static boolean hasExcludedField(Class<?> type, String propertyName) {
    List<Field> matches =
        listWithTransient(type).filter(field -> hasName(field, propertyName)).toList();
    return !matches.isEmpty() && matches.stream().allMatch(InstanceFields::isExcluded);
  }

  static boolean isExcluded(Field field) {
    JsonIgnore ignore = field.getAnnotation(JsonIgnore.class);
    return isTransient(field) || (ignore != null && ignore.value());
  }

  private static boolean isTransient(Field field) {
    return Modifier.isTransient(field.getModifiers()) || isLazyDelegate(field);
  }

  /** Returns whether {@code field} is the cache of a Kotlin property that is {@code by lazy}. */
  static boolean isLazyDelegate(Field field) {
    return field.getName().endsWith("$delegate") && field.getType().getName().equals("kotlin.Lazy");
  }

  /** Matches as accessors do, whose names lose the case of leading letters and the prefix "is". */
  static boolean hasName(Field field, String propertyName) {
    return field.getName().equalsIgnoreCase(propertyName)
        || field.getName().equalsIgnoreCase("is" + propertyName);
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

  /** The JDK's classes count as encapsulated also if {@code --add-opens} has opened them. */
  private static boolean isEncapsulated(Class<?> type) {
    ClassLoader loader = type.getClassLoader();
    return type != Object.class
        && type != Record.class
        && (loader == null
            || loader.equals(ClassLoader.getPlatformClassLoader())
            || !type.getModule().isOpen(type.getPackageName(), InstanceFields.class.getModule()));
  }
}
