package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.databind.util.ClassUtil;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Calls methods whose classes the SDK cannot link to. */
final class Reflection {
  private Reflection() {}

  /** Throws what {@code method} throws, as an {@link IllegalArgumentException} if it is checked. */
  static Object invokeMethod(
      Method method, @Nullable Object target, @Nullable Object... arguments) {
    try {
      return method.invoke(target, arguments);
    } catch (ReflectiveOperationException e) {
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      ClassUtil.throwIfError(cause);
      ClassUtil.throwIfRTE(cause);
      throw new IllegalArgumentException(cause.getMessage(), cause);
    }
  }

  /** Returns the public method {@code name} of {@code type}. */
  static Method getMethod(Class<?> type, String name, Class<?>... parameterTypes) {
    try {
      return type.getMethod(name, parameterTypes);
    } catch (NoSuchMethodException e) {
      throw new UnsupportedClassException(type, "it lacks the method " + name);
    }
  }

  /** Returns the public field {@code name} of {@code type}. */
  static Field getField(Class<?> type, String name) {
    try {
      return type.getField(name);
    } catch (NoSuchFieldException e) {
      throw new UnsupportedClassException(type, "it lacks the field " + name);
    }
  }

  /** Lists {@code type}, its own members and their parameters. */
  static Stream<AnnotatedElement> listDeclaredElements(Class<?> type) {
    try {
      return Stream.concat(Stream.of(type), listMembers(type));
    } catch (NoClassDefFoundError e) {
      // A signature names a class that is absent, so Jackson cannot map the members either.
      return Stream.of(type);
    }
  }

  private static Stream<AnnotatedElement> listMembers(Class<?> type) {
    Stream<AnnotatedElement> executables =
        Stream.<Executable[]>of(type.getDeclaredConstructors(), type.getDeclaredMethods())
            .flatMap(Arrays::stream)
            .flatMap(
                executable ->
                    Stream.concat(
                        Stream.of(executable), Arrays.stream(executable.getParameters())));
    return Stream.concat(Arrays.stream(type.getDeclaredFields()), executables);
  }
}
