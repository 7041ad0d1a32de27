package dev.mailrun.server.partition;

import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which work the leaders of one node start in a turn, by start-time fair queuing.
 *
 * <p>Flows that compete for the {@link WorkBudget} or for workers' credits share them in proportion
 * to their weights. A flow that was idle or blocked is served first, but has saved nothing up. So a
 * large backlog delays no other flow, and nothing has to recognize one.
 */
public final class Scheduler {
  /** An item takes one token, and another for each multiple of this size. */
  static final int BYTES_PER_TOKEN = 16 << 10;

  /** The virtual time that an item of weight 1 takes. */
  private static final long UNIT_ITEM_TIME = 1 << 15;

  /** The kinds of work, in descending order of weight. */
  public enum WorkClass {
    /** The task of a run that a live command woke. It takes no token: admission limits it. */
    LIVE_TASK(32, 0),
    BACKLOG_TASK(8, 1),
    /** Its second token is for the task, which starts at once unless others wait. */
    TIMEOUT(4, 2),
    DELIVERY(4, 1),
    /** A batch of the {@link CommandPacer}. */
    PACED_COMMAND(4, 1),
    /** Purges, and retries of parked runs. */
    MAINTENANCE(1, 1);

    private final int weight;
    private final int tokenCount;

    WorkClass(int weight, int tokenCount) {
      this.weight = weight;
      this.tokenCount = tokenCount;
    }

    public int getWeight() {
      return weight;
    }
  }

  /**
   * The flows that compete for the same credits. While those are exhausted, other flows advance the
   * clock. The group's flows catch up together when one of them is served, so they keep their
   * distances and thus their shares.
   */
  public static final class FlowGroup {
    private long virtualTime;
    private long skippedTime;
  }

  /** One queue of one leadership. */
  public static final class Flow {
    private final WorkClass workClass;
    private final @Nullable FlowGroup group;
    private final BooleanSupplier startItem;
    private long virtualTime;
    private int itemCount;

    /** The virtual time that one item takes. */
    private long itemTime;

    /** The part of the group's {@code skippedTime} that {@code virtualTime} includes. */
    private long skippedTime;

    /** {@code startItem} returns false if the queue is empty or blocked for this turn. */
    public Flow(WorkClass workClass, BooleanSupplier startItem) {
      this(workClass, null, startItem);
    }

    public Flow(WorkClass workClass, @Nullable FlowGroup group, BooleanSupplier startItem) {
      this.workClass = workClass;
      this.group = group;
      this.startItem = startItem;
    }

    /** Moves this flow with its group, and returns whether the group had moved. */
    private boolean applySkippedTime() {
      long addedTime = group == null ? 0 : group.skippedTime - skippedTime;
      virtualTime += addedTime;
      skippedTime += addedTime;
      return addedTime != 0;
    }

    /** Moves the group to {@code clockTime} when this flow, due at {@code startTime}, is served. */
    private void advanceGroup(long startTime, long clockTime) {
      if (group != null) {
        group.skippedTime += Math.max(0, clockTime - Math.max(group.virtualTime, startTime));
        group.virtualTime = clockTime;
        skippedTime = group.skippedTime;
      }
    }
  }

  private final PartitionContext context;
  private final WorkBudget budget;
  private final DeferralBudget deferrals;
  private final PriorityQueue<Flow> readyFlows = new PriorityQueue<>(Scheduler::compareFlows);
  private long virtualTime;
  private long timeoutCount;

  Scheduler(PartitionContext context) {
    this.context = context;
    this.budget = new WorkBudget(context.loop().getNanoTime());
    this.deferrals = new DeferralBudget(context.loop().getNanoTime());
  }

  private static int compareFlows(Flow first, Flow second) {
    int comparison = Long.compare(first.virtualTime, second.virtualTime);
    return comparison != 0 ? comparison : first.workClass.compareTo(second.workClass);
  }

  DeferralBudget getDeferrals() {
    return deferrals;
  }

  long getTimeoutCount() {
    return timeoutCount;
  }

  WorkBudget getBudget() {
    return budget;
  }

  /** Makes {@code flow} take part in the current turn. It is called at most once per turn. */
  public void offerFlow(Flow flow) {
    offerFlow(flow, 1);
  }

  /** Does the same for a flow whose queue has {@code itemCount} items. */
  public void offerFlow(Flow flow, int itemCount) {
    flow.itemCount = itemCount;
    readyFlows.add(flow);
  }

  /**
   * The flows of one group and class, which are one workflow's queues in several partitions, divide
   * half of their weight evenly and half by length. So a run in a long queue waits at most twice as
   * long as in a single queue, and one in a short queue twice as long as with equal weights.
   */
  private void weighFlows() {
    record FlowKind(FlowGroup group, WorkClass workClass) {}
    Map<FlowKind, IntSummaryStatistics> lengthsByKind = new HashMap<>();
    for (Flow flow : readyFlows) {
      if (flow.group != null) {
        var kind = new FlowKind(flow.group, flow.workClass);
        lengthsByKind.computeIfAbsent(kind, _ -> new IntSummaryStatistics()).accept(flow.itemCount);
      }
    }
    for (Flow flow : readyFlows) {
      IntSummaryStatistics lengths =
          flow.group == null ? null : lengthsByKind.get(new FlowKind(flow.group, flow.workClass));
      double factor = lengths == null ? 1 : (1 + flow.itemCount / lengths.getAverage()) / 2;
      flow.itemTime = Math.round(UNIT_ITEM_TIME / (factor * flow.workClass.weight));
    }
  }

  /** Returns the second token of a timeout whose task has to wait, and will take its own. */
  public void refundTaskToken() {
    budget.takeTokens(-1);
  }

  /** Charges a background item for its size once that is known. Returns the number of tokens. */
  public int chargeBytes(int sizeBytes) {
    int tokenCount = sizeBytes / BYTES_PER_TOKEN;
    budget.takeTokens(tokenCount);
    return tokenCount;
  }

  /** Charges an item of {@code flow} like {@code itemCount} further ones, also in its share. */
  void chargeItems(Flow flow, int itemCount) {
    budget.takeTokens(itemCount * flow.workClass.tokenCount);
    flow.virtualTime += itemCount * flow.itemTime;
  }

  /** Starts items of the offered flows until each is empty, blocked or out of tokens. */
  void serveFlows() {
    budget.beginTurn(context.loop().getNanoTime());
    weighFlows();
    boolean isThrottled = false;
    for (Flow flow = readyFlows.poll(); flow != null; flow = readyFlows.poll()) {
      long startTime = flow.virtualTime;
      if (flow.applySkippedTime()) {
        readyFlows.add(flow);
      } else if (flow.workClass.tokenCount > 0 && !budget.hasTokens()) {
        isThrottled = true;
      } else if (flow.startItem.getAsBoolean()) {
        // Live tasks must not advance the clock past throttled flows, which would lose their order.
        virtualTime = isThrottled ? virtualTime : Math.max(virtualTime, startTime);
        // Only now does the flow catch up with the clock, so blocked flows keep their order. It
        // keeps what startItem has charged.
        flow.virtualTime += virtualTime - startTime;
        flow.advanceGroup(startTime, virtualTime);
        chargeItems(flow, 1);
        if (flow.workClass == WorkClass.LIVE_TASK) {
          budget.recordLiveTask();
        } else if (flow.workClass == WorkClass.TIMEOUT) {
          timeoutCount++;
        }
        readyFlows.add(flow);
      }
    }
    if (isThrottled) {
      context.time().requestTurnAfter(1);
    }
  }
}
