package dev.mailrun.server.dispatch;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Decides whether the workers of a workflow reach other nodes, but not this one.
 *
 * <p>The lack of a worker does not show that: the last one may have died, and its replacement may
 * have hundreds of handshakes to do. A successor would wait for it just as long. Only a worker can
 * tell its own queue from a broken path, so the verdict needs its report of a failed attempt.
 */
final class WorkerReachability {
  /** A referred worker that is idle and has a path attaches in fewer rounds than this. */
  private static final int UNREACHABLE_ROUNDS = 3;

  private static final class Absence {
    /** The recent rounds in which workers answered other nodes, and none answered this one. */
    int missedRoundCount;

    boolean hasFailedAttempt;
  }

  private final Map<String, Absence> absencesByWorkflow = new HashMap<>();
  private Set<String> sightedWorkflows = new HashSet<>();
  private Set<String> previouslySightedWorkflows = Set.of();

  boolean isUnreachable() {
    return absencesByWorkflow.values().stream()
        .anyMatch(
            absence -> absence.hasFailedAttempt && absence.missedRoundCount >= UNREACHABLE_ROUNDS);
  }

  /** Returns whether this node still lacks a worker of {@code workflow} that it has needed. */
  boolean isWorkerAbsent(String workflow) {
    return absencesByWorkflow.containsKey(workflow);
  }

  /** Notes that another node has had a worker of {@code workflow} later than was known. */
  void recordSighting(String workflow) {
    sightedWorkflows.add(workflow);
  }

  void recordResponsiveWorker(String workflow) {
    absencesByWorkflow.remove(workflow);
  }

  /**
   * Counting starts only if {@code needsWorker}, but continues after the leaderships have left. One
   * round without a sighting is no evidence: jitter can move a peer's gossip into the next round.
   *
   * @param assumesFailure whether some worker of {@code workflow} would report no failed attempt
   */
  void recordRoundWithoutWorker(String workflow, boolean needsWorker, boolean assumesFailure) {
    Absence absence = absencesByWorkflow.get(workflow);
    if (sightedWorkflows.contains(workflow) && (needsWorker || absence != null)) {
      absence = absencesByWorkflow.computeIfAbsent(workflow, _ -> new Absence());
      absence.missedRoundCount = Math.min(absence.missedRoundCount + 1, 2 * UNREACHABLE_ROUNDS);
      absence.hasFailedAttempt |= assumesFailure;
    } else if (absence != null
        && !previouslySightedWorkflows.contains(workflow)
        && --absence.missedRoundCount == 0) {
      absencesByWorkflow.remove(workflow);
    }
  }

  /** Notes that a worker of the workflows with {@code workflowHashes} could not reach this node. */
  void recordFailedAttempt(Set<Integer> workflowHashes) {
    absencesByWorkflow.forEach(
        (workflow, absence) ->
            absence.hasFailedAttempt |= workflowHashes.contains(workflow.hashCode()));
  }

  void endRound() {
    previouslySightedWorkflows = sightedWorkflows;
    sightedWorkflows = new HashSet<>();
  }
}
