package dev.mailrun.server.dispatch;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.engine.BuildLedger;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.RunHandle;
import dev.mailrun.protocol.BuildRecord;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.protocol.MarkerKind;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.WorkerHello;
import dev.mailrun.server.partition.Leadership;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiPredicate;

/**
 * Tells each task of one leadership which other builds may have started a step of its run and
 * recorded nothing. The worker then avoids the new branch of a change that they may lack.
 *
 * <p>No such build is missed. A build is active in the log before it receives a task, and becomes
 * inactive only together with the time of its last lost task. A new leader assumes that every
 * active build has just lost tasks. A loss concerns every run that was runnable at its time. That
 * needs no state per run, and one log entry per build and not per task.
 */
final class BuildTracker {
  private static final long DEACTIVATION_PERIOD_NANOS = SECONDS.toNanos(5);
  private static final int MAX_RECORD_BYTES = 4 << 10;

  private record Key(String workflow, String buildId, int protocolVersion) {}

  private record DeferredSend(long updateCount, Runnable action) {}

  private final Leadership leadership;
  private final PartitionEngine engine;
  private final BiPredicate<String, String> isAttached;

  /** The engine's ledger, plus the losses that are not in the log. */
  private final BuildLedger ledger;

  private final Map<Key, Build> builds = new LinkedHashMap<>();

  /** Each holds a credit of its worker. */
  private final ArrayDeque<DeferredSend> deferredSends = new ArrayDeque<>();

  private long proposedUpdateCount;
  private long lastDeactivationNanos;

  /** {@code isAttached} tells whether the node has a worker of a workflow and a build ID. */
  BuildTracker(Leadership leadership, BiPredicate<String, String> isAttached) {
    this.leadership = leadership;
    this.engine = leadership.getEngine();
    this.isAttached = isAttached;
    BuildLedger logged = engine.getBuilds();
    this.ledger = logged.createCopy();
    this.proposedUpdateCount = logged.getUpdateCount();
    this.lastDeactivationNanos = leadership.getContext().loop().getNanoTime();
    for (BuildRecord record : logged.listRecords()) {
      if (record.getActive()) {
        var key = new Key(record.getWorkflow(), record.getBuildId(), record.getProtocolVersion());
        builds.computeIfAbsent(key, Build::new).onTaskLost();
      }
    }
  }

  /** Sets the earlier builds of {@code task}, and returns the build that is to receive it. */
  Build prepareTask(Task.Builder task, RunHandle run, WorkerHello worker) {
    var key = new Key(task.getWorkflow(), worker.getBuildId(), worker.getProtocolVersion());
    Build build = builds.computeIfAbsent(key, Build::new);
    if (!build.record.getActive() && task.getStateMachineVersion() >= 2) {
      build.propose(build.record.toBuilder().setActive(true));
      build.activationCount = proposedUpdateCount;
    }
    var earlierBuilds = ledger.findEarlierBuilds(build.record, engine.getRunnableSince(run));
    if (earlierBuilds != null) {
      task.setEarlierBuilds(earlierBuilds);
    }
    build.wasDetached = false;
    return build;
  }

  void onEntryApplied() {
    while (!deferredSends.isEmpty() && isApplied(deferredSends.getFirst().updateCount())) {
      deferredSends.removeFirst().action().run();
    }
  }

  void poll() {
    long nowNanos = leadership.getContext().loop().getNanoTime();
    if (nowNanos - lastDeactivationNanos >= DEACTIVATION_PERIOD_NANOS) {
      lastDeactivationNanos = nowNanos;
      builds.values().removeIf(Build::deactivateIfDetached);
    }
  }

  private boolean isApplied(long updateCount) {
    return engine.getBuilds().getUpdateCount() >= updateCount;
  }

  /** One build of one workflow. */
  final class Build {
    private BuildRecord record;
    private long activationCount;
    private boolean wasDetached;

    private Build(Key key) {
      record =
          ledger.getRecord(
              BuildRecord.newBuilder()
                  .setWorkflow(key.workflow())
                  .setBuildId(key.buildId())
                  .setProtocolVersion(key.protocolVersion())
                  .build());
    }

    /** Runs {@code send} once the build is active in the log, unless the leadership ends first. */
    void runWhenActive(Runnable send) {
      if (isApplied(activationCount)) {
        send.run();
      } else {
        deferredSends.add(new DeferredSend(activationCount, send));
      }
    }

    /** Learns from a command that a worker of this build has submitted. */
    void onCommand(Command command) {
      if (command.hasFailTask()
          && (command.getFailTask().getStepStarted() || record.getProtocolVersion() < 2)) {
        onTaskLost();
      }
      for (int index = 0; index < command.getCommit().getEntriesCount(); index++) {
        MarkerEntry marker = command.getCommit().getEntries(index).getMarker();
        if (marker.getKind() == MarkerKind.MARKER_KIND_VERSION
            && record.getActive()
            && !record.getChangeIdsList().contains(marker.getName())
            && record.getSerializedSize() < MAX_RECORD_BYTES) {
          propose(record.toBuilder().addChangeIds(marker.getName()));
        }
      }
    }

    /** Reports a task that ended without a commit of all that its handler did. */
    void onTaskLost() {
      long indexTime = engine.getLogTime() + engine.getTotalRewindMillis();
      if (record.getTaskLostAt() < indexTime) {
        record = record.toBuilder().setTaskLostAt(indexTime).build();
        ledger.update(record);
      }
    }

    /** Waits for a whole period without a worker, by which time all its tasks have ended. */
    private boolean deactivateIfDetached() {
      boolean isDetached = !isAttached.test(record.getWorkflow(), record.getBuildId());
      boolean deactivates = isDetached && wasDetached;
      wasDetached = isDetached;
      if (deactivates && record.getActive()) {
        propose(record.toBuilder().setActive(false));
      }
      return deactivates;
    }

    private void propose(BuildRecord.Builder changed) {
      record = changed.build();
      ledger.update(record);
      proposedUpdateCount++;
      leadership.proposeBuild(record);
    }
  }
}
