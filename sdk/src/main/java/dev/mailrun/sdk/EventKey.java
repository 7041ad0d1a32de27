package dev.mailrun.sdk;

import java.util.Objects;

/**
 * An event name with the Java type of its payload. Senders and workflows share it as a constant.
 *
 * @param name 1 to 512 bytes of UTF-8, case-sensitive
 * @param type a type that maps to JSON, or {@code byte[]} for the raw bytes of any payload
 */
public record EventKey<T>(String name, Class<T> type) {
  public EventKey {
    Names.requireValid("name", name);
    Objects.requireNonNull(type, "type");
  }

  public static <T> EventKey<T> of(String name, Class<T> type) {
    return new EventKey<>(name, type);
  }
}
