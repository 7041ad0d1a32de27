package dev.mailrun.sdk.internal.codec;

import java.util.Objects;
import java.util.stream.Stream;

/**
 * The codec cannot map a class without the risk of a wrong value. The cause is the code and not the
 * payload, so a run parks, and its handler cannot catch the error and skip an event.
 */
public final class UnsupportedClassException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public UnsupportedClassException(Class<?> type, String reason) {
    super("class " + type.getName() + " is not supported: " + reason);
  }

  public static boolean isCauseOf(Throwable error) {
    // The limit ends a cycle of causes.
    return Stream.iterate(error, Objects::nonNull, Throwable::getCause)
        .limit(64)
        .anyMatch(UnsupportedClassException.class::isInstance);
  }
}
