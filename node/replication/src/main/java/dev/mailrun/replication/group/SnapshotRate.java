package dev.mailrun.replication.group;

import dev.mailrun.replication.proto.SnapshotChunkOrBuilder;
import java.util.concurrent.TimeUnit;

/** The rate limit of all snapshots that a node sends, or of all that it receives. */
public final class SnapshotRate {
  private final HostContext context;
  private long freeNanos;

  public SnapshotRate(HostContext context) {
    this.context = context;
    this.freeNanos = context.getNanoTime();
  }

  /** Returns the time until the reservations so far have ended. */
  public long getDelayNanos() {
    return Math.max(0, freeNanos - context.getNanoTime());
  }

  /** The changes in a chunk are free, since a follower would receive them anyway. */
  public void reserveChunk(SnapshotChunkOrBuilder chunk) {
    long sizeBytes =
        (long) chunk.getRows().getData().size() + chunk.getFrames().getSerializedSize();
    freeNanos =
        context.getNanoTime()
            + getDelayNanos()
            + TimeUnit.SECONDS.toNanos(sizeBytes) / context.settings.snapshots().bytesPerSecond();
  }
}
