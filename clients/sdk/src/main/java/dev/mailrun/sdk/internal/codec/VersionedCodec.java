package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.mailrun.sdk.PayloadCodec;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A codec with a Jackson mapper, which has a copy for each of the {@link CodecRules} in use. */
public abstract class VersionedCodec implements PayloadCodec {
  private final ObjectMapper mapper;
  private final boolean hasVersions;
  private final MappedFields mappedFields;
  private final Map<CodecRules, VersionedCodec> copiesByRules = new ConcurrentHashMap<>();

  protected VersionedCodec(ObjectMapper mapper) {
    this.mapper = mapper;
    this.hasVersions =
        StrictJson.isStrict(mapper)
            && CodecRules.of(mapper.getDeserializationConfig()).equals(CodecRules.CURRENT);
    this.mappedFields = new MappedFields(mapper);
  }

  /** Creates a codec of the same class with {@code otherMapper}. */
  protected abstract VersionedCodec withMapper(ObjectMapper otherMapper);

  /** Returns this codec, or its copy with the {@link ThreadRules}. */
  protected final VersionedCodec selectCopy() {
    return hasVersions ? getCopy(ThreadRules.selectRules()) : this;
  }

  /**
   * Like {@link #selectCopy}, for a decoding. The application's own stays with this mapper, which
   * follows the same rules and lets {@link SharedValues} compare the value.
   */
  protected final VersionedCodec selectDecoder() {
    return ThreadRules.findFixedRules() == null ? this : selectCopy();
  }

  /** Returns {@code codec} with {@code rules}, if it has versions. */
  public static PayloadCodec applyRules(PayloadCodec codec, CodecRules rules) {
    return codec instanceof VersionedCodec versioned && versioned.hasVersions
        ? versioned.getCopy(rules)
        : codec;
  }

  private VersionedCodec getCopy(CodecRules rules) {
    return rules.equals(CodecRules.CURRENT)
        ? this
        : copiesByRules.computeIfAbsent(rules, this::createCopy);
  }

  private VersionedCodec createCopy(CodecRules rules) {
    ObjectMapper copy = mapper.copy();
    copy.setConfig(rules.applyTo(copy.getDeserializationConfig()));
    copy.setConfig(rules.applyTo(copy.getSerializationConfig()));
    return withMapper(copy);
  }

  /** Returns null for a codec of the application, whose mapping is unknown. */
  static @Nullable MappedFields findMappedFields(PayloadCodec codec) {
    return codec instanceof VersionedCodec versioned ? versioned.selectCopy().mappedFields : null;
  }
}
