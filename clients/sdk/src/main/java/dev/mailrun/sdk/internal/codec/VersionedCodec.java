package dev.mailrun.sdk.internal.codec;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.mailrun.sdk.JacksonCodec;
import dev.mailrun.sdk.PayloadCodec;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the SDK needs of {@link JacksonCodec} beyond {@link PayloadCodec}. */
public abstract class VersionedCodec implements PayloadCodec {
  /** Tells whether a decoding on this thread needs {@link CodecVersion#FIRST_STRICT}. */
  private static final ThreadLocal<BooleanSupplier> RULE_SELECTOR = new ThreadLocal<>();

  private static final BooleanSupplier FIRST_STRICT_SELECTOR = Boolean.TRUE::booleanValue;

  private final ObjectMapper mapper;
  private final boolean hasVersions;
  private final MappedFields mappedFields;
  private volatile @Nullable PayloadCodec firstStrictCodec;

  protected VersionedCodec(ObjectMapper mapper) {
    this.mapper = mapper;
    this.hasVersions =
        StrictJson.isStrict(mapper)
            && !CodecVersion.isFirstStrict(mapper.getDeserializationConfig());
    this.mappedFields = new MappedFields(mapper);
  }

  /**
   * Runs {@code decoder} with the rules of {@link CodecVersion#FIRST_STRICT}. They also apply to
   * each {@link JacksonCodec} and {@link VersionedMapper} that {@code codec} calls on this thread.
   */
  public static <T> T decodeAsFirstStrict(PayloadCodec codec, Function<PayloadCodec, T> decoder) {
    return callWithRules(FIRST_STRICT_SELECTOR, () -> decoder.apply(toFirstStrict(codec)));
  }

  /** Runs {@code decoder} with the rules of {@link CodecVersion#CURRENT}, also inside a handler. */
  public static <T extends @Nullable Object> T decodeAsCurrent(Supplier<T> decoder) {
    return callWithRules(() -> false, decoder);
  }

  /**
   * Runs {@code handler}, and calls {@code needsFirstStrict} whenever it decodes a value itself.
   */
  public static void runHandler(BooleanSupplier needsFirstStrict, Runnable handler) {
    var unused =
        callWithRules(
            needsFirstStrict,
            () -> {
              handler.run();
              return true;
            });
  }

  private static <T extends @Nullable Object> T callWithRules(
      BooleanSupplier selector, Supplier<T> action) {
    BooleanSupplier outerSelector = RULE_SELECTOR.get();
    RULE_SELECTOR.set(selector);
    try {
      return action.get();
    } finally {
      RULE_SELECTOR.set(outerSelector);
    }
  }

  /** Returns whether the calling thread is in {@link #decodeAsFirstStrict}. */
  public static boolean isDecodingFirstStrict() {
    return FIRST_STRICT_SELECTOR.equals(RULE_SELECTOR.get());
  }

  /** Returns whether a decoding that the calling thread starts now needs the earlier rules. */
  static boolean needsFirstStrict() {
    BooleanSupplier selector = RULE_SELECTOR.get();
    return selector != null && selector.getAsBoolean() && !isInitializingClass();
  }

  /** A static value serves all runs, so the run that initializes its class must not affect it. */
  private static boolean isInitializingClass() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("<clinit>")));
  }

  /** Returns this codec, or its copy with the rules that the calling thread needs. */
  protected final JacksonCodec selectRules() {
    return (JacksonCodec) (hasVersions && needsFirstStrict() ? toFirstStrict(this) : this);
  }

  /**
   * Returns {@code codec} with the rules of {@link CodecVersion#FIRST_STRICT}, if it has versions.
   */
  public static PayloadCodec toFirstStrict(PayloadCodec codec) {
    if (!(codec instanceof VersionedCodec versioned) || !versioned.hasVersions) {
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
