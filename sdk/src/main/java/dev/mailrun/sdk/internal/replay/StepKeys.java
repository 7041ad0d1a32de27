package dev.mailrun.sdk.internal.replay;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mailrun.protocol.KeyScheme;
import dev.mailrun.protocol.NamedNumber;
import dev.mailrun.protocol.ScopeRecord;
import dev.mailrun.protocol.Task;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Derives the idempotency keys of one generation's steps.
 *
 * <p>Two workers never use different keys for one step. The first commit fixes the scheme, and a
 * run that has recorded one goes only to workers that support it. Before that commit, a single step
 * has index 0 in both schemes. A parallel group starts only after {@code OCCURRENCE} is durable,
 * and that is not chosen if another worker may have started the group with {@code POSITION}.
 *
 * <p>The record of a scope holds the counts of the names that it has used. If those are too many,
 * all counts restart in a new epoch. That depends only on the handler's calls, so every execution
 * does it at the same point.
 */
final class StepKeys implements ScopedState {
  private static final int MAX_NAMES_PER_SCOPE = 64;

  private record Counter(String name, int stepCount, int lastUsePosition) {}

  private final KeyScheme scheme;

  /** In the order of last use. */
  private SequencedMap<String, Counter> countersByName = new LinkedHashMap<>();

  private int epoch;

  /** Exceeds {@link #epoch} after a record has undone restarts, whose keys steps may have used. */
  private int maxEpoch;

  /** The epoch of the last record that the handler has passed. */
  private int recordedEpoch;

  /**
   * The counts without the restarts since the last record, or null if there was none. Code that had
   * no such loop or scope may have written the history, and its next record then continues these.
   */
  private @Nullable SequencedMap<String, Counter> countersWithoutRestart;

  StepKeys(Task task) {
    this.scheme = selectScheme(task);
  }

  static KeyScheme selectScheme(Task task) {
    if (task.getKeyScheme() != KeyScheme.KEY_SCHEME_UNSPECIFIED) {
      return task.getKeyScheme();
    }
    if (!isSelectingScheme(task)) {
      return KeyScheme.KEY_SCHEME_POSITION;
    }
    return task.getInheritsPositionKeys()
        ? KeyScheme.KEY_SCHEME_INHERITED_POSITION
        : KeyScheme.KEY_SCHEME_OCCURRENCE;
  }

  /** Returns whether the first commit of {@code task} must record a scheme. */
  static boolean isSelectingScheme(Task task) {
    return task.getKeyScheme() == KeyScheme.KEY_SCHEME_UNSPECIFIED
        && task.getStateMachineVersion() >= 2
        && task.getHistoryLength() == 0
        && !task.getEarlierBuilds().getPositionKeys();
  }

  /** Returns the number that distinguishes the next step from the others with {@code name}. */
  long allocateIndex(String name, int branchIndex, HistoryCursor cursor) {
    if (scheme != KeyScheme.KEY_SCHEME_OCCURRENCE) {
      return (long) cursor.getKeyPosition() + branchIndex;
    }
    if (countersWithoutRestart != null) {
      var unused = countStep(countersWithoutRestart, name, cursor.getPosition());
    }
    return ((long) epoch << Integer.SIZE) + countStep(countersByName, name, cursor.getPosition());
  }

  /** Returns the number of earlier steps with {@code name}. */
  private static int countStep(SequencedMap<String, Counter> counters, String name, int position) {
    Counter counter = counters.get(name);
    int stepCount = counter == null ? 0 : counter.stepCount();
    counters.putLast(name, new Counter(name, stepCount + 1, position));
    return stepCount;
  }

  /** Starts a new epoch if too many names were used from {@code startPosition} on. */
  void limitNameCount(int startPosition) {
    if (countersByName.size() > MAX_NAMES_PER_SCOPE
        && getCountersUsedFrom(startPosition, MAX_NAMES_PER_SCOPE + 1).size()
            > MAX_NAMES_PER_SCOPE) {
      if (countersWithoutRestart == null) {
        countersWithoutRestart = countersByName;
      }
      countersByName = new LinkedHashMap<>();
      epoch = ++maxEpoch;
    }
  }

  @Override
  public void saveState(ScopeRecord.Builder scope) {
    scope.setKeyEpoch(epoch);
    for (Counter counter : getCountersUsedFrom(scope.getStartPosition(), Integer.MAX_VALUE)) {
      scope.addStepCounts(
          NamedNumber.newBuilder().setName(counter.name()).setNumber(counter.stepCount()));
    }
  }

  @Override
  public void restoreState(ScopeRecord scope) {
    if (countersWithoutRestart != null && scope.getKeyEpoch() == recordedEpoch) {
      countersByName = countersWithoutRestart;
    } else if (epoch != scope.getKeyEpoch()) {
      countersByName.clear();
    }
    countersWithoutRestart = null;
    epoch = scope.getKeyEpoch();
    if (epoch != recordedEpoch) {
      recordedEpoch = epoch;
      maxEpoch = epoch;
    }
    for (NamedNumber count : scope.getStepCountsList()) {
      String name = count.getName();
      countersByName.putLast(name, new Counter(name, count.getNumber(), scope.getStartPosition()));
    }
  }

  private List<Counter> getCountersUsedFrom(int startPosition, int maxCount) {
    List<Counter> counters = new ArrayList<>();
    for (Counter counter : countersByName.sequencedValues().reversed()) {
      if (counter.lastUsePosition() < startPosition || counters.size() == maxCount) {
        break;
      }
      counters.add(counter);
    }
    return counters;
  }

  static String formatKey(RunIdentity run, String name, long index) {
    String identity =
        run.instanceId() + "/" + run.generation() + "/" + index + "/" + run.runId().length();
    return UUID.nameUUIDFromBytes((identity + "/" + run.runId() + name).getBytes(UTF_8)).toString();
  }
}
