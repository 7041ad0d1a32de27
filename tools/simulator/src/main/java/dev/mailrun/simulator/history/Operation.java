package dev.mailrun.simulator.history;

import dev.mailrun.sdk.workflow.WaitOptions;
import java.util.List;

/** One call in the script of a simulated handler. Each takes one history position, or ends it. */
public sealed interface Operation {
  /** A sleep if {@code names} is empty, and a batch wait if {@code maxEvents} exceeds 1. */
  record Wait(List<String> names, WaitOptions options, int maxEvents) implements Operation {
    public static Wait of(String name, WaitOptions options) {
      return new Wait(List.of(name), options, 1);
    }
  }

  /** A step whose result differs in every execution. */
  record Step() implements Operation {}

  /** Reads the current time. The next operation makes it durable, so it cannot follow a step. */
  record ReadTime() implements Operation {}

  record Send(String targetRunId, String name) implements Operation {}

  record StartChild(String childRunId) implements Operation {}

  /** Waits for the child that was started last. */
  record AwaitChild(String childRunId) implements Operation {}

  record CloseMailbox() implements Operation {}

  record ContinueAsNew() implements Operation {}

  record Fail() implements Operation {}
}
