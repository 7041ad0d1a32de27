package dev.mailrun.bench.check;

import dev.mailrun.sdk.EncodedValue;
import dev.mailrun.sdk.HistoryItem;
import dev.mailrun.sdk.RunInfo;
import dev.mailrun.sdk.RunState;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The state of one run, which started at the epoch. */
final class FakeRun implements RunSource {
  final List<HistoryItem> history = new ArrayList<>();
  boolean exists = true;
  RunState state = RunState.COMPLETED;
  Object result;
  String awaitedName;
  long eventCount;
  long deadLetterCount;
  long acceptedAtMillis;

  void addStep(Object stepResult) {
    var step =
        new HistoryItem.StepAttempt(
            "step", Optional.of(EncodedValue.of(stepResult)), Optional.empty());
    history.add(new HistoryItem(Optional.of(Instant.EPOCH), step));
  }

  void addTimeout(long deadlineMillis, long recordedAtMillis) {
    var wait =
        new HistoryItem.Wait(
            List.of(),
            Instant.EPOCH,
            Optional.of(Instant.ofEpochMilli(deadlineMillis)),
            HistoryItem.WaitState.TIMED_OUT,
            List.of(),
            Optional.empty());
    history.add(new HistoryItem(Optional.of(Instant.ofEpochMilli(recordedAtMillis)), wait));
  }

  @Override
  public Optional<RunInfo> describe(String runId) {
    Optional<HistoryItem.Wait> openWait =
        Optional.ofNullable(awaitedName)
            .map(
                name ->
                    new HistoryItem.Wait(
                        List.of(name),
                        Instant.EPOCH,
                        Optional.empty(),
                        HistoryItem.WaitState.OPEN,
                        List.of(),
                        Optional.empty()));
    var run =
        new RunInfo(
            runId,
            "workflow",
            state,
            false,
            Instant.EPOCH,
            Optional.empty(),
            Optional.empty(),
            Optional.ofNullable(result).map(EncodedValue::of),
            Optional.empty(),
            openWait,
            Optional.empty(),
            List.of(),
            history.size(),
            eventCount,
            0,
            deadLetterCount,
            Map.of(),
            Optional.empty(),
            false,
            Map.of(),
            List.of(),
            Optional.empty(),
            Optional.empty());
    return exists ? Optional.of(run) : Optional.empty();
  }

  @Override
  public List<HistoryItem> readHistory(String runId) {
    return history;
  }

  @Override
  public Instant readAcceptanceTime(String runId, long sequence) {
    return Instant.ofEpochMilli(acceptedAtMillis);
  }
}
