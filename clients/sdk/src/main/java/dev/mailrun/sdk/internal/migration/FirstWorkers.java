package dev.mailrun.sdk.internal.migration;

import static dev.mailrun.sdk.workflow.ReplayAssumption.LAST_WORKER_WAS_0_1_0;
import static dev.mailrun.sdk.workflow.ReplayAssumption.LAST_WORKER_WAS_0_2_0;

import dev.mailrun.protocol.EarlierBuilds;
import dev.mailrun.protocol.Task;
import dev.mailrun.sdk.workflow.ReplayAssumption;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Handles a generation whose first step a worker of either 0.1.0 or 0.2.0 may have started. They
 * differ in their idempotency keys, and in how they decode the input.
 */
public final class FirstWorkers {
  private FirstWorkers() {}

  /** Returns why the run of {@code task} must park, or null if it need not. */
  public static @Nullable AmbiguousHistoryException findAmbiguity(
      Task task, Set<ReplayAssumption> assumptions) {
    return task.getFirstWorkerUnknown()
            && !assumptions.contains(LAST_WORKER_WAS_0_1_0)
            && !assumptions.contains(LAST_WORKER_WAS_0_2_0)
        ? new AmbiguousHistoryException(
            "a worker of 0.1.0 or of 0.2.0 may have started the first step of this generation, and their idempotency keys differ",
            LAST_WORKER_WAS_0_1_0,
            LAST_WORKER_WAS_0_2_0)
        : null;
  }

  /** Returns {@code task} with a lost build of 0.1.0, if {@code assumptions} name one. */
  public static Task applyAssumptions(Task task, Set<ReplayAssumption> assumptions) {
    return task.getFirstWorkerUnknown() && assumptions.contains(LAST_WORKER_WAS_0_1_0)
        ? task.toBuilder()
            .setEarlierBuilds(EarlierBuilds.newBuilder().setPositionKeys(true))
            .build()
        : task;
  }
}
