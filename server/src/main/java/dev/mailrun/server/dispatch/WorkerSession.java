package dev.mailrun.server.dispatch;

import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.WorkerHello;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One attached worker: its credits and the tasks that it holds. */
public final class WorkerSession {
  private static final int MAX_CREDITS = 1 << 16;

  /** The worker's connection. */
  public interface Link {
    /** Returns false while the connection has too much unsent data for another task. */
    boolean canSendTask();

    void sendTask(Task task);

    /** Asks the worker to attach to the node at {@code clientAddress} as well. */
    void sendAttachAddress(String clientAddress);
  }

  final Link link;
  final WorkerHello hello;
  final List<WorkerPool> pools = new ArrayList<>();
  final Map<Long, Assignment> assignmentsByCounter = new LinkedHashMap<>();
  boolean attached = true;
  private int credits;
  private int peakCredits;

  WorkerSession(Link link, WorkerHello hello) {
    this.link = link;
    this.hello = hello;
  }

  /** Returns the fewest workers that this node has for any workflow of this worker. */
  public int getSmallestPoolSize() {
    int size = Integer.MAX_VALUE;
    for (WorkerPool pool : pools) {
      size = Math.min(size, pool.getSessions().size());
    }
    return size;
  }

  /** A revocation that crossed tasks leaves a negative count, as it does on the worker. */
  void addCredits(int count) {
    credits = Math.clamp((long) credits + count, -MAX_CREDITS, MAX_CREDITS);
    peakCredits = Math.max(peakCredits, credits);
  }

  /** A task that {@code mustLeaveReserve} cannot use the last quarter of the credits. */
  boolean canTakeTask(boolean mustLeaveReserve) {
    return attached
        && credits > (mustLeaveReserve ? peakCredits / 4 : 0)
        && assignmentsByCounter.size() < MAX_CREDITS
        && link.canSendTask();
  }
}
