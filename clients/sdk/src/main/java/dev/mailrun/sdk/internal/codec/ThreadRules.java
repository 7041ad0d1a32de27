package dev.mailrun.sdk.internal.codec;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The {@link CodecRules} of the calling thread. They reach a mapper in this way because an
 * application's codec, or its handler, may call that mapper itself.
 */
public final class ThreadRules {
  private static final ThreadLocal<Supplier<CodecRules>> SELECTOR = new ThreadLocal<>();

  /** What the payload of a decoding states about the rules that wrote it. */
  public enum PayloadMark {
    NONE,
    CODEC_UNKNOWN,
    NEEDS_CURRENT_CODEC
  }

  private record FixedSelector(CodecRules rules, PayloadMark mark) implements Supplier<CodecRules> {
    @Override
    public CodecRules get() {
      return rules;
    }
  }

  private ThreadRules() {}

  /** Runs {@code action} with {@code rules}, also inside a handler. */
  public static <T extends @Nullable Object> T callWithRules(CodecRules rules, Supplier<T> action) {
    return callWithMark(rules, PayloadMark.NONE, action);
  }

  /** Like {@link #callWithRules}, for a payload with {@code mark}. */
  public static <T extends @Nullable Object> T callWithMark(
      CodecRules rules, PayloadMark mark, Supplier<T> action) {
    return callWithSelector(new FixedSelector(rules, mark), action);
  }

  /** Returns the mark that came with the innermost rules. */
  public static PayloadMark getPayloadMark() {
    return SELECTOR.get() instanceof FixedSelector fixed ? fixed.mark() : PayloadMark.NONE;
  }

  /** Runs {@code handler}, and calls {@code selector} whenever it maps a value itself. */
  public static void runHandler(Supplier<CodecRules> selector, Runnable handler) {
    var unused =
        callWithSelector(
            selector,
            () -> {
              handler.run();
              return true;
            });
  }

  private static <T extends @Nullable Object> T callWithSelector(
      Supplier<CodecRules> selector, Supplier<T> action) {
    Supplier<CodecRules> outerSelector = SELECTOR.get();
    SELECTOR.set(selector);
    try {
      return action.get();
    } finally {
      SELECTOR.set(outerSelector);
    }
  }

  /** Returns the rules of the enclosing {@link #callWithRules}, or null if there is none. */
  public static @Nullable CodecRules findFixedRules() {
    return SELECTOR.get() instanceof FixedSelector fixed ? fixed.rules() : null;
  }

  /** Returns whether a value that the calling thread decodes now belongs to no single run. */
  static boolean isOutsideRuns() {
    Supplier<CodecRules> selector = SELECTOR.get();
    return selector == null || (!(selector instanceof FixedSelector) && isInitializingClass());
  }

  /** Returns the rules of an encoding or decoding that the calling thread starts now. */
  public static CodecRules selectRules() {
    Supplier<CodecRules> selector = SELECTOR.get();
    CodecRules rules = selector == null ? CodecRules.CURRENT : selector.get();
    return rules.equals(CodecRules.CURRENT)
            || selector instanceof FixedSelector
            || !isInitializingClass()
        ? rules
        : CodecRules.CURRENT;
  }

  /** A static value serves all runs, so the run that initializes its class must not affect it. */
  private static boolean isInitializingClass() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("<clinit>")));
  }
}
