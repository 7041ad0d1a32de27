package dev.mailrun.server.partition;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/**
 * Decides which work the leaders of one node start in a turn, by start-time fair queuing.
 *
 * <p>Flows that compete for the {@link WorkBudget} or for workers' credits share them in proportion
 * to their weights. A flow that was idle or blocked is served first, but has saved nothing up. So a
 * large backlog delays no other flow, and nothing has to recognize one.
 */
public final class Scheduler {
  /** An item takes one token, and another for each multiple of this size. */
  private static final int BYTES_PER_TOKEN = 16 << 10;

  /** The kinds of work, in descending order of weight. */
  public enum WorkClass {
    /** The task of a run that a live command woke. It takes no token: admission limits it. */
    LIVE_TASK(32),
    /** Outweighs the commands that cause tasks, so that a run is still cached for its task. */
    BACKLOG_TASK(8),
    TIMEOUT(4),
    DELIVERY(4),
    /** Purges, and retries of parked runs. */
    MAINTENANCE(1);

    private final int weight;

    WorkClass(int weight) {
      this.weight = weight;
    }
  }

  /** One queue of one leadership. */
  public static final class Flow {
    private final WorkClass workClass;
    private final BooleanSupplier startItem;
    private long virtualTime;

    /** {@code startItem} returns false if the queue is empty or blocked for this turn. */
    public Flow(WorkClass workClass, BooleanSupplier startItem) {
      this.workClass = workClass;
      this.startItem = startItem;
    }
  }

  private final PartitionContext context;
  private final WorkBudget budget;
  private final PriorityQueue<Flow> readyFlows = new PriorityQueue<>(Scheduler::compareFlows);
  private long virtualTime;

  Scheduler(PartitionContext context) {
    this.context = context;
    this.budget = new WorkBudget(context.loop().getNanoTime());
  }

  private static int compareFlows(Flow first, Flow second) {
    int comparison = Long.compare(first.virtualTime, second.virtualTime);
    return comparison != 0 ? comparison : first.workClass.compareTo(second.workClass);
  }

  WorkBudget getBudget() {
    return budget;
  }

  /** Makes {@code flow} take part in the current turn. It is called at most once per turn. */
  public void offerFlow(Flow flow) {
    flow.virtualTime = Math.max(flow.virtualTime, virtualTime);
    readyFlows.add(flow);
  }

  /** Charges a background item for its size once that is known. Returns the number of tokens. */
  public int chargeBytes(int sizeBytes) {
    int tokenCount = sizeBytes / BYTES_PER_TOKEN;
    budget.takeTokens(tokenCount);
    return tokenCount;
  }

  /** Starts items of the offered flows until each is empty, blocked or out of tokens. */
  void serveFlows() {
    budget.refillTokens(context.loop().getNanoTime());
    boolean isThrottled = false;
    for (Flow flow = readyFlows.poll(); flow != null; flow = readyFlows.poll()) {
      int tokenCount = flow.workClass == WorkClass.LIVE_TASK ? 0 : 1;
      if (tokenCount > 0 && !budget.hasTokens()) {
        isThrottled = true;
      } else if (flow.startItem.getAsBoolean()) {
        budget.takeTokens(tokenCount);
        // Live tasks must not advance the clock past throttled flows, which would lose their order.
        virtualTime = isThrottled ? virtualTime : flow.virtualTime;
        flow.virtualTime = virtualTime + WorkClass.LIVE_TASK.weight / flow.workClass.weight;
        readyFlows.add(flow);
      }
    }
    if (isThrottled) {
      context.time().requestTurnAfter(1);
    }
  }
}
