package dev.mailrun.server;

import dev.mailrun.cluster.time.ClusterClock;
import dev.mailrun.protocol.MachineUptime;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** A clock with the supplied intervals, and no uptimes. */
public final class StubClusterClock implements ClusterClock {
  /** A call of {@link #requestUpperBound}. */
  public record UpperBoundRequest(int nodeId, long round, long maxReplyDelayNanos) {}

  public final List<UpperBoundRequest> requests = new ArrayList<>();
  public long epoch;
  private final Supplier<Interval> intervals;
  private UpperBoundListener listener;

  public StubClusterClock(Supplier<Interval> intervals) {
    this.intervals = intervals;
  }

  /** Answers and removes the requests to {@code nodeId}. */
  public void answerRequests(int nodeId) {
    for (UpperBoundRequest request : List.copyOf(requests)) {
      if (request.nodeId == nodeId) {
        requests.remove(request);
        listener.acceptUpperBound(nodeId, request.round);
      }
    }
  }

  @Override
  public void requestUpperBound(int nodeId, long round, long maxReplyDelayNanos) {
    requests.add(new UpperBoundRequest(nodeId, round, maxReplyDelayNanos));
  }

  @Override
  public void setUpperBoundListener(UpperBoundListener listener) {
    this.listener = listener;
  }

  @Override
  public Interval getInterval() {
    return intervals.get();
  }

  @Override
  public void recordLogTime(long logEpoch, long millis) {
    epoch = Math.max(epoch, logEpoch);
  }

  @Override
  public WallComparison compareToWallClocks() {
    return null;
  }

  @Override
  public long getEpoch() {
    return epoch;
  }

  @Override
  public List<MachineUptime> listUptimes(long notBeforeNanos, long notAfterNanos) {
    return List.of();
  }
}
