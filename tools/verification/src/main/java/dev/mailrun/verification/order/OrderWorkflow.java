package dev.mailrun.verification.order;

import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.workflow.ChildRequest;
import dev.mailrun.sdk.workflow.ParentClosePolicy;
import dev.mailrun.sdk.workflow.Received;
import dev.mailrun.sdk.workflow.StepAction;
import dev.mailrun.sdk.workflow.StepContext;
import dev.mailrun.sdk.workflow.StepFailedException;
import dev.mailrun.sdk.workflow.StepOptions;
import dev.mailrun.sdk.workflow.TerminalException;
import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.verification.trace.OrderPlan;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** The handlers of an order, its child, and the next holder of its key. */
public final class OrderWorkflow {
  private static final StepOptions RETRIED_STEP =
      StepOptions.DEFAULT
          .withMaxAttempts(1_000)
          .withBackoff(Duration.ofMillis(100), Duration.ofSeconds(1));

  /** No handler reads it, and it leaves no dead letter. */
  public static final EventKey<String> SCAN = EventKey.of("scan", String.class);

  /** The name of the only label. */
  public static final String LABEL = "stage";

  static final String ORDER = "combined-order";
  static final String SUCCESSOR = "combined-successor";
  static final String BOOK_STEP = "book";
  static final EventKey<String> DEPOSIT = EventKey.of("deposit", String.class);
  static final EventKey<String> PAYMENT = EventKey.of("payment", String.class);
  static final EventKey<String> CUSTOMS = EventKey.of("customs", String.class);
  static final EventKey<String> ADDRESS = EventKey.of("address", String.class);
  static final EventKey<String> NOTE = EventKey.of("note", String.class);
  static final EventKey<String> FINISH = EventKey.of("finish", String.class);

  private static final String CHILD = "combined-child";
  private static final String LARGE_CHILD = "combined-large-child";
  private static final Duration PAYMENT_TIMEOUT = Duration.ofMillis(300);

  private final ToIntFunction<String> getResetCount;
  private final StepOptions limitedStep;
  private final BiConsumer<String, StepOptions> onLimitedStep;

  /**
   * @param getResetCount returns the number of resets of a run ID, which decides if a step fails
   * @param limit both the rate limit, per second, and the concurrency limit of one step of each
   *     order
   * @param onLimitedStep gets the run ID and the options of each attempt of that step
   */
  public OrderWorkflow(
      ToIntFunction<String> getResetCount,
      int limit,
      BiConsumer<String, StepOptions> onLimitedStep) {
    this.getResetCount = getResetCount;
    limitedStep = RETRIED_STEP.withRateLimit(ORDER, limit).withConcurrencyLimit(ORDER, limit);
    this.onLimitedStep = onLimitedStep;
  }

  public List<WorkflowDefinition<?>> createDefinitions() {
    EventKey<?>[] longNames =
        IntStream.range(0, 256)
            .mapToObj(index -> EventKey.of("%0512d".formatted(index), String.class))
            .toArray(EventKey<?>[]::new);
    return List.of(
        WorkflowDefinition.of(
                ORDER,
                byte[].class,
                (context, input) -> processOrder(context, OrderPlan.parseFrom(input)))
            .discardUnread(SCAN, ADDRESS),
        WorkflowDefinition.of(CHILD, Boolean.class, this::runChild),
        WorkflowDefinition.of(LARGE_CHILD, Boolean.class, this::runChild).discardUnread(longNames),
        WorkflowDefinition.of(SUCCESSOR, String.class, OrderWorkflow::holdKey));
  }

  public static String formatChildId(String orderId) {
    return orderId + "/child";
  }

  private String processOrder(WorkflowContext context, OrderPlan plan) {
    context.setLabel(LABEL, "open");
    context.claimKey(context.runId());
    String childWorkflow = plan.getHasLargeChild() ? LARGE_CHILD : CHILD;
    var _ =
        context.startChild(
            new ChildRequest(formatChildId(context.runId()), childWorkflow, plan.getChildFails())
                .withParentClosePolicy(ParentClosePolicy.valueOf(plan.getClosePolicy())),
            String.class);
    context.closeEventAt(ADDRESS, Instant.ofEpochMilli(plan.getCutoffMillis()));
    context.waitFor(DEPOSIT).reply(context.randomUuid().toString());
    executeStep(
        context,
        BOOK_STEP,
        limitedStep,
        step -> {
          onLimitedStep.accept(step.runId(), limitedStep);
          failAtResetCount(step, plan.getFailsAgain() ? 1 : -1);
        });
    context.setLabel(LABEL, "booked");
    boolean isPaid =
        context.waitFor(PAYMENT, WaitOptions.timeout(PAYMENT_TIMEOUT).closeOnTimeout())
            instanceof Received<?>;
    context.waitFor(CUSTOMS);
    executeStep(context, "ship", RETRIED_STEP, step -> failAtResetCount(step, 0));
    context.setLabel(LABEL, "shipped");
    context.waitFor(FINISH);
    return isPaid ? "paid" : "unpaid";
  }

  private String runChild(WorkflowContext context, boolean fails) {
    if (fails) {
      executeStep(context, "prepare", RETRIED_STEP, step -> failAtResetCount(step, 0));
    }
    return context.waitFor(FINISH).payload();
  }

  private static String holdKey(WorkflowContext context, String key) {
    context.claimKey(key);
    context.setLabel(LABEL, "open");
    return context.waitFor(FINISH).payload();
  }

  private void failAtResetCount(StepContext step, int failingResetCount) {
    if (getResetCount.applyAsInt(step.runId()) == failingResetCount) {
      throw removeStackTrace(
          new TerminalException("The step fails after " + failingResetCount + " resets"));
    }
  }

  private static void executeStep(
      WorkflowContext context, String name, StepOptions options, StepAction action) {
    try {
      context.step(name, options, action);
    } catch (StepFailedException e) {
      throw removeStackTrace(e);
    }
  }

  /** A stack trace would make the bytes of a simulator's seed depend on its caller. */
  private static RuntimeException removeStackTrace(RuntimeException failure) {
    failure.setStackTrace(new StackTraceElement[0]);
    return failure;
  }
}
