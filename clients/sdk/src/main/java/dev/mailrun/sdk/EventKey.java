package dev.mailrun.sdk;

import dev.mailrun.protocol.Limits;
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
    // The key of a child's outcome has a prefix before a run ID of any valid length.
    String prefix = Limits.CHILD_EVENT_PREFIX;
    Names.requireValid(
        "name",
        name.startsWith(prefix) && !name.equals(prefix) ? name.substring(prefix.length()) : name);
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
