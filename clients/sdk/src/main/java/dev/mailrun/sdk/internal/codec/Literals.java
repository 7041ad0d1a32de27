package dev.mailrun.sdk.internal.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.lang.reflect.Type;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Maps the values whose JSON, with the default mapper, is their {@code toString}. A parser or
 * generator costs many times as much as such a value, and each step without a result records one.
 */
public final class Literals {
  private static final int MAX_LENGTH = Long.toString(Long.MIN_VALUE).length();

  private static final Map<Type, Function<String, Object>> PARSERS =
      Map.of(
          Boolean.class, Boolean::valueOf,
          Integer.class, Integer::valueOf,
          Long.class, Long::valueOf);

  private Literals() {}

  /** Returns null if {@code value} needs the mapper. */
  public static byte @Nullable [] tryEncode(@Nullable Object value) {
    return value != null && PARSERS.containsKey(value.getClass())
        ? value.toString().getBytes(ISO_8859_1)
        : null;
  }

  /** Returns null unless {@link #tryEncode} writes {@code json} for a value of {@code type}. */
  public static @Nullable Object tryDecode(byte[] json, Type type) {
    Function<String, Object> parser = json.length > MAX_LENGTH ? null : PARSERS.get(type);
    if (parser == null) {
      return null;
    }
    String text = new String(json, ISO_8859_1);
    try {
      Object value = parser.apply(text);
      return value.toString().equals(text) ? value : null;
    } catch (NumberFormatException e) {
      return null;
    }
  }
}
