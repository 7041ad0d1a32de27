package dev.mailrun.sdk.worker;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Selects the context class loader of the threads that run an application's code. */
final class ApplicationLoaders {
  private ApplicationLoaders() {}

  /**
   * Returns {@code contextLoader} if it finds all {@code handlerClasses}, and otherwise the loader
   * of the first that it does not find. A thread of the common pool, for example, has the system
   * class loader, which finds no class of a Spring Boot jar.
   */
  static @Nullable ClassLoader selectLoader(
      @Nullable ClassLoader contextLoader, Stream<Class<?>> handlerClasses) {
    return handlerClasses
        // A lambda has no name by which a loader could find it.
        .map(Class::getNestHost)
        .filter(type -> !isVisible(type, contextLoader))
        .findFirst()
        .map(Class::getClassLoader)
        .orElse(contextLoader);
  }

  private static boolean isVisible(Class<?> type, @Nullable ClassLoader loader) {
    try {
      return Class.forName(type.getName(), false, loader) == type;
    } catch (ClassNotFoundException e) {
      return false;
    }
  }
}
