package dev.mailrun.server.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/** Detects that SDK clients reach this node only through other nodes. */
public final class ClientReachability {
  /** A client retries its direct connection sooner than this. */
  private static final long MIN_RELAYED_NANOS = MILLISECONDS.toNanos(750);

  /** A node that leads nothing gets no relayed request that would confirm the finding. */
  private static final long TTL_NANOS = SECONDS.toNanos(60);

  private boolean lastFrameRelayed;
  private long firstRelayedNanos;
  private long lastFrameNanos;

  void recordFrame(boolean relayed, long nowNanos) {
    if (!lastFrameRelayed || nowNanos - lastFrameNanos > TTL_NANOS) {
      firstRelayedNanos = nowNanos;
    }
    lastFrameRelayed = relayed;
    lastFrameNanos = nowNanos;
  }

  public boolean isUnreachable(long nowNanos) {
    return lastFrameRelayed
        && lastFrameNanos - firstRelayedNanos > MIN_RELAYED_NANOS
        && nowNanos - lastFrameNanos < TTL_NANOS;
  }
}
