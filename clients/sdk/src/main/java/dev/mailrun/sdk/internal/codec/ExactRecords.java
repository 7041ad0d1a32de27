package dev.mailrun.sdk.internal.codec;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Recognizes the values that the default mapper, in every {@link CodecVersion} from {@link
 * CodecVersion#FIRST_STRICT}, is known to decode unchanged. They need no round trip.
 */
final class ExactRecords {
  private static final Set<Class<?>> EXACT_SCALAR_TYPES =
      Set.of(
          String.class,
          boolean.class,
          Boolean.class,
          int.class,
          Integer.class,
          long.class,
          Long.class);

  private record Layout(Constructor<?> constructor, List<Field> fields, List<Method> accessors) {}

  private static final ClassValue<Optional<Layout>> LAYOUTS =
      new ClassValue<>() {
        @Override
        protected Optional<Layout> computeValue(Class<?> type) {
          return isPlainRecord(type) ? Optional.of(createLayout(type)) : Optional.empty();
        }
      };

  private ExactRecords() {}

  static boolean isExactScalar(Class<?> type) {
    return EXACT_SCALAR_TYPES.contains(type);
  }

  /** Returns whether {@code type} is an exact scalar, or a record of them without annotations. */
  static boolean isExactType(Class<?> type) {
    return isExactScalar(type) || LAYOUTS.get(type).isPresent();
  }

  /**
   * Returns whether {@code value} is known to decode unchanged as its own class. An accessor or the
   * constructor may change a component, so both are called, as an encoding and a decoding do.
   */
  static boolean isExactValue(Object value) {
    Layout layout = LAYOUTS.get(value.getClass()).orElse(null);
    if (layout == null) {
      return isExactScalar(value.getClass());
    }
    try {
      var components = new Object[layout.fields().size()];
      for (int index = 0; index < components.length; index++) {
        components[index] = layout.accessors().get(index).invoke(value);
      }
      Object copy = layout.constructor().newInstance(components);
      for (Field field : layout.fields()) {
        if (!Objects.equals(field.get(value), field.get(copy))) {
          return false;
        }
      }
      return true;
    } catch (ReflectiveOperationException e) {
      // The round trip reports the error.
      return false;
    }
  }

  private static boolean isPlainRecord(Class<?> type) {
    return type.isRecord()
        && InstanceFields.isAccessible(type)
        && type.getInterfaces().length == 0
        && type.getRecordComponents().length > 0
        && Arrays.stream(type.getRecordComponents())
            .allMatch(component -> isExactScalar(component.getType()))
        && Arrays.stream(type.getDeclaredMethods())
            .noneMatch(method -> method.getName().matches("(get|is|set).+"))
        && Reflection.listDeclaredElements(type)
            .allMatch(element -> element.getAnnotations().length == 0);
  }

  private static Layout createLayout(Class<?> type) {
    List<RecordComponent> components = List.of(type.getRecordComponents());
    try {
      Constructor<?> constructor =
          type.getDeclaredConstructor(
              components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new));
      List<Method> accessors = components.stream().map(RecordComponent::getAccessor).toList();
      constructor.setAccessible(true);
      accessors.forEach(accessor -> accessor.setAccessible(true));
      return new Layout(constructor, InstanceFields.list(type), accessors);
    } catch (NoSuchMethodException e) {
      throw new IllegalStateException(
          "record " + type.getName() + " has no canonical constructor", e);
    }
  }
}
