package dev.mailrun.sdk;

import dev.mailrun.protocol.LimitStatus;
import dev.mailrun.protocol.PermitRequest;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.StepLimit;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * A step that waits for its rate limit or concurrency limit.
 *
 * @param limits at most one concurrency limit, and then at most one rate limit
 */
public record LimitWaitInfo(String step, Instant requestedAt, List<Limit> limits) {
  /**
   * One limit of the step. The counts are empty if its partition has not answered.
   *
   * @param value attempts a second for a rate limit, and otherwise attempts in progress
   * @param usedCount the permits that are held, or for a rate limit, issued in the last second
   * @param waitingCount an estimate of the steps that wait for it
   */
  public record Limit(
      String name,
      boolean isRateLimit,
      double value,
      OptionalLong usedCount,
      OptionalLong waitingCount) {}

  static LimitWaitInfo fromProto(RunDescription run) {
    PermitRequest request = run.getPermitRequest();
    return new LimitWaitInfo(
        request.getStepName(),
        Instant.ofEpochMilli(request.getRequestedAt()),
        request.getLimitsList().stream().map(limit -> describeLimit(limit, run)).toList());
  }

  private static Limit describeLimit(StepLimit requested, RunDescription run) {
    Optional<LimitStatus> status =
        run.getLimitStatusesList().stream()
            .filter(known -> known.getLimit().hasCount() == requested.hasCount())
            .findAny();
    StepLimit limit = status.map(LimitStatus::getLimit).orElse(requested);
    return new Limit(
        limit.getName(),
        !limit.hasCount(),
        limit.hasCount() ? limit.getCount() : limit.getPerSecond(),
        status.stream().mapToLong(LimitStatus::getUsedCount).findAny(),
        status.stream().mapToLong(LimitStatus::getWaitingCount).findAny());
  }
}
