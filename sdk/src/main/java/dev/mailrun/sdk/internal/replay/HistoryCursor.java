package dev.mailrun.sdk.internal.replay;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Payload;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A handler's position in its history. Below the history length it replays committed entries;
 * beyond it, it buffers new ones. It is confined to the handler's thread.
 *
 * <p>When the handler needs an answer from the node, it unwinds if a replay is cheap, and blocks
 * its thread otherwise. See journal/replay-and-suspension.md.
 */
final class HistoryCursor {
  /** The replay cost from which a handler blocks. An entry, an event and 1 KiB each cost 1. */
  static final int BLOCKING_REPLAY_COST = 64;

  private final String runId;
  private final CommitBuffer buffer;
  private final HandlerGate gate;
  private List<HistoryEntry> page;
  private int pageIndex;
  private int position;
  private int historyLength;
  private boolean reachedStep;
  private long replayCost;

  HistoryCursor(String runId, CommitBuffer buffer, HandlerGate gate, HistorySlice history) {
    this.runId = runId;
    this.buffer = buffer;
    this.gate = gate;
    this.page = history.entries();
    this.historyLength = history.historyLength();
    this.reachedStep = history.reachedStep();
  }

  int getPosition() {
    return position;
  }

  /** Returns whether an earlier execution already ran the code that the handler is running. */
  boolean isReplaying() {
    return position < historyLength || (reachedStep && position == historyLength);
  }

  /** Returns the next committed entry, or null if the handler has passed them all. */
  @Nullable HistoryEntry peek() {
    gate.checkActive();
    while (position < historyLength && pageIndex == page.size()) {
      awaitAnswer(List.of(), true);
    }
    return position < historyLength ? page.get(pageIndex) : null;
  }

  /** Passes the entry that {@link #peek} returned. */
  void advance() {
    replayCost += estimateReplayCost(page.get(pageIndex++));
    position++;
  }

  /** Buffers an entry whose outcome the worker determined. */
  void append(HistoryEntry entry) {
    buffer.add(entry);
    replayCost += estimateReplayCost(entry);
    position++;
  }

  void setStatusValue(Payload statusValue) {
    buffer.setStatusValue(statusValue);
  }

  /** Commits an entry that the node resolves, and returns it as recorded without passing it. */
  HistoryEntry resolve(HistoryEntry request) {
    buffer.add(request);
    awaitAnswer(buffer.drain(historyLength, commit -> {}), replayCost >= BLOCKING_REPLAY_COST);
    HistoryEntry recorded = peek();
    if (recorded == null) {
      throw crash(new IllegalStateException("the node has no entry at position " + position));
    }
    return recorded;
  }

  /** Returns once everything before a step is durable and the step may start. */
  void prepareStep() {
    if (!buffer.isEmpty()) {
      awaitAnswer(buffer.drain(historyLength, commit -> {}), replayCost >= BLOCKING_REPLAY_COST);
    }
    reachedStep = false;
  }

  /** Ends the run or its generation, unless committed entries remain. */
  Suspension finish(String description, Consumer<CommitTask.Builder> end) {
    HistoryEntry recorded = peek();
    if (recorded != null) {
      return diverge(recorded, description);
    }
    return gate.unwind(new Decision(buffer.drain(historyLength, end), position, false));
  }

  /** Parks the run because the handler attempted something other than {@code recorded}. */
  Suspension diverge(HistoryEntry recorded, String attempted) {
    return gate.unwind(
        createFailure(Failures.createDivergence(runId, position, recorded, attempted), true));
  }

  /** Fails the task, so that the node retries it and eventually parks the run. */
  Suspension crash(Throwable cause) {
    boolean park = cause instanceof ValueConverter.IncompatibleValueException;
    return gate.unwind(createFailure(Failures.captureWithStackTrace(cause), park));
  }

  Decision createFailure(Failure cause, boolean park) {
    return new Decision(buffer.drainWithFailure(historyLength, cause, park), position, false);
  }

  private void awaitAnswer(List<Command> commands, boolean prefersBlocking) {
    if (!prefersBlocking || !gate.canBlock()) {
      throw gate.unwind(new Decision(commands, position, false));
    }
    page = List.of();
    pageIndex = 0;
    HistorySlice answer = gate.block(new Decision(commands, position, true));
    page = answer.entries();
    historyLength = answer.historyLength();
    reachedStep = answer.reachedStep();
  }

  private static long estimateReplayCost(HistoryEntry entry) {
    if (entry.hasStep()) {
      return 1L + (entry.getStep().getResult().getData().size() >> 10);
    }
    long cost = 1;
    for (int index = 0; index < entry.getWait().getEventsCount(); index++) {
      cost += 1 + (entry.getWait().getEvents(index).getPayload().getData().size() >> 10);
    }
    return cost;
  }
}
