package dev.mailrun.sdk.internal.replay;

import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.ScopeRecord;
import dev.mailrun.protocol.WaitEntry;
import dev.mailrun.protocol.WaitResolution;
import dev.mailrun.sdk.workflow.RunCancelledException;
import dev.mailrun.sdk.workflow.TerminalException;
import dev.mailrun.sdk.workflow.WaitOptions;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Replays or opens waits. A recorded wait matches a call with the same names that can represent its
 * outcome, so new code may change a timeout or a batch size without a version marker.
 */
final class WaitRunner implements ScopedState {
  private final String runId;
  private final HistoryCursor cursor;
  private int shieldDepth;
  private boolean cancellationDelivered;

  WaitRunner(String runId, HistoryCursor cursor) {
    this.runId = runId;
    this.cursor = cursor;
  }

  @Override
  public void saveState(ScopeRecord.Builder scope) {
    scope.setCancellationDelivered(cancellationDelivered);
  }

  @Override
  public void restoreState(ScopeRecord scope) {
    cancellationDelivered = scope.getCancellationDelivered();
  }

  boolean isCancellationDelivered() {
    return cancellationDelivered;
  }

  /** Returns whether a cancellation would end a sleep at the handler's position. */
  boolean canDeliverCancellation() {
    return shieldDepth == 0 && !cancellationDelivered;
  }

  <T extends @Nullable Object> T runShielded(Supplier<T> block) {
    shieldDepth++;
    try {
      return block.get();
    } finally {
      shieldDepth--;
    }
  }

  /**
   * Returns the recorded wait, which ended with events or a timeout.
   *
   * @param names empty for a sleep
   */
  WaitEntry await(List<String> names, int maxEvents, WaitOptions options) {
    HistoryEntry recorded = cursor.peek();
    if (recorded == null) {
      // A cancellation closes the mailbox, so a shielded wait for events could only time out.
      boolean shielded =
          shieldDepth > 0
              && names.stream().allMatch(name -> name.startsWith(Limits.CHILD_EVENT_PREFIX));
      recorded = openWait(createWait(names, maxEvents, options).setShielded(shielded));
    }
    return replay(recorded, names, maxEvents, options);
  }

  void awaitBackoff(String stepName, long backoffMillis, boolean cancellable) {
    var options = WaitOptions.timeout(Duration.ofMillis(backoffMillis));
    HistoryEntry recorded = cursor.peek();
    if (recorded == null) {
      recorded =
          openWait(
              createWait(List.of(), 1, options).setRetriedStep(stepName).setShielded(!cancellable));
    }
    replay(recorded, List.of(), 1, options);
  }

  /** Throws if the node recorded the cancellation in place of a continue-as-new. */
  void replayCancelledContinuation() {
    HistoryEntry recorded = cursor.peek();
    if (recorded != null && recorded.getWait().getReplacesContinueAsNew()) {
      replay(recorded, List.of(), 1, WaitOptions.NO_TIMEOUT);
    }
  }

  private HistoryEntry openWait(WaitEntry.Builder wait) {

    return cursor.resolve(HistoryEntry.newBuilder().setWait(wait).build());
  }

  private WaitEntry replay(
      HistoryEntry recorded, List<String> names, int maxEvents, WaitOptions options) {
    WaitEntry wait = recorded.getWait();
    if (!recorded.hasWait() || !hasSameNames(wait, names)) {
      var attempted = HistoryEntry.newBuilder().setWait(createWait(names, maxEvents, options));
      throw cursor.diverge(recorded, Failures.describeCall(attempted.build()));
    }
    checkOutcome(recorded, maxEvents);
    cursor.advance();
    if (wait.getResolution() == WaitResolution.WAIT_RESOLUTION_CANCELLED) {
      cancellationDelivered = true;
      throw new RunCancelledException(runId);
    }
    return wait;
  }

  /** Waits without a timeout. The node ends such a wait once {@code name} is closed. */
  MailboxEvent awaitEvent(String name) {
    List<MailboxEvent> events = awaitEvents(List.of(name));
    if (events.isEmpty()) {
      throw new TerminalException("event \"" + name + "\" is closed, so the wait cannot end");
    }
    return events.getFirst();
  }

  /** Waits for up to one event for each name, in a call that cannot return a timeout. */
  List<MailboxEvent> awaitEvents(List<String> names) {
    HistoryEntry recorded = cursor.peek();
    if (recorded != null
        && recorded.getWait().getResolution() == WaitResolution.WAIT_RESOLUTION_TIMEOUT
        && recorded.getWait().hasDeadline()
        && !recorded.getWait().getEndsAtClose()
        && hasSameNames(recorded.getWait(), names)) {
      throw cursor.diverge(recorded, "a wait without a timeout, but the outcome is a timeout");
    }
    return await(names, names.size(), WaitOptions.NO_TIMEOUT).getEventsList();
  }

  private void checkOutcome(HistoryEntry recorded, int maxEvents) {
    WaitEntry wait = recorded.getWait();
    switch (wait.getResolution()) {
      case WAIT_RESOLUTION_EVENTS -> {
        if (wait.getEventsCount() > maxEvents) {
          throw cursor.diverge(
              recorded,
              "a wait with maxEvents %d, but the outcome has %d events"
                  .formatted(maxEvents, wait.getEventsCount()));
        }
      }
      case WAIT_RESOLUTION_TIMEOUT, WAIT_RESOLUTION_CANCELLED -> {}
      case WAIT_RESOLUTION_OPEN, UNRECOGNIZED ->
          throw cursor.crash(
              new IllegalStateException(
                  "the recorded wait has resolution " + wait.getResolution()));
    }
  }

  private static boolean hasSameNames(WaitEntry wait, List<String> names) {
    if (wait.getNamesCount() == 1 && names.size() == 1) {
      return wait.getNames(0).equals(names.getFirst());
    }
    return wait.getNamesList().containsAll(names) && names.containsAll(wait.getNamesList());
  }

  private static WaitEntry.Builder createWait(
      List<String> names, int maxEvents, WaitOptions options) {
    WaitEntry.Builder wait =
        WaitEntry.newBuilder().addAllNames(names).setCloseOnTimeout(options.closesOnTimeout());
    if (maxEvents > 1) {
      wait.setMaxEvents(maxEvents);
    }
    if (options.timeout() != null) {
      wait.setTimeoutMs(Millis.roundUp(options.timeout()));
    }
    if (options.deadline() != null) {
      wait.setDeadline(Millis.roundUp(options.deadline()));
    }
    return wait;
  }
}
