package dev.mailrun.replication;

import com.google.protobuf.ByteString;
import dev.mailrun.replication.log.Records;
import dev.mailrun.replication.proto.GroupMessage;
import dev.mailrun.replication.proto.PeerBatch;
import dev.mailrun.replication.proto.ShareFrames;
import dev.mailrun.replication.proto.SnapshotChunk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Counts the snapshot messages of a {@link TestCluster}, and can make them those of 0.3.0. */
final class SnapshotTraffic {

  long lastSequence;
  int changesChunkCount;
  int abandonedRangeCount;
  long frameBytes;
  boolean damagesNextFrame;

  /** The IDs of the sender's files whose last frame was sent, once for each transfer. */
  final List<Long> sentFileIds = new ArrayList<>();

  private final Map<Long, SnapshotChunk> offersByTransferId = new HashMap<>();
  private final Set<List<Long>> sentChunkIds = new HashSet<>();

  ByteString filterBatch(ByteString message) {
    PeerBatch.Builder batch = Records.parse(PeerBatch.parser(), message).toBuilder();
    for (GroupMessage.Builder group : batch.getMessagesBuilderList()) {
      changesChunkCount += group.getSnapshotChunk().hasChanges() ? 1 : 0;
      abandonedRangeCount += group.getSnapshotChunk().hasAbandonedSlots() ? 1 : 0;
      if (group.hasSnapshotChunk()) {
        filterChunk(group.getSnapshotChunkBuilder());
      }
    }
    return batch.build().toByteString();
  }

  private void filterChunk(SnapshotChunk.Builder chunk) {
    lastSequence = chunk.getSequence();
    if (chunk.hasState()) {
      offersByTransferId.put(chunk.getTransferId(), chunk.build());
    }
    if (!chunk.hasFrames()
        || !sentChunkIds.add(List.of(chunk.getTransferId(), chunk.getSequence()))) {
      return;
    }
    ShareFrames.Builder frames = chunk.getFramesBuilder();
    frameBytes += frames.getFramesList().stream().mapToInt(ByteString::size).sum();
    if (damagesNextFrame) {
      damagesNextFrame = false;
      byte[] frame = frames.getFrames(0).toByteArray();
      frame[frame.length / 2] ^= 1;
      frames.setFrames(0, ByteString.copyFrom(frame));
    } else if (frames.getEndsShare()) {
      SnapshotChunk offer = offersByTransferId.get(chunk.getTransferId());
      sentFileIds.add(offer.getShares(frames.getShareIndex()).getFileId());
    }
  }
}
