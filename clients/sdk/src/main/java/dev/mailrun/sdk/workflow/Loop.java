package dev.mailrun.sdk.workflow;

/**
 * The outcome of one iteration of {@link WorkflowContext#loop}.
 *
 * @param <S> the type of the loop's state
 * @param isLast whether the loop ends and returns {@code state}
 */
public record Loop<S>(S state, boolean isLast) {
  /** Passes {@code state} to the next iteration. */
  public static <S> Loop<S> next(S state) {
    return new Loop<>(state, false);
  }

  /** Ends the loop, which returns {@code state}. */
  public static <S> Loop<S> exit(S state) {
    return new Loop<>(state, true);
  }
}
