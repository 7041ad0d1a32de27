package dev.mailrun.replication.group;

import dev.mailrun.replication.ReplicationSettings;
import dev.mailrun.replication.proto.SnapshotChunk;
import dev.mailrun.replication.proto.SnapshotReply;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The unacknowledged chunks of one snapshot transfer, and the time of the next.
 *
 * <p>A chunk's service time is its round trip without the propagation delay. It grows with the load
 * on the link and on both nodes' cores and disks, and chunks are three service times apart. The
 * window holds as many as the propagation delay spans, which is one within a region. Entries of the
 * log share the link, so no queue may build up on it.
 */
final class ChunkWindow {
  private static final int PAUSE_SERVICE_TIMES = 2;

  private record SentChunk(SnapshotChunk chunk, long sentNanos) {}

  private final ArrayDeque<SentChunk> sentChunks = new ArrayDeque<>();
  private final long maxServiceNanos;
  private final long minIntervalNanos;
  private int capacity = 1;
  private long intervalNanos;
  private long pauseEndNanos;

  ChunkWindow(ReplicationSettings settings, long nowNanos) {
    ReplicationSettings.Snapshots snapshots = settings.snapshots();
    maxServiceNanos = settings.tickInterval().toNanos();
    minIntervalNanos =
        Math.ceilDiv(TimeUnit.SECONDS.toNanos(snapshots.chunkBytes()), snapshots.bytesPerSecond());
    pauseEndNanos = nowNanos;
  }

  /** Returns whether another chunk may follow. None follows the last one. */
  boolean hasRoom() {
    return sentChunks.isEmpty()
        || (sentChunks.size() < capacity && !sentChunks.getLast().chunk().getLast());
  }

  long getPauseEndNanos() {
    return pauseEndNanos;
  }

  List<SnapshotChunk> listChunks() {
    return sentChunks.stream().map(SentChunk::chunk).toList();
  }

  void addChunk(SnapshotChunk chunk, long nowNanos) {
    sentChunks.add(new SentChunk(chunk, nowNanos));
    pauseEndNanos = nowNanos + intervalNanos;
  }

  /** Returns whether {@code reply} acknowledges a further chunk. */
  boolean acknowledgeChunks(SnapshotReply reply, long propagationNanos, long nowNanos) {
    SentChunk newest = null;
    while (!sentChunks.isEmpty()
        && sentChunks.getFirst().chunk().getSequence() < reply.getNextSequence()
        && !sentChunks.getFirst().chunk().getLast()) {
      newest = sentChunks.removeFirst();
    }
    if (newest == null) {
      return false;
    }
    long serviceNanos = Math.max(0, nowNanos - newest.sentNanos() - propagationNanos);
    long pauseNanos =
        Math.max(
            PAUSE_SERVICE_TIMES * Math.min(serviceNanos, maxServiceNanos), reply.getDelayNanos());
    intervalNanos = serviceNanos + pauseNanos;
    if (sentChunks.isEmpty()) {
      pauseEndNanos = newest.sentNanos() + intervalNanos;
    }
    long spannedCount = Math.ceilDiv(propagationNanos, Math.max(intervalNanos, minIntervalNanos));
    // The offer is small, and says nothing about the link's bandwidth.
    int maxCapacity =
        newest.chunk().hasState() ? 1 : Math.clamp(reply.getMaxWindow(), 1, capacity + 1);
    capacity = Math.clamp(spannedCount + 1, 1, maxCapacity);
    return true;
  }
}
