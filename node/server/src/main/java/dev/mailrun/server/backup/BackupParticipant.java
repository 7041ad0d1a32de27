package dev.mailrun.server.backup;

import dev.mailrun.protocol.SlotRange;
import dev.mailrun.server.backup.format.PartitionCut;
import dev.mailrun.server.backup.format.Step;
import dev.mailrun.server.backup.format.StepReply;
import dev.mailrun.server.backup.format.StepRequest;
import dev.mailrun.server.partition.BackupSession;
import dev.mailrun.server.partition.Partitions;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Executes a coordinator's steps on this node, for one backup at a time. */
final class BackupParticipant {
  private static final String INTERRUPTED = "A leader has changed, or the node has restarted";

  private final BackupEnvironment environment;
  private final Partitions partitions;
  private final Function<String, BackupSession> sessionFactory;
  private @Nullable BackupSession session;
  private @Nullable NodeExport export;
  private long earlierBytes;

  BackupParticipant(
      BackupEnvironment environment,
      Partitions partitions,
      Function<String, BackupSession> sessionFactory) {
    this.environment = environment;
    this.partitions = partitions;
    this.sessionFactory = sessionFactory;
  }

  long getExportedBytes() {
    return earlierBytes + (export == null ? 0 : export.getReadBytes());
  }

  /** Ends an export that has kept overwritten data on the disk for a whole interval. */
  void releaseDiskSpace() {
    if (export != null && export.getElapsedNanos() > environment.settings().interval().toNanos()) {
      export.abort("The node's disk is nearly full");
    }
  }

  void executeStep(
      String clusterId, String backupId, StepRequest request, Consumer<StepReply> onReply) {
    Step step = request.getStep();
    Consumer<String> refuse =
        failure -> onReply.accept(StepReply.newBuilder().setStep(step).setFailure(failure).build());
    if (step == Step.STEP_PROBE || step == Step.STEP_OPEN) {
      abortBackup();
      // A node that leads nothing is not asked to open a session, and must not fail the probe.
      if (export != null && export.isBusy() && !partitions.listLedSlots().isEmpty()) {
        refuse.accept("The uploads of an earlier attempt have not ended");
      } else if (step == Step.STEP_PROBE) {
        onReply.accept(createReply(step, partitions.listLedSlots()).build());
      } else {
        earlierBytes = getExportedBytes();
        export = null;
        session = sessionFactory.apply(backupId);
        onReply.accept(describeSession(step, session));
      }
      return;
    }
    BackupSession current = session;
    if (current == null || !current.getBackupId().equals(backupId)) {
      refuse.accept(INTERRUPTED);
      return;
    }
    Consumer<Boolean> onDone =
        succeeded -> {
          if (succeeded) {
            onReply.accept(describeSession(step, current));
          } else {
            refuse.accept(INTERRUPTED);
          }
        };
    switch (step) {
      case STEP_SNAPSHOT -> current.takeSnapshot(onDone);
      case STEP_CONFIRM -> current.confirmSnapshot(onDone);
      case STEP_EXPORT, STEP_POLL -> {
        if (export == null && step == Step.STEP_EXPORT) {
          export =
              new NodeExport(
                  environment,
                  current,
                  clusterId,
                  request.getPreviousPartitionsList(),
                  partitions.getContext().store()::estimateSizeBytes,
                  onReply);
          export.start();
        }
        if (export == null) {
          refuse.accept("The request for the export was lost");
        } else {
          onReply.accept(export.getReply());
        }
      }
      default -> abortBackup();
    }
  }

  private void abortBackup() {
    if (export != null) {
      export.abort("Another attempt has begun");
    }
    if (session != null) {
      session.close();
    }
  }

  private static StepReply describeSession(Step step, BackupSession session) {
    return createReply(step, session.getSlotRanges())
        .setTime(session.getTime())
        .addAllBuilds(session.getLastBuilds())
        .build();
  }

  private static StepReply.Builder createReply(Step step, List<SlotRange> slotRanges) {
    StepReply.Builder reply = StepReply.newBuilder().setStep(step);
    for (SlotRange slots : slotRanges) {
      reply.addPartitions(
          PartitionCut.newBuilder().setFirstSlot(slots.firstSlot()).setEndSlot(slots.endSlot()));
    }
    return reply;
  }
}
