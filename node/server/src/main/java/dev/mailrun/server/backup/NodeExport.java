package dev.mailrun.server.backup;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.protocol.SlotRange;
import dev.mailrun.server.backup.PartitionExport.Chunk;
import dev.mailrun.server.backup.format.ExportPlan;
import dev.mailrun.server.backup.format.PartitionCut;
import dev.mailrun.server.backup.format.Step;
import dev.mailrun.server.backup.format.StepReply;
import dev.mailrun.server.partition.BackupSession;
import dev.mailrun.storage.StateStore;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Writes the snapshot of a confirmed session to the repository, with one reader and several
 * uploads. The session releases the snapshot after the last read, or if no read has begun for a
 * minute. It is confined to the loop.
 */
final class NodeExport {
  /** A call on a network file system can hang, and the coordinator would wait for it for ever. */
  private static final long STALL_TIMEOUT_NANOS = SECONDS.toNanos(60);

  private static final String STALLED = "The export has made no progress for a minute";

  /** A chunk, the end of the chunks, or why the snapshot cannot be exported. */
  private record Read(@Nullable Chunk chunk, @Nullable IOException failure) {}

  private final BackupEnvironment environment;
  private final BackupSession session;
  private final String clusterId;
  private final Consumer<StepReply> onProgress;
  private final ChunkSource.Request request;
  private final ToLongFunction<SlotRange> sizes;
  private final UploadWindow uploads = new UploadWindow();
  private final long startNanos;
  private @Nullable ChunkSource source;
  private StepReply reply =
      StepReply.newBuilder().setStep(Step.STEP_EXPORT).setInProgress(true).build();
  private long nextReadNanos;
  private long baseEndNanos;
  private boolean isReading;
  private boolean hasReadAll;
  private long readBytes;

  NodeExport(
      BackupEnvironment environment,
      BackupSession session,
      String clusterId,
      ChunkSource.Request request,
      ToLongFunction<SlotRange> sizes,
      Consumer<StepReply> onProgress) {
    this.environment = environment;
    this.session = session;
    this.clusterId = clusterId;
    this.sizes = sizes;
    this.onProgress = onProgress;
    this.request = request;
    startNanos = environment.loop().getNanoTime();
    nextReadNanos = startNanos;
  }

  void start() {
    isReading = true;
    environment.execute(
        () -> {
          environment.repository().checkMarker(clusterId, session.getBackupId());
          return true;
        },
        _ -> endRead(),
        failure -> {
          fail(failure);
          endRead();
        });
  }

  ExportPlan getPlan() {
    return request.plan();
  }

  StepReply getReply() {
    if (environment.loop().getNanoTime() - nextReadNanos > STALL_TIMEOUT_NANOS) {
      abort(STALLED);
    }
    return reply;
  }

  /** Returns whether a thread still works for this export, which may have failed. */
  boolean isBusy() {
    return isReading || !uploads.isEmpty();
  }

  long getElapsedNanos() {
    return environment.loop().getNanoTime() - startNanos;
  }

  long getReadBytes() {
    return readBytes;
  }

  void abort(String failure) {
    end(StepReply.newBuilder().setFailure(failure).setHasExportFailed(true));
  }

  private void fail(IOException failure) {
    abort(BackupEnvironment.describeFailure(failure));
  }

  private void end(StepReply.Builder result) {
    if (reply.getInProgress()) {
      reply = result.setStep(Step.STEP_EXPORT).build();
      session.close();
      onProgress.accept(reply);
    }
  }

  private void endRead() {
    isReading = false;
    proceed();
  }

  private void proceed() {
    if (!reply.getInProgress() || isReading || uploads.isFull()) {
      return;
    }
    if (hasReadAll) {
      if (uploads.isEmpty() && source != null) {
        end(StepReply.newBuilder().addAllPartitions(source.listCuts()));
      }
      return;
    }
    List<PartitionCut> incrementCuts = source == null ? null : source.findIncrementCuts();
    if (incrementCuts != null && reply.getPartitionsCount() == 0) {
      if (!uploads.isEmpty()) {
        return;
      }
      reply = reply.toBuilder().addAllPartitions(incrementCuts).build();
      onProgress.accept(reply);
    }
    isReading = true;
    long delayNanos = nextReadNanos - environment.loop().getNanoTime();
    if (delayNanos > 0) {
      environment.loop().schedule(delayNanos, this::endRead);
      return;
    }
    nextReadNanos = environment.loop().getNanoTime();
    if (incrementCuts == null) {
      baseEndNanos = nextReadNanos + environment.settings().getBasePeriod().toNanos();
    }
    boolean mayBeginBase = nextReadNanos - baseEndNanos < 0;
    session.readSnapshot(
        environment.executor(), snapshot -> readChunk(snapshot, mayBeginBase), this::onRead);
  }

  private Read readChunk(StateStore.Snapshot snapshot, boolean mayBeginBase) {
    try {
      if (source == null) {
        source = new ChunkSource(snapshot, sizes, request);
      }
      return new Read(source.readChunk(mayBeginBase), null);
    } catch (IOException e) {
      return new Read(null, e);
    }
  }

  private void onRead(@Nullable Read read) {
    if (read == null) {
      abort(requireNonNullElse(session.findReadFailure(), STALLED));
    } else if (read.failure() != null) {
      fail(read.failure());
    } else if (read.chunk() == null) {
      hasReadAll = true;
      session.close();
    } else if (!read.chunk().rows().getMutations().isEmpty()) {
      uploadChunk(read.chunk());
    }
    endRead();
  }

  private void uploadChunk(Chunk chunk) {
    long sizeBytes = chunk.rows().getSizeBytes();
    readBytes += sizeBytes;
    nextReadNanos += sizeBytes * SECONDS.toNanos(1) / environment.settings().bytesPerSecond();
    long uploadNanos = environment.loop().getNanoTime();
    uploads.beginUpload();
    String name =
        BackupRepository.getChunkName(
            clusterId, session.getBackupId(), chunk.partitionSlot(), chunk.index());
    environment.execute(
        () -> {
          environment.repository().writeChunk(name, chunk.rows());
          return true;
        },
        _ -> {
          uploads.endUpload(environment.loop().getNanoTime() - uploadNanos);
          proceed();
        },
        failure -> {
          uploads.endUpload(environment.loop().getNanoTime() - uploadNanos);
          fail(failure);
        });
  }
}
