package dev.mailrun.simulator.history;

import dev.mailrun.sdk.workflow.StepOptions;
import dev.mailrun.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Checks the true times at which the attempts of limited steps start and end. */
public final class LimitChecker {
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

  private final Scheduler scheduler;
  private final Map<String, List<Long>> startNanosByName = new HashMap<>();
  private final Map<String, List<Attempt>> attemptsByName = new HashMap<>();
  private final Set<String> atMostOnceKeys = new HashSet<>();

  /** An attempt stops counting when it ends, or when its worker is lost. */
  private record Attempt(String key, BooleanSupplier isInProgress) {}

  public LimitChecker(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /**
   * Records an attempt that starts now, and fails the simulation if it exceeds a limit of {@code
   * options}.
   */
  public void recordStart(String key, StepOptions options, BooleanSupplier isInProgress) {
    scheduler.trace("attempt", key);
    if (options.isAtMostOnce() && !atMostOnceKeys.add(key)) {
      report("the at-most-once step " + key + " started twice");
    }
    StepOptions.RateLimit rate = options.rateLimit();
    if (rate != null) {
      long nowNanos = scheduler.getNowNanos();
      List<Long> starts = startNanosByName.computeIfAbsent(rate.name(), _ -> new ArrayList<>());
      starts.add(nowNanos);
      long count =
          starts.reversed().stream().takeWhile(start -> nowNanos - start <= SECOND_NANOS).count();
      if (count > 1.2 * rate.perSecond() + 1) {
        report(count + " attempts started in a second under " + rate);
      }
    }
    StepOptions.ConcurrencyLimit concurrency = options.concurrencyLimit();
    if (concurrency != null) {
      List<Attempt> attempts =
          attemptsByName.computeIfAbsent(concurrency.name(), _ -> new ArrayList<>());
      attempts.removeIf(attempt -> !attempt.isInProgress().getAsBoolean());
      attempts.add(new Attempt(key, isInProgress));
      if (attempts.size() > concurrency.count()) {
        report(
            attempts.stream().map(Attempt::key).toList() + " are in progress under " + concurrency);
      }
    }
  }

  /**
   * Throws unless the attempts so far have used 90% of {@code rate}, which had a queue throughout.
   */
  public void checkUtilization(StepOptions.RateLimit rate) {
    List<Long> starts = startNanosByName.getOrDefault(rate.name(), List.of());
    double perSecond = (starts.size() - 1) * 1e9 / (starts.getLast() - starts.getFirst());
    if (perSecond < 0.9 * rate.perSecond()) {
      throw new Violation("limits", "only " + perSecond + " attempts a second under " + rate);
    }
  }

  /** An exception would only fail the attempt. */
  private void report(String description) {
    scheduler.schedule(
        Duration.ZERO,
        () -> {
          throw new Violation("limits", description);
        });
  }
}
