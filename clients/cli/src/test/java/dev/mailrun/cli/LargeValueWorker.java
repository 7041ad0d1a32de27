package dev.mailrun.cli;

import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;

/** A worker for the node whose address is its argument. Each run holds a value of 1 MiB. */
public final class LargeValueWorker {
  static final EventKey<String> DOCUMENT = EventKey.of("document", String.class);

  private static final int RESULT_LENGTH = (1 << 20) - 2;

  /** Lets every task arrive before the worker has seen a step end. */
  private static final Duration FIRST_STEP_DURATION = Duration.ofSeconds(4);

  private static final AtomicBoolean hasStepEnded = new AtomicBoolean();

  private LargeValueWorker() {}

  public static void main(String[] arguments) throws InterruptedException {
    try (var _ =
        Worker.builder(ConnectionOptions.of(arguments[0]))
            .register(WorkflowDefinition.of("render", String.class, LargeValueWorker::runRender))
            .register(WorkflowDefinition.of("archive", String.class, LargeValueWorker::runArchive))
            .start()) {
      Thread.sleep(Duration.ofMinutes(5));
    }
  }

  private static int runRender(WorkflowContext context, String input) {
    String template = context.step("load", String.class, _ -> input);
    return context.step("render", String.class, _ -> renderDocument(template)).length();
  }

  private static int runArchive(WorkflowContext context, String unusedInput) {
    int length = context.waitFor(DOCUMENT).payload().length();
    context.step("archive", _ -> delayFirstSteps());
    return length;
  }

  private static String renderDocument(String template) throws InterruptedException {
    delayFirstSteps();
    return template.repeat(RESULT_LENGTH);
  }

  private static void delayFirstSteps() throws InterruptedException {
    if (!hasStepEnded.get()) {
      Thread.sleep(FIRST_STEP_DURATION);
      hasStepEnded.set(true);
    }
  }
}
