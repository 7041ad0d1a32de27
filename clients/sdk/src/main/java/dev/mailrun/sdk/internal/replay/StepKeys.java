package dev.mailrun.sdk.internal.replay;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mailrun.protocol.KeyContext;
import dev.mailrun.protocol.KeyScheme;
import dev.mailrun.protocol.NamedNumber;
import dev.mailrun.protocol.ScopeRecord;
import dev.mailrun.protocol.Task;
import dev.mailrun.sdk.internal.migration.AmbiguousHistoryException;
import dev.mailrun.sdk.workflow.ReplayAssumption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Derives the idempotency keys of one generation's steps.
 *
 * <p>Two workers never use different keys for one step. The first commit fixes the scheme. Before
 * that commit, a single step has index 0 in both schemes. A parallel group starts only after {@code
 * OCCURRENCE} is durable, and that is not chosen if another worker may have started the group with
 * {@code POSITION}.
 *
 * <p>The record of a scope holds the counts of the names that it has used. If those are too many,
 * all counts restart in a new epoch. That depends only on the handler's calls, so every execution
 * does it at the same point. A loop or scope that a deploy has added restarts nothing once it has
 * passed a {@link KeyContext} of the earlier code, which may have started the next step.
 */
final class StepKeys implements ScopedState {
  private static final int MAX_NAMES_PER_SCOPE = 64;

  private record Counter(String name, int stepCount, int lastUsePosition) {}

  private record EnclosingScope(int nameHash, boolean mayRestart) {}

  private final KeyScheme scheme;

  private final List<EnclosingScope> enclosingScopes = new ArrayList<>();

  /** In the order of last use. */
  private SequencedMap<String, Counter> countersByName = new LinkedHashMap<>();

  private int epoch;

  /** Exceeds {@link #epoch} after a record has undone restarts, whose keys steps may have used. */
  private int maxEpoch;

  /** The epoch of the last record that the handler has passed. */
  private int recordedEpoch;

  /** The start position of the first record of {@link #recordedEpoch}, or -1 for epoch 0. */
  private int epochStartPosition = -1;

  /**
   * The counts without the restarts since the last record, or null if there was none. Code that had
   * no such loop or scope may have written the history, and its next record then continues these.
   */
  private @Nullable SequencedMap<String, Counter> countersWithoutRestart;

  /** Whether the last context has listed a loop or scope that the handler had not entered. */
  private boolean lacksRecordedScope;

  /** Whether an SDK without contexts has recorded the last step, which would have had one. */
  private boolean isContextMissing;

  private final Set<ReplayAssumption> assumptions;

  StepKeys(Task task, Set<ReplayAssumption> assumptions) {
    this.assumptions = assumptions;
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

  void enterScope(String name) {
    enclosingScopes.add(new EnclosingScope(name.hashCode(), true));
  }

  void exitScope() {
    enclosingScopes.removeLast();
  }

  /** Returns the context for a new step entry or record, or null if it needs none. */
  @Nullable KeyContext createContext() {
    boolean isNeeded = countersByName.size() > MAX_NAMES_PER_SCOPE || epoch != recordedEpoch;
    for (EnclosingScope scope : enclosingScopes) {
      isNeeded |= !scope.mayRestart();
    }
    if (!isNeeded) {
      return null;
    }
    KeyContext.Builder context = KeyContext.newBuilder().setEpoch(epoch);
    for (EnclosingScope scope : enclosingScopes) {
      if (scope.mayRestart()) {
        context.addScopeNameHashes(scope.nameHash());
      }
    }
    return context.build();
  }

  /** Adopts the context of a step entry that the handler has passed. */
  void applyStepContext(@Nullable KeyContext context) {
    boolean isMissing = context == null && createContext() != null;
    if (isMissing && assumptions.contains(ReplayAssumption.LOOPS_ADDED)) {
      applyContext(KeyContext.newBuilder().setEpoch(recordedEpoch).build());
    } else {
      applyContext(context);
      isContextMissing = isMissing && !assumptions.contains(ReplayAssumption.LOOPS_UNCHANGED);
    }
  }

  /**
   * Parks the run, at the end of its history, if a lost task may have started the next step with
   * either of two keys: that after the last restart, or that of code without the loop or scope.
   */
  void requireKnownKeys(HistoryCursor cursor) {
    Task task = cursor.getTask();
    if (isContextMissing
        && countersWithoutRestart != null
        && task.hasEarlierBuilds()
        && cursor.hasOnlyMarkersFrom(task.getHistoryLength())) {
      throw cursor.crash(
          new AmbiguousHistoryException(
              "a lost worker of 0.2.0 may have started the next step, whose idempotency key depends on whether it had the enclosing loop or scope",
              ReplayAssumption.LOOPS_UNCHANGED,
              ReplayAssumption.LOOPS_ADDED));
    }
  }

  /** Adopts the context of a step entry or record. */
  private void applyContext(@Nullable KeyContext context) {
    isContextMissing = false;
    enclosingScopes.replaceAll(
        scope ->
            new EnclosingScope(
                scope.nameHash(),
                context == null || context.getScopeNameHashesList().contains(scope.nameHash())));
    lacksRecordedScope =
        context != null
            && !enclosingScopes.stream()
                .map(EnclosingScope::nameHash)
                .toList()
                .containsAll(context.getScopeNameHashesList());
    if (context != null) {
      undoRestarts(context.getEpoch());
      maxEpoch = Math.max(maxEpoch, context.getEpoch());
    }
  }

  /**
   * Returns whether the writer of the last context may have started the next step after a restart
   * that this handler cannot repeat.
   */
  boolean lacksRecordedScope() {
    return lacksRecordedScope;
  }

  /** Undoes the restarts since the last record if the code that used {@code usedEpoch} had none. */
  private void undoRestarts(int usedEpoch) {
    if (countersWithoutRestart != null && usedEpoch == recordedEpoch) {
      countersByName = countersWithoutRestart;
      countersWithoutRestart = null;
      epoch = recordedEpoch;
    }
  }

  /** Starts a new epoch if the innermost scope, from {@code startPosition}, has too many names. */
  void limitNameCount(int startPosition) {
    if (countersByName.size() > MAX_NAMES_PER_SCOPE
        && enclosingScopes.getLast().mayRestart()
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
    KeyContext context = createContext();
    if (context != null) {
      scope.setKeyContext(context);
    }
    // Code without the loop that began the epoch learns of it from this record alone.
    int startPosition = scope.getStartPosition();
    boolean isFirstOfEpoch = epoch != recordedEpoch || startPosition <= epochStartPosition;
    for (Counter counter :
        getCountersUsedFrom(isFirstOfEpoch ? 0 : startPosition, Integer.MAX_VALUE)) {
      var count = NamedNumber.newBuilder().setName(counter.name()).setNumber(counter.stepCount());
      if (counter.lastUsePosition() >= startPosition) {
        scope.addStepCounts(count);
      } else {
        scope.addEarlierStepCounts(count);
      }
    }
  }

  @Override
  public void restoreState(ScopeRecord scope) {
    applyContext(scope.hasKeyContext() ? scope.getKeyContext() : null);
    undoRestarts(scope.getKeyEpoch());
    if (epoch != scope.getKeyEpoch()) {
      countersByName.clear();
      putCounts(scope.getEarlierStepCountsList(), scope.getStartPosition());
    }
    countersWithoutRestart = null;
    epoch = scope.getKeyEpoch();
    if (epoch != recordedEpoch) {
      recordedEpoch = epoch;
      maxEpoch = epoch;
      epochStartPosition = scope.getStartPosition();
    }
    putCounts(scope.getStepCountsList(), scope.getStartPosition());
  }

  private void putCounts(List<NamedNumber> counts, int position) {
    for (NamedNumber count : counts) {
      String name = count.getName();
      countersByName.putLast(name, new Counter(name, count.getNumber(), position));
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
    int generation = run.taskGeneration() - run.resetCount();
    String suffix = run.keyResetNumber() == 0 ? "" : "." + run.keyResetNumber();
    String identity =
        run.instanceId() + "/" + generation + suffix + "/" + index + "/" + run.runId().length();
    return UUID.nameUUIDFromBytes((identity + "/" + run.runId() + name).getBytes(UTF_8)).toString();
  }
}
