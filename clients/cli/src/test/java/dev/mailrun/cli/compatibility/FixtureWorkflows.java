package dev.mailrun.cli.compatibility;

import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.workflow.ChildRun;
import dev.mailrun.sdk.workflow.Received;
import dev.mailrun.sdk.workflow.Step;
import dev.mailrun.sdk.workflow.StepFailedException;
import dev.mailrun.sdk.workflow.TerminalException;
import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.time.Duration;
import java.util.List;

/**
 * The handlers of the runs in the fixtures. They stand for users' code, so an existing handler must
 * never change; cover a new feature with a new one.
 */
final class FixtureWorkflows {
  static final EventKey<Integer> AMOUNT = EventKey.of("amount", Integer.class);
  static final EventKey<Integer> PAYMENT = EventKey.of("payment", Integer.class);
  static final EventKey<String> NOTE = EventKey.of("note", String.class);

  /** Records every kind of history entry, and returns the next amount with its recorded values. */
  static final WorkflowDefinition<Integer> ORDER = define("order", FixtureWorkflows::runOrder);

  /** Adds amounts to its input until it reads 0. A negative amount continues it as new. */
  static final WorkflowDefinition<Integer> SUM = define("sum", FixtureWorkflows::runSum);

  /** Sleeps for as many milliseconds as its input says. */
  static final WorkflowDefinition<Integer> SLEEP = define("sleep", FixtureWorkflows::runSleep);

  static final WorkflowDefinition<Integer> FAIL =
      define(
          "fail",
          (_, _) -> {
            throw new TerminalException("out of stock");
          });

  /** A build of {@link #REPAIRED} that crashes, and so parks its runs. */
  static final WorkflowDefinition<Integer> CRASHING =
      define(
          "repaired",
          (_, _) -> {
            throw new IllegalStateException("defect");
          });

  static final WorkflowDefinition<Integer> REPAIRED = define("repaired", FixtureWorkflows::runSum);

  /** No worker hosts it while a fixture is written, so its runs stay runnable. */
  static final WorkflowDefinition<Integer> BACKLOG = define("backlog", FixtureWorkflows::runSum);

  static final List<WorkflowDefinition<?>> WRITER_BUILD =
      List.of(ORDER, SUM, SLEEP, FAIL, CRASHING);
  static final List<WorkflowDefinition<?>> LATER_BUILD =
      List.of(ORDER, SUM, SLEEP, FAIL, REPAIRED, BACKLOG);

  /** {@code recordedValues} is also the run's status value, which an export shows. */
  record OrderResult(int amount, String recordedValues) {}

  private FixtureWorkflows() {}

  private static OrderResult runOrder(WorkflowContext context, Integer input) {
    List<Integer> quotes =
        context.parallel(
            List.of(
                Step.of("quote-air", Integer.class, _ -> input + 1),
                Step.of("quote-sea", Integer.class, _ -> input + 2)));
    String recordedValues =
        List.of(
                quotes,
                context.getVersion("quotes", 1),
                context.currentTime(),
                context.randomUuid(),
                context.newRandom().nextLong(),
                runFailingStep(context),
                runChild(context))
            .toString();
    context.setStatusValue(recordedValues);
    context.waitFor(PAYMENT, WaitOptions.timeout(Duration.ofMillis(1)).closeOnTimeout());
    var amount = (Received<Integer>) context.waitFor(AMOUNT, WaitOptions.timeout(Fixture.CENTURY));
    context.closeMailbox();
    return new OrderResult(amount.payload(), recordedValues);
  }

  private static String runFailingStep(WorkflowContext context) {
    try {
      return context.step(
          "insure",
          String.class,
          _ -> {
            throw new TerminalException("declined");
          });
    } catch (StepFailedException e) {
      return e.failureMessage();
    }
  }

  private static int runChild(WorkflowContext context) {
    String childId = context.runId() + "-child";
    ChildRun<Integer> child = context.startChild(childId, "sum", 10, Integer.class);
    context.send(childId, AMOUNT, 5);
    context.send(childId, AMOUNT, 0);
    return child.awaitResult();
  }

  private static Integer runSum(WorkflowContext context, Integer input) {
    int total = input;
    while (true) {
      int amount = context.waitFor(AMOUNT).payload();
      if (amount <= 0) {
        return amount == 0 ? total : context.<Integer>continueAsNew(total);
      }
      total += context.step("add", Integer.class, _ -> amount);
    }
  }

  private static Integer runSleep(WorkflowContext context, Integer millis) {
    context.sleep(Duration.ofMillis(millis));
    return millis;
  }

  static WorkflowDefinition<Integer> define(String name, Workflow<Integer, ?> handler) {
    return WorkflowDefinition.of(name, Integer.class, handler);
  }
}
