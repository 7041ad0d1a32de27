package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.cfg.MapperConfig;

/**
 * The versions of the decoding rules. A change that decodes any payload to another value needs a
 * new one, because a replay must return what the first execution got. A change that only removes an
 * error does not, because errors are recorded.
 */
public final class CodecVersion {
  /** The rules of {@link LenientJson}. */
  public static final int LENIENT = 1;

  /**
   * Strict, but most sets are in hash order, a collection without a setter stays empty, a type ID
   * sets no field, a date drops digits after the milliseconds, and any {@code @JsonFormat} admits
   * any number.
   */
  public static final int FIRST_STRICT = 2;

  public static final int CURRENT = 3;

  private CodecVersion() {}

  static DeserializationConfig toFirstStrict(DeserializationConfig config) {
    return config.withAttribute(CodecVersion.class, FIRST_STRICT);
  }

  /** Returns whether {@code config} is from {@link #toFirstStrict}. */
  static boolean isFirstStrict(MapperConfig<?> config) {
    return config.getAttributes().getAttribute(CodecVersion.class) != null;
  }
}
