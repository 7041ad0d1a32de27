package dev.mailrun.engine;

import dev.mailrun.engine.store.Table;

/** Observes the effects of commands. A listener must not apply commands from its callbacks. */
public interface RunListener {
  /**
   * The entry of {@code run} in a due index was added or changed, or the work that it stands for
   * must be done again. The store may show the entry only after the next checkpoint.
   */
  void onDue(Table index, RunHandle run, long dueTime);

  void onClosed(RunHandle run);

  /** An open wait's timeout was recorded {@code latenessMillis} of log time after its deadline. */
  default void onTimeout(long latenessMillis) {}

  /** The number of unacknowledged dead letters changed by {@code countDelta}. */
  default void onDeadLetters(long countDelta) {}

  default void onParked(RunHandle run) {}
}
