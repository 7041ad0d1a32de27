package dev.mailrun.sdk.internal.migration;

import dev.mailrun.sdk.internal.codec.CodecRules;
import dev.mailrun.sdk.internal.codec.CodecVersion;

/** The {@link CodecRules} of the generations that an earlier release began. */
public final class EarlierRules {
  public static final CodecRules FIRST_STRICT = selectRules(CodecVersion.FIRST_STRICT, false);
  public static final CodecRules SECOND_STRICT = selectRules(CodecVersion.SECOND_STRICT, false);

  private EarlierRules() {}

  /**
   * Returns the rules of {@code version}, which admit every class that 0.3.0 admits.
   *
   * @param isNew whether no execution has decoded the value, so that it may still be refused
   */
  public static CodecRules selectRules(int version, boolean isNew) {
    return new CodecRules(
        Math.max(version, CodecVersion.FIRST_STRICT),
        isNew ? UnmappedGetters.CHECKED : UnmappedGetters.UNCHECKED);
  }
}
