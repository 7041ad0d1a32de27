package dev.mailrun.sdk.internal.codec;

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
   * sets no field, and any {@code @JsonFormat} admits any number.
   */
  public static final int FIRST_STRICT = 2;

  public static final int CURRENT = 3;

  private CodecVersion() {}

  /** Returns whether {@code config} is that of {@link StrictJson#copyAsFirstStrict}. */
  static boolean isFirstStrict(MapperConfig<?> config) {
    return config.getAttributes().getAttribute(CodecVersion.class) != null;
  }
}
