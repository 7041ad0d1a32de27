package dev.mailrun.sdk.internal.replay;

import dev.mailrun.protocol.Permit;
import dev.mailrun.protocol.PermitRequest;
import dev.mailrun.protocol.StepLimit;
import dev.mailrun.protocol.StepLimits;
import dev.mailrun.sdk.workflow.StepOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Selects the next steps of a round that start together. Without limits that is all of them, and
 * otherwise those before the first one that the task's permit does not cover.
 */
final class StepBatch {
  private StepBatch() {}

  /** Selects the longest prefix of {@code remaining} that may start with {@code permit}. */
  static List<StepBranch> selectPrefix(
      List<StepBranch> remaining, @Nullable Permit permit, Predicate<StepBranch> needsPermit) {
    int usedCount = 0;
    int endIndex = 0;
    for (StepBranch branch : remaining) {
      if (needsPermit.test(branch)) {
        if (permit == null || usedCount == permit.getStepCount() || !covers(permit, branch)) {
          break;
        }
        usedCount++;
      }
      endIndex++;
    }
    return endIndex == remaining.size() ? remaining : remaining.subList(0, endIndex);
  }

  /** Another build may have requested the permit, for other limits or higher values. */
  private static boolean covers(Permit permit, StepBranch branch) {
    // The worker waits for the start time only after the commit of an announcement.
    if (permit.getStartDelayNanos() > 0 && !branch.step().options().isAtMostOnce()) {
      return false;
    }
    return listLimits(branch).stream()
        .allMatch(
            limit ->
                permit.getLimitsList().stream()
                    .anyMatch(
                        issued ->
                            StepLimits.formatId(issued).equals(StepLimits.formatId(limit))
                                && StepLimits.getValue(issued) <= StepLimits.getValue(limit)));
  }

  /** Creates the request for the first of {@code remaining}, and those like it that follow. */
  static PermitRequest createRequest(
      List<StepBranch> remaining, boolean isCancellable, int stateMachineVersion) {
    List<StepLimit> limits = listLimits(remaining.getFirst());
    List<StepBranch> branches =
        remaining.stream()
            .filter(StepBranch::hasLimit)
            .limit(StepLimits.MAX_REQUESTED_PERMITS)
            .takeWhile(branch -> listLimits(branch).equals(limits))
            .toList();
    boolean announcesSteps =
        stateMachineVersion >= StepLimits.START_DELAY_VERSION
            && branches.stream().allMatch(branch -> branch.step().options().isAtMostOnce());
    return PermitRequest.newBuilder()
        .setStepName(remaining.getFirst().step().name())
        .addAllLimits(limits)
        .setStepCount(branches.size())
        .setAnnouncesSteps(announcesSteps)
        .setCancellable(isCancellable)
        .build();
  }

  private static List<StepLimit> listLimits(StepBranch branch) {
    List<StepLimit> limits = new ArrayList<>(2);
    StepOptions.ConcurrencyLimit concurrency = branch.step().options().concurrencyLimit();
    if (concurrency != null) {
      limits.add(
          StepLimit.newBuilder().setName(concurrency.name()).setCount(concurrency.count()).build());
    }
    StepOptions.RateLimit rate = branch.step().options().rateLimit();
    if (rate != null) {
      limits.add(
          StepLimit.newBuilder().setName(rate.name()).setPerSecond(rate.perSecond()).build());
    }
    return limits;
  }
}
