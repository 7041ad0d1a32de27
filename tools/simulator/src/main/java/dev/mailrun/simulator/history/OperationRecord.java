package dev.mailrun.simulator.history;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What all replays and reads revealed about one operation of a run. Times are true times. */
final class OperationRecord {
  static final long NEVER = Long.MAX_VALUE;

  final Operation operation;
  final int index;
  final int generation;
  final int position;
  final Set<Long> stepResults = new HashSet<>();

  /** When a handler first called the operation, which is before it was recorded. */
  long reachedNanos = NEVER;

  /** When a handler first saw the outcome. */
  long observedNanos = NEVER;

  /** When a handler or a reader first saw that the operation was over. */
  long revealedNanos = NEVER;

  @Nullable Outcome outcome;

  @Nullable Long deadlineMillis;

  /** The longest postponement of the timeout that was seen. */
  long postponedMillis;

  @Nullable String idempotencyKey;

  OperationRecord(Operation operation, int index, int generation, int position) {
    this.operation = operation;
    this.index = index;
    this.generation = generation;
    this.position = position;
  }

  boolean isRelativeWait() {
    return operation instanceof Operation.Wait wait && wait.options().timeout() != null;
  }

  @Override
  public String toString() {
    return "operation " + index + " " + operation;
  }
}
