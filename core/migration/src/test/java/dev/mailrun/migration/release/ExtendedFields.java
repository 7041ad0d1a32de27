package dev.mailrun.migration.release;

import static dev.mailrun.migration.release.TracedPartition.invokeMethod;

import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Task;
import java.util.Random;

/**
 * The rarer fields, commands and reads of a {@link SeededWorkload}. They have their own random
 * numbers, and a disabled instance adds nothing.
 */
final class ExtendedFields {
  private final Random random;
  private final boolean isEnabled;

  /** A rewind before version 3 hides when version 2 began, so half of the seeds have none. */
  private final boolean rewindsBeforeVersion3;

  private long uptimeMillis;
  private long timeEpoch;
  private long previousNow;

  ExtendedFields(int seed, boolean isEnabled) {
    this.random = new Random(-seed);
    this.isEnabled = isEnabled;
    this.rewindsBeforeVersion3 = !isEnabled || seed % 2 == 1;
  }

  boolean allowsRewind(int version) {
    return version >= 3 || rewindsBeforeVersion3;
  }

  /** Returns an occasional jump of time, which may exceed half of the run retention. */
  long chooseTimeStep(int version) {
    if (allowsRewind(version) && isChosen(4)) {
      return -random.nextInt(6_000);
    }
    return isChosen(12) ? random.nextInt(9_000) : 0;
  }

  String createBatchFields(int version, long now) {
    var text = new StringBuilder();
    if (version >= 2 && isChosen(40)) {
      text.append(
          " builds { workflow: 'w%d' build_id: 'x%d' protocol_version: %d active: %b"
                  .formatted(
                      random.nextInt(2),
                      random.nextInt(3),
                      isChosen(50) ? 0 : version,
                      isChosen(500))
              + " task_lost_at: %d change_ids: 'c%d' }".formatted(now, random.nextInt(2)));
    }
    if (isEnabled && version >= 3) {
      addTimeFields(text, now - previousNow);
    }
    previousNow = now;
    return text.toString();
  }

  private void addTimeFields(StringBuilder text, long advanceMillis) {
    long elapsedMillis = Math.max(Math.min(advanceMillis, isChosen(500) ? 100 : 5_000), 0);
    uptimeMillis += elapsedMillis;
    if (isChosen(700)) {
      text.append(
          " elapsed_ms: %d elapsed_is_complete: %b".formatted(elapsedMillis / 2, isChosen(700)));
    }
    if (isChosen(700)) {
      String bounds = "min_ms: %d max_ms: %d".formatted(uptimeMillis, uptimeMillis + 2);
      text.append(" uptimes { node_id: 1 boot_id: 1 " + bounds + " }");
      text.append(" uptimes { worker_instance_id: 7 " + bounds + " }");
    }
    if (advanceMillis < -1_000 || isChosen(2)) {
      text.append(
          " time_epoch: %d time_correction_ms: %d"
              .formatted(++timeEpoch, isChosen(500) ? random.nextInt(5_000) : 0));
    }
  }

  String createSendFields(int version) {
    return version >= 2 && isChosen(100) ? "preceding_bytes: 2500" : "";
  }

  String createFailureFields(int version) {
    if (version < 3 || !isChosen(600)) {
      return "";
    }
    return (isChosen(500)
            ? "crashed_build_id: 'x%d'"
            : "decode_failure_build { build_id: 'x%d' protocol_version: 3 }")
        .formatted(random.nextInt(3));
  }

  /** Returns the end of a commit, which is usually {@code last}. */
  String completeCommit(String last, int version) {
    String codec = version >= 3 && isChosen(100) ? " codec {}" : "";
    if (version >= 2 && isChosen(100)) {
      return "entries { marker { kind: MARKER_KIND_STEP_START } }" + codec;
    } else if (isChosen(60)) {
      return (version >= 3 ? "partial: true" : "") + codec;
    }
    return (isChosen(15) ? "entries { close_mailbox {} }" : last) + codec;
  }

  /** Applies a rare command to the run, and digests what the leader and clients read of it. */
  void addOperations(SeededWorkload workload, String runId) {
    TracedPartition partition = workload.partition;
    if (workload.version >= 3 && isChosen(20)) {
      partition.apply(
          runId,
          "purge { converts_only: true swept_end_slot: %d }".formatted(random.nextInt(1_000)));
    } else if (workload.version >= 2 && isChosen(40)) {
      partition.apply(
          runId, "set_timeout_hold { request_token: %d }".formatted(1 + random.nextInt(500)));
    } else if (isChosen(100)) {
      workload.deliverMessage(runId);
    }
    // A release answers reads of an earlier version's state with more fields than that one did.
    if (workload.version >= 3 && isChosen(200)) {
      partition.recordAnswer(partition.query(runId, "describe {}"));
      partition.recordAnswer(partition.query(runId, "list_events {}"));
      partition.recordAnswer(invokeMethod(partition.engine, "countUnsweptSlots"));
      partition.recordAnswer(
          partition.callPinned(runId, handle -> describeTask(partition, handle)));
    }
  }

  private static Object describeTask(TracedPartition partition, RunHandle handle) {
    Task.Builder task = partition.engine.buildTask(handle, 0, 0);
    if (task == null) {
      return handle.getDueTime(Table.TIMERS);
    }
    Object builds = invokeMethod(partition.engine, "getBuilds");
    for (Object build : (Iterable<?>) invokeMethod(builds, "listRecords")) {
      partition.recordAnswer(invokeMethod(builds, "findEarlierBuilds", build, handle));
    }
    return task.clearHistory().build();
  }

  private boolean isChosen(int permille) {
    return isEnabled && random.nextInt(1_000) < permille;
  }
}
