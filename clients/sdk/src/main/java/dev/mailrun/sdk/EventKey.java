package dev.mailrun.sdk;

import java.util.Objects;

/**
 * An event name with the Java type of its payload. Senders and workflows share it as a constant.
 *
 * @param name 1 to 512 bytes of UTF-8, case-sensitive
 * @param type a type that the codec maps; {@code byte[]} or {@link EncodedValue} for the bytes of
 *     any payload; or {@link Void} to ignore the payload
 */
public record EventKey<T>(String name, TypeToken<T> type) {
  public EventKey {
    Names.requireValid("name", name);
    Objects.requireNonNull(type, "type");
  }

  public EventKey(String name, Class<T> type) {
    this(name, TypeToken.of(type));
  }

  public static <T> EventKey<T> of(String name, Class<T> type) {
    return new EventKey<>(name, type);
  }

  public static <T> EventKey<T> of(String name, TypeToken<T> type) {
    return new EventKey<>(name, type);
  }
}
