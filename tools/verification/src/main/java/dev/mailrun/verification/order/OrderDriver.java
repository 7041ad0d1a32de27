package dev.mailrun.verification.order;

import static dev.mailrun.verification.order.OrderWorkflow.ADDRESS;
import static dev.mailrun.verification.order.OrderWorkflow.CUSTOMS;
import static dev.mailrun.verification.order.OrderWorkflow.FINISH;
import static dev.mailrun.verification.order.OrderWorkflow.LABEL;
import static dev.mailrun.verification.order.OrderWorkflow.NOTE;
import static dev.mailrun.verification.order.OrderWorkflow.PAYMENT;

import dev.mailrun.sdk.EventInfo;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.HistoryItem;
import dev.mailrun.sdk.ReferenceId;
import dev.mailrun.sdk.ResetOptions;
import dev.mailrun.sdk.RunInfo;
import dev.mailrun.sdk.RunState;
import dev.mailrun.sdk.SendResult;
import dev.mailrun.sdk.workflow.ParentClosePolicy;
import dev.mailrun.verification.trace.OrderOperation;
import dev.mailrun.verification.trace.OrderPlan;
import dev.mailrun.verification.trace.OrderPlan.ResetTarget;
import dev.mailrun.verification.trace.OrderTrace;
import dev.mailrun.verification.trace.OrderView;
import dev.mailrun.verification.trace.OrderView.Stage;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * Acts as the senders and the operator of one order. All of its state is in the trace, so a copy of
 * that can continue in a restored cluster after any phase.
 */
public final class OrderDriver {
  /** In the order of their execution. */
  public enum Phase {
    START,
    FAIL,
    BUFFER,
    RESET,
    HOLD,
    COMPLETE,
    ERASE,
    REPEAT
  }

  private static final int MAX_CUTOFF_DELAY_MILLIS = 15_000;
  private static final int MAX_PAUSE_MILLIS = 1_500;
  private static final ReferenceId FINISH_ID = ReferenceId.of(FINISH.name());

  private final OrderEnvironment environment;
  private final OrderTrace.Builder trace;
  private final OrderPlan plan;
  private final OrderClient requests;
  private final String orderId;
  private final String childId;

  public OrderDriver(OrderEnvironment environment, OrderTrace.Builder trace) {
    this.environment = environment;
    this.trace = trace;
    plan = trace.getPlan();
    requests = new OrderClient(environment, trace);
    orderId = plan.getOrderId();
    childId = OrderWorkflow.formatChildId(orderId);
  }

  /** Returns a trace that has only a random plan. */
  public static OrderTrace.Builder drawTrace(String orderId, OrderEnvironment environment) {
    RandomGenerator random = environment.getRandom();
    ResetTarget target = ResetTarget.forNumber(random.nextInt(3));
    return OrderTrace.newBuilder()
        .setPlan(
            OrderPlan.newBuilder()
                .setOrderId(orderId)
                .setCutoffMillis(
                    environment.getTimeMillis() + random.nextInt(MAX_CUTOFF_DELAY_MILLIS))
                .setClosePolicy(List.of(ParentClosePolicy.values()).get(random.nextInt(3)).name())
                .setChildFails(random.nextInt(3) == 0)
                .setHasLargeChild(random.nextInt(16) == 0)
                .setResetTarget(target)
                .setFailsAgain(target == ResetTarget.RESET_TARGET_BOOK_STEP && random.nextBoolean())
                .setHoldsAtReset(random.nextBoolean())
                .setSendsPayment(random.nextInt(3) != 0)
                .setErases(random.nextBoolean()));
  }

  /** Does nothing after an error. Records the error of a request or a wait, and does not throw. */
  public void runPhase(Phase phase) throws InterruptedException {
    if (!trace.getError().isEmpty()) {
      return;
    }
    try {
      switch (phase) {
        case START -> startOrder();
        case FAIL -> failOrder();
        case BUFFER -> bufferEvents();
        case RESET -> resetOrder();
        case HOLD -> toggleHolds();
        case COMPLETE -> completeOrder();
        case ERASE -> eraseOrder();
        case REPEAT -> repeatSends();
      }
    } catch (RuntimeException e) {
      trace.setError("in phase " + phase + ": " + e);
    }
  }

  private void startOrder() throws InterruptedException {
    requests.execute(client -> client.start(orderId, OrderWorkflow.ORDER, plan.toByteArray()));
    requests.requestDeposit(/* isRepeat= */ false);
    if (plan.getChildFails()) {
      requests.resetRun(requests.waitForState(childId, RunState.FAILED), ResetOptions.DEFAULT);
    }
    sleepRandomly();
    sendAddress();
  }

  private void failOrder() throws InterruptedException {
    sendAddress();
    recordView(Stage.STAGE_OPEN);
    requests.sendToKey(CUSTOMS, /* isRepeat= */ false);
    requests.waitForState(orderId, RunState.FAILED);
    if (!plan.getClosePolicy().equals(ParentClosePolicy.ABANDON.name())) {
      requests.pollUntil(
          client -> client.describe(childId), child -> child.orElseThrow().state().isClosed());
    }
    recordView(Stage.STAGE_FAILED);
  }

  private void bufferEvents() throws InterruptedException {
    if (plan.getSendsPayment()) {
      requests.sendToKey(PAYMENT, /* isRepeat= */ false);
    }
    sleepRandomly();
    requests.sendToKey(ADDRESS, /* isRepeat= */ false);
  }

  private void resetOrder() throws InterruptedException {
    sleepRandomly();
    ResetOptions options = ResetOptions.DEFAULT;
    if (plan.getResetTarget() != ResetTarget.RESET_TARGET_SHIP_STEP) {
      options = options.withPosition(findTargetPosition());
    }
    resetWithHold(options, plan.getHoldsAtReset());
    if (plan.getFailsAgain()) {
      requests.waitForState(orderId, RunState.FAILED);
      recordView(Stage.STAGE_FAILED_AGAIN);
      resetWithHold(ResetOptions.DEFAULT, /* holds= */ false);
    }
    sendAddress();
    if (plan.getHoldsAtReset() && !plan.getFailsAgain()) {
      sleepRandomly();
      requests.setHold(false);
    }
    waitForLabel(orderId, "shipped");
    recordView(Stage.STAGE_SHIPPED);
  }

  private int findTargetPosition() throws InterruptedException {
    List<HistoryItem> history = requests.call(client -> client.readHistory(orderId).toList());
    boolean isStep = plan.getResetTarget() == ResetTarget.RESET_TARGET_BOOK_STEP;
    return history.stream()
        .map(
            item ->
                switch (item.operation()) {
                  case HistoryItem.StepAttempt step ->
                      isStep && step.name().equals(OrderWorkflow.BOOK_STEP);
                  case HistoryItem.Wait wait -> !isStep && wait.names().contains(PAYMENT.name());
                  default -> false;
                })
        .toList()
        .indexOf(true);
  }

  private void resetWithHold(ResetOptions options, boolean holds) throws InterruptedException {
    RunInfo order = requests.waitForState(orderId, RunState.FAILED);
    OrderOperation.Builder operation = requests.createOperation("reset").setHolds(holds);
    boolean neededForce = requests.resetRun(order, holds ? options.withTimeoutsHeld() : options);
    requests.recordOperation(operation.setNeededForce(neededForce));
  }

  /** Some of the holds and releases change nothing. */
  private void toggleHolds() throws InterruptedException {
    sendAddress();
    for (int count = environment.getRandom().nextInt(3); count > 0; count--) {
      requests.setHold(environment.getRandom().nextBoolean());
      sleepRandomly();
      sendAddress();
    }
    if (trace.getOperationsList().getLast().getHolds()) {
      requests.setHold(false);
    }
  }

  private void completeOrder() throws InterruptedException {
    sendAddress();
    requests.sendToKey(NOTE, /* isRepeat= */ false);
    requests.sendToRun(FINISH, FINISH.name());
    requests.waitForState(orderId, RunState.COMPLETED);
    recordView(Stage.STAGE_COMPLETED);
    if (plan.getClosePolicy().equals(ParentClosePolicy.ABANDON.name())) {
      finishRun(childId);
      requests.waitForState(childId, RunState.COMPLETED);
    }
  }

  private void eraseOrder() throws InterruptedException {
    if (plan.getErases()) {
      for (EventInfo event : requests.call(client -> client.listEvents(orderId).toList())) {
        if (event.deadLetter().isPresent()) {
          requests.execute(client -> client.acknowledgeDeadLetter(orderId, event.sequence()));
        }
      }
      OrderOperation.Builder operation = requests.createOperation("erase");
      requests.execute(client -> client.erase(orderId));
      requests.recordOperation(operation);
      recordView(Stage.STAGE_ERASED);
    }
  }

  private void repeatSends() throws InterruptedException {
    String successorId = orderId + "/successor";
    requests.execute(client -> client.start(successorId, OrderWorkflow.SUCCESSOR, orderId));
    waitForLabel(successorId, "open");
    for (EventKey<String> event : List.of(NOTE, CUSTOMS, ADDRESS, PAYMENT)) {
      if (!event.equals(PAYMENT) || plan.getSendsPayment()) {
        requests.sendToKey(event, /* isRepeat= */ true);
      }
    }
    // The next holder does not reply, and it accepts the deposit once the order is purged.
    if (requests.call(client -> client.describe(orderId)).isPresent()) {
      requests.requestDeposit(/* isRepeat= */ true);
    }
    trace.addViews(
        describeRuns(Stage.STAGE_SUCCEEDED).addAllEvents(requests.listEvents(successorId)));
    finishRun(successorId);
  }

  private void finishRun(String runId) throws InterruptedException {
    requests.pollUntil(
        client -> client.send(runId, FINISH, "", FINISH_ID),
        result -> !(result instanceof SendResult.Refused refused && refused.code().isRetryable()));
  }

  private void sendAddress() throws InterruptedException {
    requests.sendToRun(ADDRESS, "address-" + trace.getSendsCount());
  }

  private void waitForLabel(String runId, String value) throws InterruptedException {
    requests.waitForRun(runId, value, run -> value.equals(run.labels().get(LABEL)));
  }

  private void sleepRandomly() throws InterruptedException {
    environment.sleep(Duration.ofMillis(environment.getRandom().nextInt(MAX_PAUSE_MILLIS)));
  }

  private void recordView(Stage stage) throws InterruptedException {
    OrderView.Builder view = describeRuns(stage).addAllEvents(requests.listEvents(orderId));
    if (stage == Stage.STAGE_SHIPPED) {
      // The key records a refusal after the run has answered.
      requests.pollUntil(
          client -> client.describeKey(orderId), key -> key.orElseThrow().queuedCount() == 0);
      view.addAllKeyDeadLetters(requests.listKeyDeadLetters());
    }
    trace.addViews(view);
  }

  private OrderView.Builder describeRuns(Stage stage) throws InterruptedException {
    Optional<RunInfo> order = requests.call(client -> client.describe(orderId));
    Optional<RunInfo> child = requests.call(client -> client.describe(childId));
    return OrderView.newBuilder()
        .setStage(stage)
        .setAnsweredMillis(environment.getTimeMillis())
        .setState(order.map(run -> run.state().name()).orElse(""))
        .setChildState(child.map(run -> run.state().name()).orElse(""))
        .setLabel(order.map(run -> run.labels().get(LABEL)).orElse(""))
        .setResult(
            order.flatMap(RunInfo::result).map(value -> value.decode(String.class)).orElse(""));
  }
}
