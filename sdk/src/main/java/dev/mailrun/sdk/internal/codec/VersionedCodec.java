package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.mailrun.sdk.JacksonCodec;
import dev.mailrun.sdk.PayloadCodec;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What the SDK needs of {@link JacksonCodec} beyond {@link PayloadCodec}. */
public abstract class VersionedCodec implements PayloadCodec {
  /** Set while a codec of the application decodes a value of {@link CodecVersion#FIRST_STRICT}. */
  private static final ThreadLocal<Boolean> DECODING_FIRST_STRICT =
      ThreadLocal.withInitial(() -> false);

  private final ObjectMapper mapper;
  private final MappedFields mappedFields;
  private volatile @Nullable PayloadCodec firstStrictCodec;

  protected VersionedCodec(ObjectMapper mapper) {
    this.mapper = mapper;
    this.mappedFields = new MappedFields(mapper);
  }

  /**
   * Runs {@code decoder} with the rules of {@link CodecVersion#FIRST_STRICT}. They also apply to
   * each {@link JacksonCodec} and {@link VersionedMapper} that {@code codec} calls on this thread.
   */
  public static <T> T decodeAsFirstStrict(PayloadCodec codec, Function<PayloadCodec, T> decoder) {
    boolean wasDecoding = DECODING_FIRST_STRICT.get();
    DECODING_FIRST_STRICT.set(true);
    try {
      return decoder.apply(toFirstStrict(codec));
    } finally {
      DECODING_FIRST_STRICT.set(wasDecoding);
    }
  }

  public static boolean isDecodingFirstStrict() {
    return DECODING_FIRST_STRICT.get();
  }

  /** Returns this codec, or its copy with the rules that the calling thread needs. */
  protected final JacksonCodec selectRules() {
    return (JacksonCodec) (DECODING_FIRST_STRICT.get() ? toFirstStrict(this) : this);
  }

  /**
   * Returns {@code codec} with the rules of {@link CodecVersion#FIRST_STRICT}, if it has versions.
   */
  public static PayloadCodec toFirstStrict(PayloadCodec codec) {
    if (!(codec instanceof VersionedCodec versioned)
        || !StrictJson.isStrict(versioned.mapper)
        || CodecVersion.isFirstStrict(versioned.mapper.getDeserializationConfig())) {
      return codec;
    }
    PayloadCodec copy = versioned.firstStrictCodec;
    if (copy == null) {
      copy = new JacksonCodec(StrictJson.copyAsFirstStrict(versioned.mapper));
      versioned.firstStrictCodec = copy;
    }
    return copy;
  }

  /** Returns null for a codec of the application, whose mapping is unknown. */
  static @Nullable MappedFields findMappedFields(PayloadCodec codec) {
    return codec instanceof VersionedCodec versioned ? versioned.mappedFields : null;
  }
}
