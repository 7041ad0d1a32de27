package dev.mailrun.kafka;

import dev.mailrun.kafka.TopicInspector.Sample;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The state of a Kafka partition while this instance owns it. The polling thread owns it. */
final class AssignedPartition {
  /** Why a partition is paused until it has a new position. */
  sealed interface Suspension {}

  record Assigned() implements Suspension {}

  record TopicRecreated() implements Suspension {}

  /** {@code divergentOffset} is where a truncated log begins to differ, or -1 if unknown. */
  record OutOfRange(long offset, long divergentOffset) implements Suspension {}

  /** {@code resetMessage} is null unless records may have been lost or are read again. */
  record StartPosition(OffsetAndMetadata position, @Nullable String resetMessage) {}

  final TopicPartition id;
  final Backlog backlog = new Backlog();
  final LagEstimator lag = new LagEstimator(backlog);
  final Runnable removeGauges;

  @Nullable Suspension suspension;
  @Nullable CompletableFuture<Sample> pendingSample;
  @Nullable OffsetAndMetadata lastCommit;
  boolean isFull;

  /** The cluster and topic that the position belongs to. It is the metadata of each commit. */
  String topicIdentity = "";

  AssignedPartition(TopicPartition id, ConnectorMetrics metrics) {
    this.id = id;
    removeGauges = metrics.addPartitionGauges(id, backlog, lag);
  }

  /** Returns the offset to commit, or null if the group has it already. */
  @Nullable OffsetAndMetadata findNewCommit() {
    OffsetAndMetadata position = backlog.findCompletedPosition();
    if (position == null) {
      return null;
    }
    var commit = new OffsetAndMetadata(position.offset(), position.leaderEpoch(), topicIdentity);
    return commit.equals(lastCommit) ? null : commit;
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
          yield new StartPosition(new OffsetAndMetadata(startOffset), null);
        }
        // An operator's offset has no identity, and a mirrored one may have that of its source.
        String identity = sample.identity();
        String clusterPrefix = identity.substring(0, identity.lastIndexOf('/') + 1);
        if (committed.metadata().startsWith(clusterPrefix)
            && !committed.metadata().equals(identity)) {
          yield chooseStart(new TopicRecreated(), null, sample);
        }
        yield new StartPosition(committed, null);
      }
      case TopicRecreated _ -> createReset(startOffset, "The topic was deleted and created again");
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
