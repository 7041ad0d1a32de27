package dev.mailrun.examples;

import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowContext;

/**
 * Makes one commit after another: after a {@code begin} event, it adds up {@code item} events, one
 * in each wait, and passes the sum through sequential steps.
 */
public final class PipelineWorkflow implements Workflow<PipelineWorkflow.Input, Long> {
  public static final String NAME = "pipeline";
  public static final EventKey<Long> BEGIN = EventKey.of("begin", Long.class);
  public static final EventKey<Long> ITEM = EventKey.of("item", Long.class);

  /** The numbers of waits for an item, and of steps. */
  public record Input(int itemCount, int stepCount) {}

  @Override
  public Long run(WorkflowContext context, Input input) {
    long value = context.waitFor(BEGIN).payload();
    for (int count = 0; count < input.itemCount(); count++) {
      value += context.waitFor(ITEM).payload();
    }
    for (int count = 0; count < input.stepCount(); count++) {
      long previous = value;
      value = context.step("transform", Long.class, step -> transformValue(previous));
    }
    return value;
  }

  /** Returns the result of one step. */
  public static long transformValue(long value) {
    return 31 * value + 1;
  }
}
