package dev.mailrun.migration.release;

import dev.mailrun.protocol.RunDescription;
import java.util.ArrayList;
import java.util.List;

/**
 * Sequences of commands that are too long or too exact for a random workload. Each stage has runs
 * of its own, and finishes those that the previous stage began at its version.
 */
final class ScriptedCases {
  /** More than one page of closeMailbox, and more than a last read lists as undecodable. */
  private static final int EVENT_COUNT = 1_010;

  private final SeededWorkload workload;
  private final TracedPartition partition;
  private final List<String> runIds = new ArrayList<>();
  private int stage;

  ScriptedCases(SeededWorkload workload) {
    this.workload = workload;
    this.partition = workload.partition;
  }

  List<String> getRunIds() {
    return runIds;
  }

  void applyStage() {
    advanceTime(1);
    if (stage++ > 0) {
      partition.apply("draining-" + (stage - 1), "terminate {}");
      resendLetter(stage - 1);
    }
    failRepeatedly(startRun("crashing"));
    drainFirstPage(startRun("draining"));
    String terminated = startRun("drained");
    drainFirstPage(terminated);
    partition.apply(terminated, "terminate {}");
    if (workload.version >= 2) {
      failToDecodeAll(startRun("undecodable"));
    }
    refuseLastForward(startRun("forwarding"));
    createEqualLetterAndEvent();
    partition.writeCheckpoint();
  }

  private void failRepeatedly(String runId) {
    String build = workload.version >= 3 ? "crashed_build_id: 'x'" : "";
    for (int count = 0; count < 16; count++) {
      applyToTask(runId, "fail_task", "cause { type: 'E' } " + build);
      partition.writeCheckpoint();
      partition.recordAnswer(partition.store.getDigest());
      advanceTime(1_000_000);
    }
    partition.apply(runId, "resume {}");
  }

  private void drainFirstPage(String runId) {
    sendEvents(runId, EVENT_COUNT);
    applyToTask(
        runId,
        "commit",
        "entries { close_mailbox {} } unread_event_policy { discarded_names: 'n1' }");
  }

  private void failToDecodeAll(String runId) {
    drainFirstPage(runId);
    applyToTask(runId, "commit", "entries { close_mailbox {} }");
    for (int sequence = 1; sequence <= EVENT_COUNT; sequence++) {
      applyToTask(
          runId,
          "commit",
          "entries { marker { kind: MARKER_KIND_DECODE_FAILURE value: %d } }".formatted(sequence));
    }
  }

  private void refuseLastForward(String runId) {
    sendEvents(runId, 2);
    applyToTask(runId, "commit", "complete {} unread_event_policy { follow_up_workflow: 'w1' }");
    String followUpId = workload.describeRun(runId).getFollowUpRunId();
    while (workload.describeRun(runId).getUnreadCount() > 0) {
      workload.deliverMessage(runId);
      if (workload.describeRun(runId).getUnreadCount() == 1) {
        partition.apply(followUpId, "terminate {}");
      }
    }
  }

  /** Leaves what a re-send of release 0.1.0 leaves if its acknowledgement is lost. */
  private void createEqualLetterAndEvent() {
    String source = startRun("source");
    sendEvents(source, 1);
    partition.apply(source, "terminate {}");
    advanceTime(1);
    sendEvents(startRun("target"), 1);
  }

  private void resendLetter(int earlierStage) {
    if (workload.version >= 2) {
      String source = "source-" + earlierStage;
      partition.apply(
          source,
          "resend_dead_letter { sequence: 1 target_run_id: 'target-%d' request_token: 1 }"
              .formatted(earlierStage));
      for (int count = 0; count < 5; count++) {
        workload.deliverMessage(source);
      }
    }
  }

  private String startRun(String prefix) {
    runIds.add(prefix + "-" + stage);
    partition.apply(runIds.getLast(), "start { workflow: 'w0' }");
    return runIds.getLast();
  }

  private void sendEvents(String runId, int eventCount) {
    for (int index = 0; index < eventCount; index++) {
      partition.apply(
          runId, "send { name: 'n%d' reference_id: 'r%d' }".formatted(index % 2, index));
    }
  }

  private void applyToTask(String runId, String kind, String fields) {
    RunDescription run = workload.describeRun(runId);
    partition.apply(
        runId,
        "%s { instance_id: %s position: %d %s }"
            .formatted(
                kind, Long.toUnsignedString(run.getInstanceId()), run.getHistoryLength(), fields));
  }

  private void advanceTime(long millis) {
    workload.now += millis;
    workload.beginBatch();
  }
}
