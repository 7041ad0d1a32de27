package dev.mailrun.replication;

import com.google.protobuf.ByteString;
import dev.mailrun.replication.log.Records;
import dev.mailrun.replication.proto.GroupMessage;
import dev.mailrun.replication.proto.PeerBatch;

/** Counts the snapshot messages of a {@link TestCluster}, and can make them those of 0.3.0. */
final class SnapshotTraffic {
  boolean receiversAcceptChanges = true;
  int changesChunkCount;
  int abandonedRangeCount;

  ByteString filterBatch(ByteString message) {
    PeerBatch.Builder batch = Records.parse(PeerBatch.parser(), message).toBuilder();
    for (GroupMessage.Builder group : batch.getMessagesBuilderList()) {
      changesChunkCount += group.getSnapshotChunk().hasChanges() ? 1 : 0;
      abandonedRangeCount += group.getSnapshotChunk().hasAbandonedSlots() ? 1 : 0;
      if (group.hasSnapshotReply() && !receiversAcceptChanges) {
        group.getSnapshotReplyBuilder().clearAcceptsChanges();
      }
    }
    return batch.build().toByteString();
  }
}
