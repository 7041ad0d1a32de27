package dev.mailrun.simulator;

import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** What a simulation does between forming its cluster and checking its history. */
enum Scenario {
  RACE(RandomScenarios::runRace),
  DUPLICATES(RandomScenarios::runDuplicates),
  STORM(RandomScenarios::runStorm),
  MIXED(RandomScenarios::runMixed),
  RECONFIGURATION(RandomScenarios::runReconfiguration),
  SUSTAINED_RACE(RandomScenarios::runSustainedRace),
  HELD_BACK_APPEND(ReportedFaults::holdBackAppendOfDeposedLeader),
  UNCOMMITTED_EXPIRY(ReportedFaults::reelectLeaderWithUncommittedExpiry),
  THREE_TIMEOUTS(ReportedFaults::sendAfterThreeTimeouts),
  WORKERS_DOWN(ReportedFaults::sendWhileWorkersAreDown),
  WORKER_KILLS(ReportedFaults::killWorkersDuringWait),
  DROPPED_DELIVERY(ReportedFaults::dropConnectionBeforeDelivery),
  BUSY_COMPLETION(ReportedFaults::floodCompletingRun),
  EXTREME_TIMEOUTS(ReportedFaults::waitWithExtremeTimeouts);

  private static final List<Scenario> DEFAULT_ROTATION =
      List.of(RACE, DUPLICATES, STORM, MIXED, RECONFIGURATION);

  @SuppressWarnings("ImmutableEnumChecker") // A reference to a static method has no state.
  private final Consumer<Simulation> script;

  Scenario(Consumer<Simulation> script) {
    this.script = script;
  }

  /** Returns the scenario of a seed for which none was named. */
  static Scenario getDefault(long seed) {
    return DEFAULT_ROTATION.get(Math.floorMod(seed, DEFAULT_ROTATION.size()));
  }

  void run(Simulation simulation) {
    script.accept(simulation);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
