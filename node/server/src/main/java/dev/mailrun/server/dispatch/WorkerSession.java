package dev.mailrun.server.dispatch;

import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.CommandHandlers;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.QueueProbe;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.TaskNotice;
import dev.mailrun.protocol.WorkerHello;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One attached worker and its credits, in tasks and in bytes.
 *
 * <p>One workflow of several may use less than three times what is left. Alone it thus takes three
 * quarters, and however many workflows are stuck in long steps, the next one finds credits. For
 * tasks the worker computes that limit, since a node sees only its own part of them.
 */
public final class WorkerSession {
  private static final int MAX_CREDITS = 1 << 16;
  private static final long MAX_CREDIT_BYTES = 1L << 40;
  static final int MAX_USED_PER_UNUSED_CREDIT = 3;

  /** The worker's connection. */
  public interface Link {
    /** Returns false while the connection has too much unsent data for another task. */
    boolean canSendTask();

    /** Returns the prefix of the worker's token, which all of its workflows have. */
    String getPrefix();

    /** Returns the result of {@link CommandHandlers#validateCommand}, or a denial by the prefix. */
    @Nullable CommandResult validateCommand(Command command);

    void sendTask(Task task);

    /** Runs {@code listener} once the connection has closed, or has little unsent data. */
    void addWritableListener(Runnable listener);

    void sendTaskNotice(TaskNotice notice);

    void sendWaitingRunCount(String workflow, int runCount);

    void sendQueueProbe(QueueProbe probe);

    /** Asks the worker to attach to the node at {@code clientAddress} as well. */
    void sendAttachAddress(String clientAddress);
  }

  private static final class Usage {
    int executingCount;
    long heldBytes;
    int reservedCount;
    long reservedBytes;
    @Nullable TaskWindow window;
  }

  final Link link;
  final WorkerHello hello;
  final String prefix;

  /** The highest {@code Request.first_cached_handler_number} so far. */
  long firstCachedHandlerNumber;

  /** The last {@code ClientFrame.round_trip_millis}, which is 0 in a cluster of one region. */
  int roundTripMillis;

  private final Map<String, Usage> usageByWorkflow = new LinkedHashMap<>();
  private final Usage totalUsage = new Usage();

  /** The rest of the last {@code WorkflowLimits}. */
  private Map<String, Integer> workflowLimits = new HashMap<>();

  private boolean attached = true;
  private int credits;
  private long creditBytes;
  private int smallestPoolSize;

  WorkerSession(Link link, WorkerHello hello) {
    this.link = link;
    this.hello = hello;
    this.prefix = link.getPrefix();
    hello.getWorkflowsList().forEach(workflow -> usageByWorkflow.put(workflow, new Usage()));
  }

  /** Returns the fewest workers that this node has for any workflow of this worker. */
  public int getSmallestPoolSize() {
    return smallestPoolSize;
  }

  void setSmallestPoolSize(int smallestPoolSize) {
    this.smallestPoolSize = smallestPoolSize;
  }

  Set<String> getWorkflows() {
    return usageByWorkflow.keySet();
  }

  boolean isAttached() {
    return attached;
  }

  void markDetached() {
    attached = false;
  }

  /** A revocation that crossed tasks leaves a negative count, as it does on the worker. */
  void addCredits(int count, long bytes) {
    credits = Math.clamp((long) credits + count, -MAX_CREDITS, MAX_CREDITS);
    creditBytes = Math.clamp(creditBytes + bytes, -MAX_CREDIT_BYTES, MAX_CREDIT_BYTES);
  }

  boolean hasNegativeCredits() {
    return credits < 0;
  }

  void setWorkflowLimits(Map<String, Integer> taskCounts) {
    workflowLimits = new HashMap<>(taskCounts);
    workflowLimits.keySet().retainAll(getWorkflows());
  }

  /** Uses credits for tasks of {@code workflow}. Negative amounts refund an unsent task. */
  void chargeTasks(String workflow, int count, long bytes) {
    addCredits(-count, -bytes);
    workflowLimits.computeIfPresent(workflow, (_, limit) -> limit - count);
  }

  void addUsage(String workflow, int executingDelta, long bytesDelta) {
    Usage usage = requireNonNull(usageByWorkflow.get(workflow));
    usage.executingCount += executingDelta;
    usage.heldBytes += bytesDelta;
    totalUsage.executingCount += executingDelta;
    totalUsage.heldBytes += bytesDelta;
  }

  /** Sets credits aside for tasks that are loading. Negative amounts release them. */
  void reserveCredits(String workflow, int count, long bytes) {
    Usage usage = requireNonNull(usageByWorkflow.get(workflow));
    usage.reservedCount += count;
    usage.reservedBytes += bytes;
    totalUsage.reservedCount += count;
    totalUsage.reservedBytes += bytes;
  }

  boolean canTakeTask(String workflow) {
    Usage usage = usageByWorkflow.get(workflow);
    return attached
        && usage != null
        && getTaskCredits() > 0
        && getCreditBytes() > 0
        && totalUsage.executingCount < MAX_CREDITS
        && isWithinWorkflowLimit(workflow, usage)
        && isWithinShare(usage)
        && link.canSendTask();
  }

  /** Returns whether a task of {@code workflow} that no live command has caused may be sent. */
  boolean hasRoomForPacedTask(String workflow) {
    return !hello.getAnswersQueueProbes() || getWindow(workflow).hasRoom();
  }

  TaskWindow getWindow(String workflow) {
    Usage usage = requireNonNull(usageByWorkflow.get(workflow));
    if (usage.window == null) {
      usage.window = new TaskWindow(taskCount -> sendQueueProbe(workflow, taskCount));
    }
    return usage.window;
  }

  private void sendQueueProbe(String workflow, long taskCount) {
    if (hello.getAnswersQueueProbes()) {
      link.sendQueueProbe(
          QueueProbe.newBuilder().setWorkflow(workflow).setTaskCount(taskCount).build());
    }
  }

  boolean canReclaimTask(String workflow) {
    return attached
        && usageByWorkflow.containsKey(workflow)
        && totalUsage.executingCount < MAX_CREDITS;
  }

  private boolean isWithinWorkflowLimit(String workflow, Usage usage) {
    return usage.reservedCount < workflowLimits.getOrDefault(workflow, Integer.MAX_VALUE);
  }

  private boolean isWithinShare(Usage usage) {
    return usageByWorkflow.size() == 1
        || usage.heldBytes + usage.reservedBytes < MAX_USED_PER_UNUSED_CREDIT * getCreditBytes();
  }

  private int getTaskCredits() {
    return credits - totalUsage.reservedCount;
  }

  private long getCreditBytes() {
    return creditBytes - totalUsage.reservedBytes;
  }

  public long getInstanceId() {
    return hello.getInstanceId();
  }
}
