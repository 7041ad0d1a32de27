package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.mailrun.sdk.JacksonCodec;
import dev.mailrun.sdk.PayloadCodec;
import org.jspecify.annotations.Nullable;

/** What the SDK needs of {@link JacksonCodec} beyond {@link PayloadCodec}. */
public abstract class VersionedCodec implements PayloadCodec {
  private final ObjectMapper mapper;
  private final MappedFields mappedFields;
  private volatile @Nullable PayloadCodec firstStrictCodec;

  protected VersionedCodec(ObjectMapper mapper) {
    this.mapper = mapper;
    this.mappedFields = new MappedFields(mapper);
  }

  /**
   * Returns {@code codec} with the rules of {@link CodecVersion#FIRST_STRICT}, if it has versions.
   */
  public static PayloadCodec toFirstStrict(PayloadCodec codec) {
    if (!(codec instanceof VersionedCodec versioned) || !StrictJson.isStrict(versioned.mapper)) {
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
