package dev.mailrun.bench.check;

import static dev.mailrun.bench.check.Mismatch.requireEqual;
import static dev.mailrun.bench.model.ClosedRuns.HISTORY_RETENTION_MILLIS;
import static dev.mailrun.bench.model.ClosedRuns.LIFETIME_MILLIS;
import static dev.mailrun.bench.model.ClosedRuns.RUN_RETENTION_MILLIS;

import dev.mailrun.bench.model.ClosedRuns.Cohort;
import dev.mailrun.bench.model.PreloadManifest;
import dev.mailrun.bench.model.RunScript;
import dev.mailrun.bench.model.Workload;
import dev.mailrun.examples.ShipmentResult;
import dev.mailrun.sdk.EncodedValue;
import dev.mailrun.sdk.ErrorCode;
import dev.mailrun.sdk.EventInfo;
import dev.mailrun.sdk.HistoryItem;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.ReferenceId;
import dev.mailrun.sdk.RequestRefusedException;
import dev.mailrun.sdk.RunFilter;
import dev.mailrun.sdk.RunInfo;
import dev.mailrun.sdk.RunState;
import dev.mailrun.sdk.SendResult;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Compares preloaded closed runs with their scripts, and with the default retention. Data must be
 * present until its retention ends, and must disappear afterwards.
 */
public final class ClosedRunChecker {
  /** How far the cluster's time may be ahead of this machine's clock. */
  private static final long CLOCK_TOLERANCE_MILLIS = 100;

  private static final int LISTED_RUN_COUNT = 200;

  private final MailrunClient client;
  private final PreloadManifest manifest;
  private final Workload workload;
  private final InstantSource clock;

  public ClosedRunChecker(MailrunClient client, PreloadManifest manifest, InstantSource clock) {
    this.client = client;
    this.manifest = manifest;
    this.workload = manifest.workload();
    this.clock = clock;
  }

  /** Returns whether retention has done the first purge of a run since the preload. */
  boolean isPurged(int runIndex) {
    Optional<RunInfo> run = client.describe(workload.formatClosedId(runIndex));
    return run.isEmpty()
        || (manifest.closedRuns().findCohort(runIndex).withHistory()
            && run.get().historyLength() == 0);
  }

  void checkRun(int runIndex) throws Mismatch {
    Cohort cohort = manifest.closedRuns().findCohort(runIndex);
    String runId = workload.formatClosedId(runIndex);
    RunScript script = createScript(cohort, runIndex);
    long closedAt = cohort.computeClosedAt(runIndex);
    int eventIndex = runIndex % script.sends().size();
    checkUntilExpiry(
        closedAt + RUN_RETENTION_MILLIS,
        () -> {
          checkDescription(runId, script, closedAt);
          checkLateSends(runId, script.sends().get(eventIndex), eventIndex + 1L);
          checkUntilExpiry(
              closedAt + HISTORY_RETENTION_MILLIS,
              () -> checkHistory(runId, script),
              () -> requireAbsent("its history", client.readHistory(runId).findAny()));
        },
        () -> {
          requireAbsent("the run", client.describe(runId));
          RunScript.Send send = script.sends().get(eventIndex);
          requireRefusal(ErrorCode.RUN_NOT_FOUND, sendEvent(runId, send));
        });
  }

  /** Lists the first runs of {@code cohort} by their start times. */
  void checkListing(Cohort cohort) throws Mismatch {
    int lastIndex = Math.min(cohort.firstIndex() + LISTED_RUN_COUNT, cohort.computeEndIndex()) - 1;
    long lastClosedAt = cohort.computeClosedAt(lastIndex);
    RunFilter filter =
        RunFilter.ALL
            .withState(RunState.COMPLETED)
            .withWorkflow(createScript(cohort, 0).workflow())
            .withStartAfter(Instant.ofEpochMilli(cohort.firstClosedAt() - LIFETIME_MILLIS - 1))
            .withStartBefore(Instant.ofEpochMilli(lastClosedAt - LIFETIME_MILLIS + 1));
    long beginMillis = clock.millis();
    List<String> listedIds = client.listRuns(filter).map(RunInfo::runId).toList();
    Set<String> remainingIds = new HashSet<>(listedIds);
    requireEqual("the number of distinct listed runs", remainingIds.size(), listedIds.size());
    for (int index = cohort.firstIndex();
        index < cohort.findFirstIndex(lastClosedAt + 1);
        index++) {
      String runId = workload.formatClosedId(index);
      long expiryTime = cohort.computeClosedAt(index) + RUN_RETENTION_MILLIS;
      if (!remainingIds.remove(runId)) {
        if (!mayHaveExpired(expiryTime)) {
          throw Mismatch.createWrongAnswer("a listing lacks " + runId);
        }
      } else if (expiryTime <= beginMillis) {
        throw Mismatch.createPending("a listing has " + runId + " after its retention");
      }
    }
    requireEqual("the listed runs outside the filter", remainingIds, Set.of());
  }

  /** Data can expire between two reads, so a failure that may be due to that is repeated. */
  private void checkUntilExpiry(long expiryTime, Verifier.Check before, Verifier.Check after)
      throws Mismatch {
    if (clock.millis() >= expiryTime) {
      after.run();
      return;
    }
    try {
      before.run();
    } catch (Mismatch | RequestRefusedException failure) {
      if (mayHaveExpired(expiryTime)) {
        throw Mismatch.createPending("expired during its check: " + failure.getMessage());
      }
      throw failure;
    }
  }

  private boolean mayHaveExpired(long expiryTime) {
    return clock.millis() + CLOCK_TOLERANCE_MILLIS >= expiryTime;
  }

  private RunScript createScript(Cohort cohort, int runIndex) {
    return cohort.fullSize()
        ? RunScript.createClosed(manifest.kind(), workload, runIndex % workload.templateCount())
        : RunScript.createSmall();
  }

  private void checkDescription(String runId, RunScript script, long closedAt) throws Mismatch {
    Optional<RunInfo> description = client.describe(runId);
    RunInfo run = description.orElseThrow(() -> Mismatch.createWrongAnswer("does not exist"));
    requireEqual("the state", run.state(), RunState.COMPLETED);
    requireEqual("the workflow", run.workflow(), script.workflow());
    requireEqual("startedAt", run.startedAt().toEpochMilli(), closedAt - LIFETIME_MILLIS);
    requireEqual("closedAt", run.closedAt(), Optional.of(Instant.ofEpochMilli(closedAt)));
    if (script.scans().isEmpty()) {
      var milestones = ShipmentChecker.decodeValue(run.result(), ShipmentResult.class).milestones();
      requireEqual("the number of milestones", milestones.size(), script.sends().size());
      ShipmentChecker.checkEvents(
          workload, milestones, index -> workload.computeEventSeed(script.runId(), index));
    } else {
      JourneyChecker.checkResult(description, script.computeTotals(runId));
    }
    requireEqual(
        "the list of reference IDs",
        client.listEvents(runId).map(EventInfo::referenceId).toList(),
        script.sends().stream().map(RunScript.Send::referenceId).toList());
  }

  private void checkLateSends(String runId, RunScript.Send send, long sequence) throws Mismatch {
    requireEqual(
        "the answer to a late duplicate",
        sendEvent(runId, send),
        new SendResult.Duplicate(sequence, false, RunState.COMPLETED));
    byte[] otherPayload = Arrays.copyOf(send.payload(), send.payload().length + 1);
    requireEqual(
        "the answer to a late duplicate with another payload",
        sendEvent(runId, new RunScript.Send(send.key(), send.referenceId(), otherPayload)),
        new SendResult.Duplicate(sequence, true, RunState.COMPLETED));
    requireRefusal(
        ErrorCode.RUN_CLOSED,
        sendEvent(runId, new RunScript.Send(send.key(), "late", otherPayload)));
  }

  private void checkHistory(String runId, RunScript script) throws Mismatch {
    List<ByteBuffer> payloads = new ArrayList<>();
    int stepCount = 0;
    for (HistoryItem item : client.readHistory(runId).toList()) {
      if (item.operation() instanceof HistoryItem.Wait wait) {
        wait.events().stream()
            .flatMap(event -> event.payload().stream())
            .map(EncodedValue::getBytes)
            .forEach(bytes -> payloads.add(ByteBuffer.wrap(bytes)));
      } else if (item.operation() instanceof HistoryItem.StepAttempt) {
        stepCount++;
      }
    }
    requireEqual("the number of steps in the history", stepCount, script.sends().size());
    Stream<ByteBuffer> expected =
        script.sends().stream().map(send -> ByteBuffer.wrap(send.payload()));
    requireEqual("the list of payloads in the history", payloads, expected.toList());
  }

  private SendResult sendEvent(String runId, RunScript.Send send) throws Mismatch {
    SendResult answer =
        client.send(runId, send.key(), send.payload(), ReferenceId.of(send.referenceId()));
    if (answer instanceof SendResult.Refused refused && refused.code().isRetryable()) {
      throw Mismatch.createPending("a late send was refused with " + refused.code());
    }
    return answer;
  }

  private static void requireRefusal(ErrorCode code, SendResult answer) throws Mismatch {
    if (!(answer instanceof SendResult.Refused refused && refused.code() == code)) {
      throw Mismatch.createWrongAnswer("a late send got " + answer + ", expected " + code);
    }
  }

  private static void requireAbsent(String name, Optional<?> value) throws Mismatch {
    if (value.isPresent()) {
      throw Mismatch.createPending(name + " exists after its retention");
    }
  }
}
