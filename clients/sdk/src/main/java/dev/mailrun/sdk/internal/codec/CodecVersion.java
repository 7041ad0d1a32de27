package dev.mailrun.sdk.internal.codec;

/**
 * The versions of the rules that map values to JSON. A change that decodes any payload to another
 * value needs a new one, because a replay must return what the first execution got. A change that
 * only removes an error does not, because errors are recorded.
 *
 * <p>From {@link #SECOND_STRICT}, a version equals the least worker protocol version that has it.
 */
public final class CodecVersion {
  /** Release 0.1.0: Jackson's defaults. */
  public static final int LENIENT = 1;

  /**
   * Release 0.2.0: strict, but most sets are in hash order, a collection without a setter stays
   * empty, a type ID sets no field, a date drops digits after the milliseconds, and any
   * {@code @JsonFormat} admits any number.
   */
  public static final int FIRST_STRICT = 2;

  /**
   * Release 0.3.0: ignores Jackson 3's annotations, maps Kotlin classes and {@code JsonNullable} by
   * their fields, and decodes a constant as another instance.
   */
  public static final int SECOND_STRICT = 3;

  public static final int CURRENT = 4;

  private CodecVersion() {}
}
