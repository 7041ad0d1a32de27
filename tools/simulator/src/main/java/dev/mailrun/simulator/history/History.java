package dev.mailrun.simulator.history;

import dev.mailrun.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;

/** The scripts and the observations of all runs of a simulation. */
public final class History {
  private final Scheduler scheduler;
  private final Supplier<Duration> maxClockLag;
  private final Map<String, RunHistory> runs = new LinkedHashMap<>();
  private long stepExecutionCount;

  /** {@code maxClockLag} is zero unless overlapping suspensions may make cluster time lag. */
  public History(Scheduler scheduler, Supplier<Duration> maxClockLag) {
    this.maxClockLag = maxClockLag;
    this.scheduler = scheduler;
  }

  public RunHistory addRun(List<Operation> script) {
    RunHistory run = new RunHistory("run-" + runs.size(), script, scheduler, maxClockLag);
    runs.put(run.getRunId(), run);
    return run;
  }

  public RunHistory getRun(String runId) {
    return Objects.requireNonNull(runs.get(runId), runId);
  }

  public Collection<RunHistory> getRuns() {
    return runs.values();
  }

  public long createStepResult() {
    return ++stepExecutionCount;
  }

  public long countOutcomes(Class<? extends Outcome> type) {
    return runs.values().stream()
        .flatMap(run -> run.operations.stream())
        .filter(record -> type.isInstance(record.outcome))
        .count();
  }

  public long countSends() {
    return runs.values().stream().mapToLong(run -> run.sends.size()).sum();
  }
}
