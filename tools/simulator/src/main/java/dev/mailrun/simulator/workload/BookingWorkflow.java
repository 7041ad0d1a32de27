package dev.mailrun.simulator.workload;

import dev.mailrun.sdk.workflow.RunCancelledException;
import dev.mailrun.sdk.workflow.StepFailedException;
import dev.mailrun.sdk.workflow.StepOptions;
import dev.mailrun.sdk.workflow.TerminalException;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.simulator.history.BookingRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * One replay of a handler with failing steps, crashes, compensation and a guarded change. Each
 * generation charges and books once.
 */
public final class BookingWorkflow {
  public static final String NAME = "booking";

  private static final int MAX_FAILED_ATTEMPTS = 2;
  private static final StepOptions OPTIONS =
      StepOptions.DEFAULT.withBackoff(Duration.ofMillis(50), Duration.ofMillis(200));

  /**
   * The code on one worker.
   *
   * @param hasChange whether it replaces the carrier under a version marker
   * @param onEffect gets the run ID between the side effect of a step and its return
   */
  public record Build(boolean hasChange, RandomGenerator random, Consumer<String> onEffect) {}

  private final Build build;
  private final BookingRecord booking;
  private final WorkflowContext context;
  private final int generation;

  private BookingWorkflow(
      Build build, BookingRecord booking, WorkflowContext context, int generation) {
    this.build = build;
    this.booking = booking;
    this.context = context;
    this.generation = generation;
  }

  public static WorkflowDefinition<Integer> createDefinition(
      Build build, Map<String, BookingRecord> bookingsByRunId) {
    return WorkflowDefinition.of(
        NAME,
        Integer.class,
        (context, generation) -> {
          BookingRecord booking = Objects.requireNonNull(bookingsByRunId.get(context.runId()));
          return new BookingWorkflow(build, booking, context, generation).execute();
        });
  }

  private boolean execute() {
    try {
      runSection("order", this::chargeAndBook);
      return generation == BookingRecord.LAST_GENERATION || continueAsNew();
    } catch (RunCancelledException e) {
      executeStep("refund", OPTIONS);
      return continueAsNew();
    } catch (StepFailedException e) {
      context.shield(() -> context.sleep(Duration.ofMillis(200)));
      executeStep("refund", OPTIONS);
      throw removeStackTrace(e);
    }
  }

  /** Half of the runs record their sections as scopes. */
  private void runSection(String name, Runnable section) {
    if (context.runId().hashCode() % 2 == 0) {
      section.run();
    } else {
      context.scope(name, section);
    }
  }

  private void chargeAndBook() {
    runSection("book", this::book);
    runSection("charge", this::charge);
    runSection("ship", this::ship);
  }

  private void book() {
    if (build.hasChange() && context.getVersion("carrier", 1) == 1) {
      executeStep("book-ups", OPTIONS);
    } else {
      executeStep("book-dhl", OPTIONS);
    }
    if (build.hasChange() && context.getVersion("sanctions-check", 1) == 1) {
      executeStep("check-sanctions", OPTIONS);
    }
  }

  private void charge() {
    executeStep("charge", OPTIONS);
    if (booking.pollHandlerCrash()) {
      throw removeStackTrace(new IllegalStateException("the handler crashes"));
    }
    try {
      executeStep("notify", OPTIONS.atMostOnce());
    } catch (StepFailedException e) {
      executeStep("report", OPTIONS);
    }
  }

  private void ship() {
    executeStep("track", OPTIONS.cancellable());
    executeStep("clear-customs", OPTIONS);
    context.sleep(Duration.ofMillis(200));
  }

  private boolean continueAsNew() {
    return context.<Boolean>continueAsNew(generation + 1);
  }

  private void executeStep(String name, StepOptions options) {
    context.step(
        name,
        options,
        step -> {
          boolean fails = step.attempt() <= MAX_FAILED_ATTEMPTS && build.random().nextInt(3) == 0;
          booking.recordAttempt(generation, name, step.idempotencyKey(), !fails);
          build.onEffect().accept(context.runId());
          if (fails) {
            throw removeStackTrace(new IOException("503"));
          }
          if (name.equals("clear-customs") && booking.isRejected()) {
            throw removeStackTrace(new TerminalException("customs rejects the booking"));
          }
        });
  }

  /** A stack trace is stored in the run, and would differ with the caller of the simulator. */
  public static <T extends Exception> T removeStackTrace(T exception) {
    exception.setStackTrace(new StackTraceElement[0]);
    return exception;
  }
}
