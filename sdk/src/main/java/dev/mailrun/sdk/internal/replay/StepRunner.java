package dev.mailrun.sdk.internal.replay;

import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.StepEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Replays or executes one attempt of each step of a group. The entries are recorded in branch
 * order, so a history does not depend on which attempt finished first.
 */
record StepRunner(HistoryCursor cursor, HandlerGate gate, HandlerEnvironment environment) {

  /** Stores each branch's entry in {@code outcomes}, at the index of the branch. */
  void runAttempts(List<StepBranch> branches, StepEntry[] outcomes) {
    for (int index = 0; index < branches.size(); index++) {
      HistoryEntry recorded = cursor.peek();
      if (recorded == null) {
        record(branches.subList(index, branches.size()), outcomes);
        return;
      }
      StepBranch branch = branches.get(index);
      outcomes[branch.index()] = replay(branch, recorded);
    }
  }

  private StepEntry replay(StepBranch branch, HistoryEntry recorded) {
    StepEntry entry = recorded.getStep();
    if (!entry.getName().equals(branch.step().name()) || entry.getBranchIndex() != branch.index()) {
      throw cursor.diverge(recorded, Failures.describeStep(branch.step().name(), branch.index()));
    }
    cursor.advance();
    return entry;
  }

  private void record(List<StepBranch> branches, StepEntry[] outcomes) {
    cursor.prepareStep();
    gate.enterStep();
    List<StepEntry> entries;
    try {
      StepBranch first = branches.getFirst();
      entries =
          branches.size() == 1 && first.step().options().attemptTimeout() == null
              ? List.of(first.execute())
              : executeConcurrently(branches);
    } catch (ExecutionException e) {
      throw cursor.crash(e.getCause() == null ? e : e.getCause());
    } catch (InterruptedException | RuntimeException | Error e) {
      // A handler that caught this would go on without the step's entry.
      throw cursor.crash(e);
    } finally {
      gate.exitStep();
    }
    for (StepEntry entry : entries) {
      outcomes[entry.getBranchIndex()] = entry;
      cursor.append(HistoryEntry.newBuilder().setStep(entry).build());
    }
  }

  private List<StepEntry> executeConcurrently(List<StepBranch> branches)
      throws InterruptedException, ExecutionException {
    List<FutureTask<StepEntry>> attempts = new ArrayList<>(branches.size());
    List<Integer> timeoutOrder = new ArrayList<>(branches.size());
    long startNanos = environment.nanoClock().getAsLong();
    try {
      for (StepBranch branch : branches) {
        timeoutOrder.add(attempts.size());
        attempts.add(new FutureTask<>(() -> branch.execute()));
        environment.executor().execute(attempts.getLast());
      }
      timeoutOrder.sort(Comparator.comparingLong(index -> getTimeoutNanos(branches.get(index))));
      var entries = new StepEntry[branches.size()];
      for (int index : timeoutOrder) {
        entries[index] = awaitAttempt(branches.get(index), attempts.get(index), startNanos);
      }
      return List.of(entries);
    } finally {
      attempts.forEach(attempt -> attempt.cancel(true));
    }
  }

  private StepEntry awaitAttempt(StepBranch branch, FutureTask<StepEntry> attempt, long startNanos)
      throws InterruptedException, ExecutionException {
    long elapsedNanos = environment.nanoClock().getAsLong() - startNanos;
    try {
      return attempt.get(getTimeoutNanos(branch) - elapsedNanos, TimeUnit.NANOSECONDS);
    } catch (TimeoutException e) {
      attempt.cancel(true);
      String message = "exceeded attemptTimeout " + branch.step().options().attemptTimeout();
      return branch.createFailure(new TimeoutException(message), true);
    }
  }

  private static long getTimeoutNanos(StepBranch branch) {
    Duration timeout = branch.step().options().attemptTimeout();
    return timeout == null ? Long.MAX_VALUE : TimeUnit.NANOSECONDS.convert(timeout);
  }
}
