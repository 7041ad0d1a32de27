package dev.mailrun.simulator.reset;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/** The random program of one run, and the effects that its steps have had in the outside world. */
final class Order {
  /** What the handler does before the step that fails. */
  enum Action {
    READ,
    READ_BATCH,
    REPLY,
    UNDECODABLE,
    STEP,
    LOOP,
    LABEL,
    TIMEOUT,
    DEADLINE,
    CLAIM,
    RELEASE,
    SUBSCRIBE,
    CHILD,
    SEND
  }

  /** How the bad deploy fails. */
  enum Fault {
    STEP,
    RETRIED_STEP,
    PARALLEL_STEP,
    AT_MOST_ONCE_STEP,
    STEP_IN_LOOP,
    STEP_AFTER_CLOSE,
    HANDLER
  }

  final String runId;
  final List<Action> actions = new ArrayList<>();
  final Fault fault;
  final boolean refunds;
  final boolean parks;
  final String workflow;
  final boolean stopsChildren;

  boolean isBroken = true;
  boolean wasForced;
  boolean mayHaveNewKeys;

  /** The steps that must not start again, because a reset without force has followed them. */
  final Set<String> finishedSteps = new HashSet<>();

  final Set<String> succeededSteps = new HashSet<>();
  final List<String> violations = new ArrayList<>();
  private final Map<String, String> keysByStep = new HashMap<>();

  Order(String runId, SplittableRandom random) {
    this.runId = runId;
    random
        .ints(random.nextInt(9), 0, Action.values().length)
        .forEach(index -> actions.add(Action.values()[index]));
    fault = Fault.values()[random.nextInt(Fault.values().length)];
    refunds = random.nextInt(4) == 0 && fault != Fault.HANDLER;
    parks = random.nextInt(4) == 0;
    workflow =
        parks ? "parking-order" : random.nextInt(6) == 0 ? "order-with-follow-up" : "failing-order";
    stopsChildren = random.nextInt(3) == 0;
  }

  String getKey() {
    return runId + "/key";
  }

  /** Records an attempt of the step {@code name}, which has its effect unless it {@code fails}. */
  void recordAttempt(String name, String idempotencyKey, boolean fails) {
    if (finishedSteps.contains(name)) {
      violations.add("step " + name + " is repeated after a reset without force");
    }
    if (!keysByStep.computeIfAbsent(name, _ -> idempotencyKey).equals(idempotencyKey)
        && !mayHaveNewKeys) {
      violations.add("step " + name + " has a second idempotency key");
    }
    if (!fails) {
      succeededSteps.add(name);
    }
    if (succeededSteps.containsAll(List.of("book", "refund")) && !wasForced) {
      violations.add("the order is both booked and refunded");
    }
  }

  /** A restore repeats what followed the backup, but with the same idempotency keys. */
  void forgetEffects() {
    finishedSteps.clear();
    succeededSteps.clear();
  }
}
