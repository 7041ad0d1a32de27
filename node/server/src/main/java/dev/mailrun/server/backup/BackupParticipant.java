package dev.mailrun.server.backup;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.engine.build.LastBuilds;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.server.backup.format.ExportPlan;
import dev.mailrun.server.backup.format.Step;
import dev.mailrun.server.backup.format.StepReply;
import dev.mailrun.server.backup.format.StepRequest;
import dev.mailrun.server.partition.BackupSession;
import dev.mailrun.server.partition.Partitions;
import dev.mailrun.server.partition.SessionLeaderships;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Executes the steps of coordinators on this node, for one backup at a time. An export needs
 * neither a leadership nor its coordinator, and its result is kept until the next cut.
 */
final class BackupParticipant {
  private static final String INTERRUPTED = "The node has restarted, or its session has ended";

  /** A cut whose coordinator is silent for this long yields to another attempt. */
  private static final long CUT_SILENCE_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** This node's part in one attempt. */
  private static final class Attempt {
    final BackupSession session;
    final SessionLeaderships leaderships;
    final long token;
    final Map<Integer, String> refusedIdsByCoordinatorId = new HashMap<>();
    @Nullable List<SlotRange> slotRanges;
    boolean hasSnapshot;
    long lastRequestNanos;
    @Nullable NodeExport export;

    Attempt(BackupSession session, SessionLeaderships leaderships, long token) {
      this.session = session;
      this.leaderships = leaderships;
      this.token = token;
    }
  }

  private final BackupEnvironment environment;
  private final Partitions partitions;
  private final Function<String, BackupSession> sessionFactory;
  private final RandomGenerator random;
  private @Nullable Attempt attempt;

  /** The last export that has used threads. The next one waits for those, which may hang. */
  private @Nullable NodeExport startedExport;

  private long earlierBytes;

  BackupParticipant(
      BackupEnvironment environment,
      Partitions partitions,
      Function<String, BackupSession> sessionFactory,
      RandomGenerator random) {
    this.environment = environment;
    this.partitions = partitions;
    this.sessionFactory = sessionFactory;
    this.random = random;
  }

  long getExportedBytes() {
    return earlierBytes + (startedExport == null ? 0 : startedExport.getReadBytes());
  }

  /** Ends an export that has kept overwritten data on the disk for a whole interval. */
  void releaseDiskSpace() {
    if (startedExport != null
        && startedExport.getElapsedNanos() > environment.settings().interval().toNanos()) {
      startedExport.abort("The node's disk is nearly full");
    }
  }

  void executeStep(
      int coordinatorId,
      String clusterId,
      String backupId,
      StepRequest request,
      Consumer<StepReply> onReply) {
    Step step = request.getStep();
    if (step == Step.STEP_PROBE || (step == Step.STEP_OPEN && findAttempt(backupId) == null)) {
      StepReply.Builder reply =
          findConflict(coordinatorId, step, backupId, request.getPlan().getParentName());
      if (reply == null && step == Step.STEP_PROBE) {
        reply =
            StepReply.newBuilder()
                .addAllTerms(new SessionLeaderships(partitions).listPresentTerms());
      }
      if (reply != null) {
        onReply.accept(reply.setStep(step).build());
        return;
      }
      abortAttempt();
      attempt =
          new Attempt(
              sessionFactory.apply(backupId),
              new SessionLeaderships(partitions),
              random.nextLong());
    }
    Attempt current = findAttempt(backupId);
    if (current == null) {
      onReply.accept(createRefusal(step));
      return;
    }
    switch (step) {
      case STEP_CLOSE -> abortAttempt();
      case STEP_EXPORT, STEP_POLL ->
          onReply.accept(pollExport(current, clusterId, request, onReply));
      default -> {
        current.lastRequestNanos = environment.loop().getNanoTime();
        executeCutStep(current, request, onReply);
      }
    }
  }

  private @Nullable Attempt findAttempt(String backupId) {
    return attempt != null && attempt.session.getBackupId().equals(backupId) ? attempt : null;
  }

  /** Returns the answer to a new attempt that would discard the work of another, or null. */
  private StepReply.@Nullable Builder findConflict(
      int coordinatorId, Step step, String backupId, String parentName) {
    if (attempt != null && isCutRunning(attempt)) {
      // Two attempts that have each opened some nodes must not wait for each other.
      return step == Step.STEP_PROBE
          ? StepReply.newBuilder().setInProgress(true)
          : StepReply.newBuilder().setFailure("It takes part in the cut of another coordinator");
    }
    NodeExport export = attempt == null ? null : attempt.export;
    if (attempt == null || export == null || export.getReply().getHasExportFailed()) {
      return null;
    }
    ExportPlan plan = export.getPlan();
    long lead = BackupName.parseSequence(plan.getExportId()) - BackupName.parseSequence(backupId);
    if (lead == 0 && plan.getParentName().equals(parentName)) {
      return StepReply.newBuilder().setPlan(plan);
    }
    if (lead >= 0 && export.getReply().getInProgress()) {
      return StepReply.newBuilder().setFailure("It is exporting the backup of another coordinator");
    }
    return lead > 0 && recordFirstAttempt(attempt, coordinatorId, backupId)
        ? StepReply.newBuilder().setFailure("It has exported a later backup of another coordinator")
        : null;
  }

  /**
   * Returns whether {@code backupId} is the coordinator's first attempt that precedes the export of
   * {@code current}. Its listing of manifests may be stale. The next attempt lists them again, so
   * if that precedes the export too, the location has lost manifests and the attempt must proceed.
   */
  private static boolean recordFirstAttempt(Attempt current, int coordinatorId, String backupId) {
    return current
        .refusedIdsByCoordinatorId
        .computeIfAbsent(coordinatorId, _ -> backupId)
        .equals(backupId);
  }

  private boolean isCutRunning(Attempt current) {
    return current.export == null
        && !current.session.isClosed()
        && environment.loop().getNanoTime() - current.lastRequestNanos < CUT_SILENCE_TIMEOUT_NANOS;
  }

  private void executeCutStep(Attempt current, StepRequest request, Consumer<StepReply> onReply) {
    Step step = request.getStep();
    if (current.session.isClosed()) {
      onReply.accept(createRefusal(step));
      return;
    }
    StepReply.Builder reply = StepReply.newBuilder().setStep(step).setSessionToken(current.token);
    SessionLeaderships leaderships = current.leaderships;
    Runnable answerAgain = () -> executeCutStep(current, request, onReply);
    switch (step) {
      case STEP_CHECKPOINT -> reply.addAllTerms(leaderships.pollCheckpoints(answerAgain));
      case STEP_SNAPSHOT -> {
        if (current.slotRanges == null) {
          current.slotRanges = request.getTermsList().stream().map(LeaderTerms::getSlots).toList();
          current.session.takeSnapshotOf(
              current.slotRanges,
              isTaken -> {
                current.hasSnapshot = isTaken;
                answerAgain.run();
              });
        }
        reply.setInProgress(!current.hasSnapshot);
      }
      case STEP_CONFIRM -> {
        current.session.endBlocking();
        reply
            .addAllTerms(leaderships.pollConfirmations(answerAgain))
            .addAllBuilds(
                LastBuilds.selectLast(
                    Stream.concat(
                        leaderships.getBuilds().stream(),
                        current.session.getAttachedBuilds().stream())));
      }
      default -> reply.addAllTerms(leaderships.listPresentTerms());
    }
    onReply.accept(reply.setTime(leaderships.getTime()).build());
  }

  private StepReply pollExport(
      Attempt current, String clusterId, StepRequest request, Consumer<StepReply> onProgress) {
    if (current.export == null && request.hasPlan() && current.slotRanges != null) {
      current.export =
          new NodeExport(
              environment,
              current.session,
              clusterId,
              new ChunkSource.Request(
                  request.getPlan(),
                  current.slotRanges,
                  request.getPreviousPartitionsList(),
                  environment.settings().limits()),
              partitions.getContext().store()::estimateSizeBytes,
              onProgress);
    }
    NodeExport export = current.export;
    if (export == null) {
      // Another coordinator's poll can overtake the request for the export.
      return isCutRunning(current)
          ? StepReply.newBuilder().setStep(Step.STEP_EXPORT).setInProgress(true).build()
          : createRefusal(Step.STEP_EXPORT);
    }
    if (!export.equals(startedExport) && (startedExport == null || !startedExport.isBusy())) {
      earlierBytes = getExportedBytes();
      startedExport = export;
      export.start();
    }
    return export.getReply();
  }

  private void abortAttempt() {
    if (attempt != null) {
      if (attempt.export != null) {
        attempt.export.abort("Another attempt has begun");
      }
      attempt.session.close();
    }
  }

  private static StepReply createRefusal(Step step) {
    return StepReply.newBuilder().setStep(step).setFailure(INTERRUPTED).build();
  }
}
