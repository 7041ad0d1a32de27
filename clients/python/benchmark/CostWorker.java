import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.time.Duration;

/** The Java twin of the workflow in measure_cost.py. Its argument is the workflow's name. */
public class CostWorker {
  public record Plan(int eventCount, int stepCount, boolean interleaved) {}

  public record Item(String id, long cents) {}

  static final EventKey<Item> ITEM = EventKey.of("item", Item.class);

  static long executePlan(WorkflowContext context, Plan plan) {
    long startNanos = System.nanoTime();
    for (int index = 0; index < plan.eventCount(); index++) {
      Item item = context.waitFor(ITEM).payload();
      if (plan.interleaved()) {
        context.step("copy", Item.class, step -> item);
      }
    }
    for (int index = 0; index < plan.stepCount(); index++) {
      context.step("create", Item.class, step -> new Item(step.idempotencyKey(), 950));
    }
    long elapsedNanos = System.nanoTime() - startNanos;
    if (!plan.interleaved()) {
      context.sleep(Duration.ofMillis(20));
    }
    return elapsedNanos;
  }

  public static void main(String[] arguments) throws InterruptedException {
    Worker.builder(ConnectionOptions.of(ConnectionOptions.DEFAULT_ADDRESS))
        .register(WorkflowDefinition.of(arguments[0], Plan.class, CostWorker::executePlan))
        .buildId("cost")
        .maxConcurrentTasks(256)
        .maxCachedHandlers(0)
        .start()
        .awaitTermination();
  }
}
