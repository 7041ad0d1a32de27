package dev.mailrun.server.partition;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.build.LastBuilds;
import dev.mailrun.engine.restore.BackupExporter;
import dev.mailrun.engine.restore.RunRowReader;
import dev.mailrun.protocol.BackupChunk;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.SourceBuild;
import dev.mailrun.storage.StateStore;
import dev.mailrun.storage.disk.CorruptionException;
import dev.mailrun.storage.disk.FailedReadException;
import dev.mailrun.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's part in a backup: the partitions that it led when the session was opened.
 *
 * <p>The coordinator completes each step on all nodes before it starts the next one on any: open
 * (which blocks deliveries), {@link #takeSnapshot}, {@link #confirmSnapshot} (which unblocks them)
 * and {@link #readChunk}. A delivery between runs is thus applied either before its receiver's
 * snapshot, having been committed by its sender before any snapshot, or after all snapshots. That
 * needs the same leaders throughout, so a change of leadership before the confirmation fails the
 * session. A failed or silent session closes itself.
 *
 * <p>A continuous backup follows the changes of leadership with {@link SessionLeaderships}. It
 * calls {@link #takeSnapshotOf} and {@link #endBlocking}, which check none.
 */
public final class BackupSession {
  private static final Logger LOG = LoggerFactory.getLogger(BackupSession.class);

  /** Bounds how long a coordinator that died can block deliveries. */
  private static final long BLOCKING_TIMEOUT_NANOS = SECONDS.toNanos(10);

  /** Bounds how long a coordinator that died can keep overwritten data on the disk. */
  private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(60);

  private enum State {
    BLOCKING,
    SNAPSHOT_TAKEN,
    CONFIRMED,
    BUSY,
    CLOSED
  }

  /** The unread rows of one partition. */
  private record Export(RunRowReader rows, BackupExporter exporter) {}

  private final String backupId;
  private final PartitionContext context;
  private final DeliveryGate gate;
  private final List<Leadership> leaderships;
  private final List<SlotRange> slotRanges;
  private final List<SourceBuild> attachedBuilds;
  private final Consumer<CorruptionException> onDamage;
  private boolean isBlocking = true;
  private State state = State.BLOCKING;
  private EventLoop.ScheduledTask timeout;
  private StateStore.@Nullable Snapshot snapshot;
  private final ArrayDeque<Export> exports = new ArrayDeque<>();
  private long nextChunkIndex;
  private @Nullable String failure;
  private List<SourceBuild> lastBuilds = List.of();

  /**
   * Opens a session.
   *
   * @param attachedBuilds those of the node's workers. A partition may not have logged them yet
   * @param onDamage gets the damage that a read finds in the store, on the loop
   */
  public BackupSession(
      String backupId,
      Partitions partitions,
      List<SourceBuild> attachedBuilds,
      Consumer<CorruptionException> onDamage) {
    this.onDamage = onDamage;
    this.attachedBuilds = attachedBuilds;
    this.backupId = backupId;
    context = partitions.getContext();
    gate = partitions.getDeliveryGate();
    leaderships = List.copyOf(partitions.getLeaderships());
    slotRanges = partitions.listLedSlots();
    gate.addBlock();
    timeout = context.loop().schedule(BLOCKING_TIMEOUT_NANOS, this::close);
  }

  public String getBackupId() {
    return backupId;
  }

  public List<SlotRange> getSlotRanges() {
    return slotRanges;
  }

  /** Returns the last builds of the session's partitions, once the snapshot is taken. */
  public List<SourceBuild> getLastBuilds() {
    return lastBuilds;
  }

  /** Returns {@code ClusterSettings.random_secret}, or no bytes if no partition has it. */
  public ByteString getRandomSecret() {
    return leaderships.stream()
        .map(leadership -> leadership.getEngine().getPolicy())
        .max(Comparator.comparingLong(PartitionPolicy::getSettingsRevision))
        .map(PartitionPolicy::getRandomSecret)
        .orElse(ByteString.EMPTY);
  }

  public boolean isClosed() {
    return state == State.CLOSED;
  }

  /**
   * Returns a lower bound of true time that the log times of the session's partitions do not
   * exceed.
   */
  public long getTime() {
    return leaderships.stream().mapToLong(Leadership::getClusterTime).max().orElse(0);
  }

  /** Opens a view of the store that holds everything acknowledged before this call. */
  public void takeSnapshot(Consumer<Boolean> callback) {
    if (!beginStep(State.BLOCKING)) {
      callback.accept(false);
      return;
    }
    Runnable checkpoint =
        () ->
            checkLeaderships(
                (leadership, onDone) -> leadership.getReader().awaitCheckpoint(onDone),
                stored -> {
                  if (stored) {
                    openSnapshot(this::adoptSnapshot, callback);
                  } else {
                    callback.accept(false);
                  }
                });
    // The gate drains in the middle of applying an entry.
    gate.afterDrain(() -> context.loop().execute(checkpoint));
  }

  /** Opens a view of {@code ranges} in the store as it is. */
  public void takeSnapshotOf(List<SlotRange> ranges, Consumer<Boolean> callback) {
    if (beginStep(State.BLOCKING)) {
      openSnapshot(opened -> opened.restrictTo(ranges), callback);
    } else {
      callback.accept(false);
    }
  }

  private void openSnapshot(Consumer<StateStore.Snapshot> prepare, Consumer<Boolean> callback) {
    context
        .scanExecutor()
        .execute(
            () -> {
              StateStore.Snapshot opened = context.store().openSnapshot();
              context
                  .loop()
                  .execute(
                      () -> {
                        snapshot = opened;
                        prepare.accept(opened);
                        callback.accept(endStep(State.SNAPSHOT_TAKEN));
                      });
            });
  }

  private void adoptSnapshot(StateStore.Snapshot opened) {
    opened.restrictTo(slotRanges);
    for (int index = 0; index < leaderships.size(); index++) {
      exports.add(
          new Export(
              new RunRowReader(opened, List.of(slotRanges.get(index))),
              leaderships.get(index).getEngine().createBackupExporter()));
    }
    Stream<SourceBuild> loggedBuilds =
        leaderships.stream()
            .flatMap(leader -> LastBuilds.streamCandidates(leader.getEngine().getBuilds()));
    lastBuilds = LastBuilds.selectLast(Stream.concat(loggedBuilds, attachedBuilds.stream()));
  }

  /** Confirms that no other node has led the partitions until now, and unblocks deliveries. */
  public void confirmSnapshot(Consumer<Boolean> callback) {
    if (!beginStep(State.SNAPSHOT_TAKEN)) {
      callback.accept(false);
      return;
    }
    checkLeaderships(
        (leadership, onDone) -> leadership.getReader().confirmLeadership(onDone),
        _ -> {
          if (endStep(State.CONFIRMED)) {
            endBlocking();
          }
          callback.accept(!isClosed());
        });
  }

  /** Unblocks the deliveries of a session that is not closed, and lets its snapshot be read. */
  public void endBlocking() {
    if (state == State.SNAPSHOT_TAKEN) {
      state = State.CONFIRMED;
    }
    unblockDeliveries();
    restartIdleTimeout();
  }

  public List<SourceBuild> getAttachedBuilds() {
    return attachedBuilds;
  }

  /**
   * Reads the chunks in order from index 0. The callback receives a serialized chunk, which is
   * empty after the last row, or null if the session has failed.
   */
  public void readChunk(long index, Consumer<byte @Nullable []> callback) {
    if (index != nextChunkIndex || state != State.CONFIRMED) {
      callback.accept(null);
      return;
    }
    nextChunkIndex++;
    readSnapshot(context.scanExecutor(), _ -> exportChunk().toByteArray(), callback);
  }

  /**
   * Runs {@code read} on {@code executor}, and keeps the confirmed session open for another minute.
   * The callback receives null if the session has failed. Calls must not overlap.
   */
  public <T> void readSnapshot(
      Executor executor, Function<StateStore.Snapshot, T> read, Consumer<@Nullable T> callback) {
    if (!beginStep(State.CONFIRMED)) {
      callback.accept(null);
      return;
    }
    restartIdleTimeout();
    StateStore.Snapshot opened = requireNonNull(snapshot);
    executor.execute(
        () -> {
          try {
            T result = read.apply(opened);
            context.loop().execute(() -> callback.accept(endStep(State.CONFIRMED) ? result : null));
          } catch (RuntimeException | StackOverflowError e) {
            context.loop().execute(() -> failRead(e, callback));
          }
        });
  }

  private <T> void failRead(Throwable cause, Consumer<@Nullable T> callback) {
    LOG.warn("Backup {} cannot read the store", backupId, cause);
    failure = cause.toString();
    close();
    releaseSnapshot();
    if (cause instanceof CorruptionException damage) {
      onDamage.accept(damage);
    } else if (cause instanceof FailedReadException readFailure) {
      onDamage.accept(readFailure.toDamage());
    }
    callback.accept(null);
  }

  /** Returns why a read of the snapshot has failed, or null if none has. */
  public @Nullable String findReadFailure() {
    return failure;
  }

  private BackupChunk exportChunk() {
    for (; !exports.isEmpty(); exports.removeFirst()) {
      BackupChunk chunk = exports.getFirst().rows().readChunk();
      if (chunk.getRowsCount() > 0) {
        return exports.getFirst().exporter().exportChunk(chunk);
      }
    }
    return BackupChunk.getDefaultInstance();
  }

  public void close() {
    if (!isClosed()) {
      boolean busy = state == State.BUSY;
      state = State.CLOSED;
      timeout.cancel();
      unblockDeliveries();
      if (!busy) {
        releaseSnapshot();
      }
    }
  }

  private void unblockDeliveries() {
    if (isBlocking) {
      isBlocking = false;
      gate.removeBlock();
    }
  }

  private boolean beginStep(State expected) {
    if (state != expected) {
      return false;
    }
    state = State.BUSY;
    return true;
  }

  private boolean endStep(State next) {
    if (isClosed()) {
      releaseSnapshot();
      return false;
    }
    state = next;
    return true;
  }

  private void releaseSnapshot() {
    if (snapshot != null) {
      context.scanExecutor().execute(snapshot::close);
      snapshot = null;
    }
  }

  private void restartIdleTimeout() {
    timeout.cancel();
    timeout = context.loop().schedule(IDLE_TIMEOUT_NANOS, this::close);
  }

  /** Runs {@code check} for all leaderships at once. A failure closes the session. */
  private void checkLeaderships(
      BiConsumer<Leadership, Consumer<Boolean>> check, Consumer<Boolean> callback) {
    int[] pendingCount = {leaderships.size() + 1};
    Consumer<Boolean> onResult =
        passed -> {
          if (!passed) {
            close();
          }
          if (--pendingCount[0] == 0) {
            callback.accept(!isClosed());
          }
        };
    leaderships.forEach(leadership -> check.accept(leadership, onResult));
    onResult.accept(true);
  }
}
