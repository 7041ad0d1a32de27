package dev.mailrun.simulator.reset;

import static java.util.Objects.requireNonNull;

import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.PayloadDecodeException;
import dev.mailrun.sdk.workflow.ChildFailedException;
import dev.mailrun.sdk.workflow.ChildRequest;
import dev.mailrun.sdk.workflow.ChildRun;
import dev.mailrun.sdk.workflow.ChildStartException;
import dev.mailrun.sdk.workflow.KeyInUseException;
import dev.mailrun.sdk.workflow.Loop;
import dev.mailrun.sdk.workflow.ParentClosePolicy;
import dev.mailrun.sdk.workflow.Received;
import dev.mailrun.sdk.workflow.Step;
import dev.mailrun.sdk.workflow.StepFailedException;
import dev.mailrun.sdk.workflow.StepOptions;
import dev.mailrun.sdk.workflow.TerminalException;
import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Executes the program of an {@link Order}, and returns the payloads of the events that it read.
 */
final class OrderHandler {
  static final EventKey<String> SCAN = EventKey.of("scan", String.class);
  static final EventKey<String> NOTE = EventKey.of("note", String.class);
  static final String SINK_ID = "order-sink";

  private static final StepOptions ONE_ATTEMPT = StepOptions.DEFAULT.withMaxAttempts(1);
  private static final StepOptions THREE_ATTEMPTS =
      StepOptions.DEFAULT
          .withMaxAttempts(3)
          .withBackoff(Duration.ofMillis(5), Duration.ofMillis(20));

  private final WorkflowContext context;
  private final Order order;
  private final List<ChildRun<String>> children = new ArrayList<>();
  private String payloads = "";

  private OrderHandler(WorkflowContext context, Order order) {
    this.context = context;
    this.order = order;
  }

  static List<WorkflowDefinition<?>> createDefinitions(Map<String, Order> ordersById) {
    Workflow<Void, String> handler =
        (context, _) ->
            new OrderHandler(context, requireNonNull(ordersById.get(context.runId())))
                .executeProgram();
    return List.of(
        WorkflowDefinition.of("failing-order", Void.class, handler),
        WorkflowDefinition.of("order-with-follow-up", Void.class, handler)
            .forwardUnreadTo("order-leg"),
        WorkflowDefinition.of("parking-order", Void.class, handler).parkOnFailure(),
        WorkflowDefinition.of(
            "order-leg",
            Void.class,
            (context, _) -> {
              context.sleep(Duration.ofMillis(300));
              return "";
            }),
        WorkflowDefinition.of("rival-order", String.class, OrderHandler::executeRival));
  }

  /** A stack trace has frames of the simulator, which differ between two executions of a seed. */
  private static <T extends RuntimeException> T removeStackTrace(T exception) {
    exception.setStackTrace(new StackTraceElement[0]);
    return exception;
  }

  private static String executeRival(WorkflowContext context, String key) {
    try {
      context.claimKey(key);
    } catch (KeyInUseException _) {
      return "";
    }
    return context.waitFor(SCAN).payload();
  }

  private String executeProgram() {
    try {
      return executeActions();
    } catch (TerminalException e) {
      throw removeStackTrace(e);
    }
  }

  private String executeActions() {
    for (int index = 0; index < order.actions.size(); index++) {
      executeAction(order.actions.get(index), order.actions.get(index) + "-" + index);
    }
    try {
      book();
    } catch (StepFailedException e) {
      if (order.refunds) {
        executeStep("refund");
      }
      throw e;
    }
    for (ChildRun<String> child : children) {
      try {
        child.awaitResult();
      } catch (ChildFailedException _) {
        // Its parent close policy has stopped it.
      }
    }
    return payloads;
  }

  private void executeAction(Order.Action action, String name) {
    switch (action) {
      case READ -> payloads += readScan();
      case READ_BATCH ->
          context
              .waitForBatch(List.of(SCAN), 3, WaitOptions.timeout(Duration.ofDays(1)))
              .forEach(scan -> payloads += scan.payload());
      case REPLY -> {
        Received<String> scan = context.waitFor(SCAN);
        scan.reply(name);
        payloads += scan.payload();
      }
      case UNDECODABLE -> {
        Received<String> scan = context.waitFor(SCAN);
        try {
          scan.payloadAs(Integer.class);
        } catch (PayloadDecodeException _) {
          payloads += scan.payload();
        }
      }
      case STEP -> executeStep(name);
      case LOOP -> runLoop(name, false);
      case LABEL -> {
        // A label that a reset does not revert stays beside the one with the next name.
        context.setLabel(context.randomUuid().toString(), "");
        context.sleep(Duration.ZERO);
      }
      case TIMEOUT ->
          context.waitFor(
              EventKey.of(name, String.class),
              WaitOptions.timeout(Duration.ofMillis(5)).closeOnTimeout());
      case DEADLINE -> context.closeEventAt(EventKey.of(name, String.class), context.startedAt());
      case CLAIM -> context.claimKey(order.getKey());
      case RELEASE -> context.releaseKey(order.getKey());
      case SUBSCRIBE -> context.subscribe("order-topic");
      case CHILD -> startChild(name);
      case SEND -> context.send(SINK_ID, NOTE, name);
    }
  }

  private void startChild(String name) {
    var request =
        new ChildRequest(order.runId + "/" + name, "order-leg", null)
            .withParentClosePolicy(
                order.stopsChildren ? ParentClosePolicy.TERMINATE : ParentClosePolicy.ABANDON);
    try {
      children.add(context.startChild(request, String.class));
    } catch (ChildStartException e) {
      if (!order.wasForced) {
        order.violations.add("child " + name + " is started twice");
      }
    }
  }

  private void book() {
    switch (order.fault) {
      case STEP -> context.parallel(List.of(createStep("book", ONE_ATTEMPT)));
      case RETRIED_STEP -> context.parallel(List.of(createStep("book", THREE_ATTEMPTS)));
      case PARALLEL_STEP ->
          context.parallel(
              List.of(
                  createStep("insure", THREE_ATTEMPTS),
                  createStep("book", THREE_ATTEMPTS.withRateLimit("order-carrier", 50)),
                  createStep("invoice", THREE_ATTEMPTS)));
      case AT_MOST_ONCE_STEP ->
          context.parallel(List.of(createStep("book", StepOptions.DEFAULT.atMostOnce())));
      case STEP_IN_LOOP -> runLoop("last-loop", true);
      case STEP_AFTER_CLOSE -> {
        context.closeMailbox().stream()
            .filter(event -> event.matches(SCAN))
            .forEach(scan -> payloads += scan.payloadAs(String.class));
        context.parallel(List.of(createStep("book", ONE_ATTEMPT)));
      }
      case HANDLER -> {
        if (context.step("read-flag", Boolean.class, _ -> order.isBroken)) {
          throw new TerminalException("The handler of the bad deploy fails");
        }
        executeStep("book");
      }
    }
  }

  private void runLoop(String name, boolean books) {
    record State(int count, String payloads) {}
    Function<State, Loop<State>> body =
        state -> {
          var next = new State(state.count() + 1, state.payloads() + readScan());
          executeStep(books && next.count() == 3 ? "book" : name + "-" + next.count());
          return next.count() == 4 ? Loop.exit(next) : Loop.next(next);
        };
    payloads += context.loop(name, State.class, new State(0, ""), body).payloads();
  }

  private String readScan() {
    return context.waitFor(SCAN).payload();
  }

  private void executeStep(String name) {
    context.parallel(List.of(createStep(name, THREE_ATTEMPTS)));
  }

  private Step<String> createStep(String name, StepOptions options) {
    return new Step<>(
        name,
        String.class,
        options,
        step -> {
          boolean fails =
              name.equals("book") && order.isBroken && order.fault != Order.Fault.HANDLER;
          order.recordAttempt(name, step.idempotencyKey(), fails);
          if (fails) {
            throw removeStackTrace(new IllegalStateException("The step of the bad deploy fails"));
          }
          return name;
        });
  }
}
