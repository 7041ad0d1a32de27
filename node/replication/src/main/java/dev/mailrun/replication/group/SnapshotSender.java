package dev.mailrun.replication.group;

import static java.util.Objects.requireNonNull;

import dev.mailrun.raft.RaftNode;
import dev.mailrun.replication.log.GroupLog;
import dev.mailrun.replication.proto.SnapshotChunk;
import dev.mailrun.replication.proto.SnapshotReply;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Streams snapshots from views of the store. Each transfer has one chunk in flight, so the
 * receiver's disk paces it, and all transfers share one rate limit.
 */
public final class SnapshotSender {
  /** Either side abandons a transfer after this many ticks without a message. */
  public static final int TIMEOUT_TICKS = 50;

  private static final int RETRANSMIT_TICKS = 5;
  private static final int MAX_TRANSFERS = 3;

  /**
   * A chunk's round trip grows with the load on both nodes' cores and disks, and so does a pause.
   */
  private static final int PAUSE_ROUND_TRIPS = 2;

  /** A transfer is not throttled once its entries take one in this many bytes of their limit. */
  private static final int URGENCY_DIVISOR = 4;

  /** A follower of a group. */
  public record Target(Group group, int nodeId) {}

  private final HostContext context;
  private final List<Transfer> transfers = new ArrayList<>();
  private long nextSendNanos;

  public SnapshotSender(HostContext context) {
    this.context = context;
    this.nextSendNanos = context.getNanoTime();
  }

  /** Starts a transfer if there is capacity. The follower's next replies repeat the request. */
  public void start(Target target) {
    RaftNode leader = target.group().getLeader();
    if (leader == null
        || !leader.getMembership().contains(target.nodeId())
        || transfers.stream().anyMatch(transfer -> transfer.target.equals(target))) {
      return;
    }
    if (transfers.size() >= MAX_TRANSFERS || context.shuttingDown) {
      leader.onSnapshotTransferEnded(target.nodeId());
      return;
    }
    Transfer transfer = new Transfer(target);
    transfers.add(transfer);
    transfer.open();
  }

  public void onReply(SnapshotReply reply) {
    transfers.stream()
        .filter(transfer -> transfer.id == reply.getTransferId())
        .findFirst()
        .ifPresent(transfer -> transfer.onReply(reply));
  }

  public void tick() {
    List.copyOf(transfers).forEach(Transfer::tick);
  }

  public void abortAll() {
    List.copyOf(transfers).forEach(Transfer::end);
  }

  private final class Transfer {
    final Target target;
    final long id = context.environment.random().nextLong();

    /** Null while a task is using the reader, which then closes it if the transfer has ended. */
    private @Nullable SnapshotReader idleReader;

    private @Nullable SnapshotChunk unacknowledged;
    private long pinnedIndex = Long.MAX_VALUE;
    private long sentNanos;
    private long pauseNanos;
    private int silentTicks;
    private boolean ended;

    Transfer(Target target) {
      this.target = target;
    }

    void open() {
      context.tasks.call(
          getExecutor(),
          () -> new SnapshotReader(context.environment.store(), target.group().id),
          reader -> {
            if (!reader.record.hasState()) {
              end();
            }
            pinnedIndex = reader.record.getState().getIndex() + 1;
            SnapshotChunk.Builder offer =
                SnapshotChunk.newBuilder()
                    .setState(reader.record.getState())
                    .setEstimatedBytes(target.group().sizeBytes);
            onChunkRead(reader, offer);
          });
    }

    void onReply(SnapshotReply reply) {
      silentTicks = 0;
      if (reply.getEnded()) {
        end();
      } else if (unacknowledged != null
          && !unacknowledged.getLast()
          && reply.getNextSequence() == unacknowledged.getSequence() + 1) {
        unacknowledged = null;
        pauseNanos =
            PAUSE_ROUND_TRIPS
                * Math.min(
                    context.getNanoTime() - sentNanos, context.settings.tickInterval().toNanos());
        SnapshotReader reader = requireNonNull(idleReader);
        idleReader = null;
        context.tasks.call(
            getExecutor(),
            () -> reader.readChunk(context.settings.snapshots().chunkBytes()),
            chunk -> onChunkRead(reader, chunk.setSequence(reply.getNextSequence())));
      }
    }

    private void onChunkRead(SnapshotReader reader, SnapshotChunk.Builder chunk) {
      idleReader = reader;
      if (ended) {
        closeReader();
        return;
      }
      context
          .environment
          .loop()
          .schedule(
              isUrgent() ? 0 : reserveDelayNanos(chunk.getRows().getData().size()),
              () -> {
                unacknowledged = chunk.setTransferId(id).build();
                sentNanos = context.getNanoTime();
                silentTicks = 0;
                sendChunk();
              });
    }

    /** A transfer is in vain if it outlasts the entries that follow the snapshot. */
    private boolean isUrgent() {
      GroupLog log = target.group().log;
      return pinnedIndex > log.getBaseIndex()
          && context.wal.getEndPosition() - log.getPosition(pinnedIndex)
              > context.maxRefillBytes / URGENCY_DIVISOR;
    }

    private long reserveDelayNanos(int chunkBytes) {
      long nowNanos = context.getNanoTime();
      long delayNanos = Math.max(0, nextSendNanos - nowNanos);
      long chunkNanos =
          TimeUnit.SECONDS.toNanos(chunkBytes) / context.settings.snapshots().bytesPerSecond();
      nextSendNanos = nowNanos + delayNanos + chunkNanos;
      return Math.max(delayNanos, pauseNanos);
    }

    private void sendChunk() {
      if (!ended && unacknowledged != null) {
        context.peers.send(
            target.nodeId(),
            target.group().createMessage().setSnapshotChunk(unacknowledged).build());
        context.requestTurn();
      }
    }

    void tick() {
      target.group().refills.recordTransfer(target.nodeId(), pinnedIndex);
      if (target.group().getLeader() == null || ++silentTicks > TIMEOUT_TICKS) {
        end();
      } else if (silentTicks % RETRANSMIT_TICKS == 0
          && context.environment.messenger().isWritable(target.nodeId())) {
        sendChunk();
      }
    }

    void end() {
      ended = true;
      transfers.remove(this);
      closeReader();
      RaftNode leader = target.group().getLeader();
      if (leader != null) {
        leader.onSnapshotTransferEnded(target.nodeId());
      }
    }

    private void closeReader() {
      if (idleReader != null) {
        context.tasks.run(getExecutor(), idleReader::close, () -> {});
        idleReader = null;
      }
    }

    private Executor getExecutor() {
      return context.environment.executors().readers();
    }
  }
}
