package dev.mailrun.simulator.history;

import java.util.List;

/** What an {@link Operation} returned to a handler. */
public sealed interface Outcome {
  record Event(long sequence, String name, String referenceId, String payload) {}

  record Events(List<Event> events) implements Outcome {}

  record Timeout() implements Outcome {}

  record Cancelled() implements Outcome {}

  /** The result of a step or of a child, or the sequence of a send; 0 for a refused send. */
  record Value(long value) implements Outcome {}
}
