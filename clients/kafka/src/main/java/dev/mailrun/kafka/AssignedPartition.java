package dev.mailrun.kafka;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.kafka.TopicInspector.Sample;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The state of a Kafka partition while this instance owns it. The polling thread owns it. */
final class AssignedPartition {
  private static final Logger LOG = LoggerFactory.getLogger(AssignedPartition.class);

  /** Why a partition is paused until it has a new position. */
  sealed interface Suspension {}

  record Assigned() implements Suspension {}

  /** {@code divergentOffset} is where a truncated log begins to differ, or -1 if unknown. */
  record OutOfRange(long offset, long divergentOffset) implements Suspension {}

  /** {@code resetMessage} is null unless records may have been lost or are read again. */
  record StartPosition(OffsetAndMetadata position, @Nullable String resetMessage) {}

  record Commit(OffsetAndMetadata offset, Backlog.Checkpoint checkpoint) {}

  /** Why the position stands still before a record that could be read. */
  enum Stall {
    NONE,
    PAUSED,
    NOT_FETCHED
  }

  /** It exceeds the time in which Kafka replaces a failed leader. */
  private static final long STALL_TIMEOUT_NANOS = SECONDS.toNanos(15);

  /** The room that refusals leave in a commit for a reset notice, which is truncated to fit. */
  private static final int MIN_NOTICE_LENGTH = 64;

  final TopicPartition id;
  final Backlog backlog = new Backlog();
  final LagEstimator lag = new LagEstimator(backlog);
  final Runnable removeGauges;

  @Nullable Suspension suspension;
  @Nullable CompletableFuture<Sample> pendingSample;
  boolean isFull;
  long nextEvictionNanos = System.nanoTime();

  /** The Kafka cluster and topic that the position belongs to. */
  String topicIdentity = "";

  /** The metadata of the group's commit at the start of this assignment. */
  CommitMetadata inherited = CommitMetadata.parse(null);

  private final String leaseId = UUID.randomUUID().toString();
  private @Nullable OffsetAndMetadata lastCommit;

  // The read offset at the last progress, and the two clocks at that time.
  private long progressOffset = -1;
  private long progressNanos = System.nanoTime();
  private long progressIdleNanos;

  AssignedPartition(TopicPartition id, ConnectorMetrics metrics) {
    this.id = id;
    removeGauges = metrics.addPartitionGauges(id, backlog, lag);
  }

  /** Adopts what the former owner has committed. */
  void inheritCommit(Sample sample) {
    topicIdentity = sample.identity();
    inherited = CommitMetadata.parse(sample.committed());
    // The offsets of a deleted or mirrored topic are those of other records.
    if (inherited.topicIdentity().equals(topicIdentity)) {
      backlog.inheritRefusedOffsets(inherited.refusedOffsets());
    }
    if (sample.committed() == null) {
      LOG.info("{}: the group has no offset, so all records in the topic are forwarded", id);
    }
  }

  /** Returns whether a send or a dead letter cannot begin before the next commit. */
  boolean needsCommit(long nowNanos) {
    return !backlog.lease.isValid(nowNanos) || backlog.hasUncommittedRefusal();
  }

  /**
   * Returns null if there is nothing to commit.
   *
   * @param isRevoked whether no further record is read, so that an empty backlog ends the lease
   */
  @Nullable Commit findNewCommit(String clusterIdentity, boolean isRevoked, int maxMetadataLength) {
    long nowNanos = System.nanoTime();
    boolean isReleased =
        isRevoked && backlog.getRecordCount() == 0 && backlog.lease.isExclusive(nowNanos);
    String holder = isReleased ? "" : leaseId;
    int freeLength =
        maxMetadataLength
            - new CommitMetadata(topicIdentity, clusterIdentity, leaseId, "", "").format().length();
    Backlog.Checkpoint checkpoint = backlog.createCheckpoint(freeLength - MIN_NOTICE_LENGTH);
    if (checkpoint == null) {
      return null;
    }
    String notice = checkpoint.resetNotice();
    int noticeLength =
        Math.clamp(freeLength - checkpoint.refusedOffsets().length(), 0, notice.length());
    var metadata =
        new CommitMetadata(
            topicIdentity,
            clusterIdentity,
            holder,
            checkpoint.refusedOffsets(),
            notice.substring(0, noticeLength));
    OffsetAndMetadata position = checkpoint.position();
    var offset =
        new OffsetAndMetadata(position.offset(), position.leaderEpoch(), metadata.format());
    return offset.equals(lastCommit)
            && backlog.lease.isValid(nowNanos)
            && checkpoint.refusals().isEmpty()
        ? null
        : new Commit(offset, checkpoint);
  }

  /** Notes that the group has accepted {@code commit}, which began at {@code startNanos}. */
  void handleCommit(Commit commit, long startNanos) {
    lastCommit = commit.offset();
    backlog.lease.recordCommit(startNanos, System.nanoTime(), !inherited.leaseId().isEmpty());
    backlog.handleCommit(commit.checkpoint());
  }

  /** Unlike a commit, a sample also succeeds during a rebalance, which can last for minutes. */
  void renewLease(Sample sample) {
    if (CommitMetadata.parse(sample.committed()).leaseId().equals(leaseId)) {
      backlog.lease.renew(sample.timeNanos());
    }
  }

  /**
   * {@code idleNanos} is the total duration of the consumer's empty polls. During a backlog, a
   * partition can wait for its turn for any time.
   */
  Stall detectStall(Sample sample, long idleNanos) {
    long readOffset = suspension == null ? backlog.getReadPosition().offset() : -1;
    boolean hasProgress = readOffset != progressOffset || readOffset >= sample.stableOffset();
    boolean isPaused = isFull || suspension != null;
    if (hasProgress) {
      progressOffset = readOffset;
      progressNanos = sample.timeNanos();
    }
    if (hasProgress || isPaused) {
      progressIdleNanos = idleNanos;
    }
    if (isPaused) {
      return sample.timeNanos() - progressNanos > STALL_TIMEOUT_NANOS ? Stall.PAUSED : Stall.NONE;
    }
    return idleNanos - progressIdleNanos > STALL_TIMEOUT_NANOS ? Stall.NOT_FETCHED : Stall.NONE;
  }

  /**
   * Chooses where to read. No choice skips a record that the partition has, and reference IDs make
   * it harmless to read one again.
   */
  static StartPosition chooseStart(
      Suspension suspension, @Nullable OffsetAndMetadata committed, Sample sample) {
    long startOffset = sample.startOffset();
    return switch (suspension) {
      case Assigned _ -> {
        if (committed == null) {
          // Kafka keeps no trace of expired offsets, so they look like those of a new group.
          yield startOffset == 0
              ? new StartPosition(new OffsetAndMetadata(0), null)
              : createReset(
                  startOffset,
                  ("The group is new, or its offset has expired. The offsets 0 to %d were deleted,"
                          + " and may not have been read")
                      .formatted(startOffset - 1));
        }
        // An operator's offset has no identity, and a mirrored one may have that of its source.
        String identity = sample.identity();
        String clusterPrefix = identity.substring(0, identity.lastIndexOf('/') + 1);
        String committedIdentity = CommitMetadata.parse(committed).topicIdentity();
        if (committedIdentity.startsWith(clusterPrefix) && !committedIdentity.equals(identity)) {
          yield createReset(startOffset, "The topic was deleted and created again");
        }
        yield new StartPosition(committed, null);
      }
      case OutOfRange(long offset, _) when offset < startOffset ->
          createReset(
              startOffset,
              "The offsets %d to %d were deleted before they were read"
                  .formatted(offset, startOffset - 1));
      case OutOfRange(long offset, long divergentOffset) ->
          createReset(
              Math.max(startOffset, divergentOffset),
              "The log was truncated below offset " + offset);
    };
  }

  private static StartPosition createReset(long offset, String cause) {
    return new StartPosition(
        new OffsetAndMetadata(offset), cause + ". Reading continues at offset " + offset);
  }
}
