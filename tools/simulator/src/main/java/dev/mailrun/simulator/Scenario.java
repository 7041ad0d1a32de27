package dev.mailrun.simulator;

import dev.mailrun.simulator.cluster.ClusterShape;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** What a simulation does between forming its cluster and checking its history. */
enum Scenario {
  RACE(RandomScenarios::runRace, ClusterShape::drawWithQuota),
  DUPLICATES(RandomScenarios::runDuplicates, ClusterShape::drawWithQuota),
  STORM(RandomScenarios::runStorm),
  MIXED(RandomScenarios::runMixed, ClusterShape::drawWithQuota),
  RECONFIGURATION(RandomScenarios::runReconfiguration),
  LARGE_CLUSTER(RandomScenarios::runLargeCluster, ClusterShape::drawLarge),
  HOST_LOSS(HostLossScenario::run, ClusterShape::drawWithSharedHosts),
  REFILL(RefillScenario::run, RefillScenario::drawShape),
  RETENTION(RetentionScenario::run, RetentionScenario::drawShape),
  ARCHIVE(ArchiveScenario::run, ArchiveScenario::drawShape),
  ARCHIVE_REFILL(ArchiveScenario::runWithRefills, ArchiveScenario::drawRefillShape),
  DEAD_LETTERS(AccountingScenarios::runDeadLetters),
  CHILD_REUSE(AccountingScenarios::runChildReuse, RetentionScenario::drawShape),
  COPIED_NODES(CopyScenarios::startUnforkedCopies),
  FORK(CopyScenarios::startFork),
  FORK_ACROSS_MOVES(CopyScenarios::startForkAcrossMoves, CopyScenarios::drawForkShape),
  FORK_ACROSS_DELIVERIES(ForkDeliveryScenario::run, ClusterShape::drawMedium),
  FORK_ACROSS_TRANSFER(ForkDeliveryScenario::runOneWayTransfer, ClusterShape::drawMedium),
  FORK_FROM_LEARNER(ForkDeliveryScenario::runWithLearnerCopy, ClusterShape::drawMedium),
  RESTORED_FILES(StaleDiskScenarios::restoreFilesWithoutWitness),
  RESTORED_VOLUME(StaleDiskScenarios::restoreVolumeWithoutWitness),
  REBOOTS(RebootScenarios::rebootBesideDeadNode),
  MOVED_VOLUMES(RebootScenarios::moveVolumesBesideDeadNode),
  CONFIRMED_VOLUMES(RebootScenarios::confirmMovedVolumes),
  RESTORED_MAJORITY(RebootScenarios::restoreMajority),
  FAILED_SYNCS(StaleDiskScenarios::losePowerAfterFailedSyncs),
  LOST_CONTROLLERS(LostControllersScenario::run, ClusterShape::drawMedium),
  DEPLOY(DeployScenario::run),
  CANARY(DeployScenario::runCanary, ClusterShape::drawLarge),
  STEPS(StepScenario::run),
  WRONG_CLOCKS(ClockScenarios::runWrongMinority, ClusterShape::drawAnySize),
  CORRECTED_CLOCKS(ClockScenarios::runCorrectedClocks, ClockScenarios::drawCorrectionShape),
  SLOW_RESTART(ClockScenarios::runSlowRestart),
  SUSPENDED_SURVIVOR(ClockScenarios::runSuspendedSurvivor),
  STOPPED_CLOCKS(ClockScenarios::runStoppedClocks),
  ENDED_LAG(ClockScenarios::runEndedLag),
  LOST_MAJORITY(LostMajorityScenario::run, ClusterShape::drawMedium),
  MISSED_SPLIT(RecoveryScenarios::recoverAfterMissedSplit, ClusterShape::drawMedium),
  PARTIAL_REPAIR(RecoveryScenarios::recoverAfterPartialRepair, ClusterShape::drawMedium),
  CUT_OFF_NODES(RecoveryScenarios::recoverWhileCutOff, ClusterShape::drawMedium),
  DAMAGED_MAJORITY(LostMajorityScenario::runWithDamagedDisks, ClusterShape::drawMedium),
  DAMAGED_MAJORITY_WITH_FAULTS(
      LostMajorityScenario::runWithDamagedDisksAndFaults, ClusterShape::drawMedium),
  MISSING_VOLUMES(LostMajorityScenario::runWithMissingVolumes, ClusterShape::drawMedium),
  ID_REUSE(IdReuseScenario::run, IdReuseScenario::drawShape),
  PURGED_RECEIVER(PurgedReceiverScenario::run, IdReuseScenario::drawShape),
  RUN_SENDS(RunSendScenario::run, RunSendScenario::drawShape),
  SEND_ACROSS_BACKUP(SendAcrossBackupScenario::run),
  KEYS(KeyScenarios::runWithFaults, KeyScenarios::drawShape),
  KEY_RESTORE(KeyScenarios::runWithRestore, KeyScenarios::drawShape),
  KEY_EXPIRY(KeyScenarios::runUntilExpiry, KeyScenarios::drawExpiryShape),
  PARKED_RETRY(DispatchScenarios::retryParkedRuns, ClusterShape::drawMedium),
  STEP_CONNECTIVITY(StepScenario::runWithConnectivityFaults, ClusterShape::drawAnySize),
  BUSY_CANARY(DispatchScenarios::waitForBusyCanary),
  DEPARTING_BUILDS(DispatchScenarios::parkAfterEveryBuild),
  ADDED_CATCH(DispatchScenarios::addCatchAfterRestart),
  PIPELINING(PipeliningScenario::run),
  BATCHES(BatchScenario::run),
  LABELS(LabelScenario::run),
  PREFIXES(PrefixScenario::run),
  REPAIR(RepairScenario::run),
  TIMEOUT_HOLD(TimeoutHoldScenario::run),
  REPLIES(ReplyScenario::run, ReplyScenario::drawShape),
  EVENT_DEADLINES(EventDeadlineScenario::run),
  CHILD_POLICIES(ChildPolicyScenario::run),
  RESETS(ResetScenario::run),
  ERASURE(ErasureScenario::run, ErasureScenario::drawShape),
  LIMITS(LimitScenario::runWithFaults),
  LIMIT_QUEUE(LimitScenario::runQueue),
  LIMIT_OUTAGE(LimitScenario::runWithUnavailablePartition, ClusterShape::drawLarge),
  LIMIT_REGIONS(LimitScenario::runAcrossRegions, RegionScenarios::drawThreeReplicas),
  LIMIT_SLOW_LINK(LimitScenario::runOnSlowLink),
  COMBINED(CombinedScenario::run),
  RESTORE(RestoreScenario::run),
  BACKED_UP_MOVES(ContinuousBackupScenario.wrap(RandomScenarios::runReconfiguration)),
  BACKED_UP_KEYS(
      ContinuousBackupScenario.wrap(KeyScenarios::runWithFaults), KeyScenarios::drawShape),
  BACKED_UP_ERASURE(
      ContinuousBackupScenario.wrap(ErasureScenario::run), ErasureScenario::drawShape),
  BACKED_UP_RESETS(ContinuousBackupScenario.wrap(ResetScenario::run)),
  BACKED_UP_LABELS(ContinuousBackupScenario.wrap(LabelScenario::run)),
  BACKED_UP_REPLIES(ContinuousBackupScenario.wrap(ReplyScenario::run), ReplyScenario::drawShape),
  BACKED_UP_ARCHIVE(
      ContinuousBackupScenario.wrap(ArchiveScenario::run), ArchiveScenario::drawShape),
  BACKED_UP_HANDOVERS(BackupHandoverScenario::run, BackupHandoverScenario::drawShape),
  BACKED_UP_STALE_LISTING(
      BackupHandoverScenario::runWithStaleListing, BackupHandoverScenario::drawShape),
  BACKED_UP_LOST_EXPORTER(
      BackupHandoverScenario::runWithLostExporter, BackupHandoverScenario::drawShape),
  BACKED_UP_SLOW_DISKS(BackupHandoverScenario::runWithSlowDisks, BackupHandoverScenario::drawShape),
  BACKED_UP_LOCATION_FAULTS(BackupLocationScenario::run, BackupHandoverScenario::drawShape),
  BACKED_UP_GAPS(ContinuousBackupScenario.wrapDataLoss(RandomScenarios::runMixed)),
  BACKED_UP_RECOVERY(
      ContinuousBackupScenario.wrapDataLoss(LostMajorityScenario::run), ClusterShape::drawMedium),
  FEED_MOVES(FeedScenario.wrap(RandomScenarios::runReconfiguration)),
  FEED_REFILL(FeedScenario.wrap(RefillScenario::run), RefillScenario::drawShape),
  FEED_RESETS(FeedScenario.wrap(ResetScenario::run)),
  FEED_CORRECTION(FeedScenario.wrap(ClockScenarios::runCorrectedClocks)),
  FEED_RECOVERY(FeedScenario.wrapRecovery(LostMajorityScenario::run), ClusterShape::drawMedium),
  FEED_EXPIRY(FeedScenario::runUntilExpiry, RetentionScenario::drawShape),
  RESTORED_VERSIONS(RestoredVersionScenario::run),
  RESTORED_BUILD_LOSS(RestoredVersionScenario::runWithBuildLoss),
  VERSION_CHOICES(VersionChoiceScenario::run),
  CORRECTED_BACKUP(CorrectedBackupScenario::run),
  FORMAT_SWEEP(simulation -> FormatSweepScenario.run(simulation, 1)),
  SWEEP_AFTER_POWER_LOSS(FormatSweepScenario::runWithPowerLoss),
  VERSION_2_RESTORE(simulation -> FormatSweepScenario.run(simulation, 2)),
  BLOCKED_LOG(BlockedLogScenario::run, BlockedLogScenario::drawShape),
  SLOW_READS(ImpairedNodeScenarios::slowReads, ImpairedNodeScenarios::drawShape),
  SLOW_LOG(ImpairedNodeScenarios::slowLog, ImpairedNodeScenarios::drawShape),
  DELAYED_LINK(ImpairedNodeScenarios::delayLink, ImpairedNodeScenarios::drawShape),
  LOSSY_LINK(ImpairedNodeScenarios::losePackets, ImpairedNodeScenarios::drawShape),
  CONGESTED_LINK(ImpairedNodeScenarios::limitBandwidth, ImpairedNodeScenarios::drawShape),
  NO_CLIENT_PATH(ImpairedNodeScenarios::blockClients, ImpairedNodeScenarios::drawShape),
  NO_WORKER_PATH(ImpairedNodeScenarios::blockWorkers, ImpairedNodeScenarios::drawShape),
  NO_PEER_PATH(ImpairedNodeScenarios::blockOnePeer, ImpairedNodeScenarios::drawShape),
  EQUALLY_SLOW(ImpairedNodeScenarios::slowAllNodes, ImpairedNodeScenarios::drawShape),
  ZONE_RETURN(ZoneScenarios::cutAndReturn, ZoneScenarios::drawShape),
  ZONE_SATURATION(ZoneScenarios::returnToSaturatedNodes, ZoneScenarios::drawSaturationShape),
  ZONE_SEND_SATURATION(
      ZoneScenarios::returnToNodesSaturatedBySends, ZoneScenarios::drawSaturationShape),
  ZONE_OVERLOAD(ZoneScenarios::returnBesideOverload, ZoneScenarios::drawOverloadShape),
  REGION_LOSS(RegionScenarios::loseRegion, RegionScenarios::drawShape),
  RESIZE_WITH_FAULTS(RegionScenarios::resizeWithFaults, RegionScenarios::drawThreeReplicas),
  RESIZE_WITH_REGION_LOSS(RegionScenarios::loseRegionInResize, RegionScenarios::drawThreeReplicas),
  MIXED_SPEEDS(MixedSpeedScenario::run, MixedSpeedScenario::drawShape),
  SUSTAINED_RACE(RandomScenarios::runSustainedRace, ClusterShape::drawForHighLoad),
  HELD_BACK_APPEND(ReportedFaults::holdBackAppendOfDeposedLeader),
  UNCOMMITTED_EXPIRY(ReportedFaults::reelectLeaderWithUncommittedExpiry),
  THREE_TIMEOUTS(ReportedFaults::sendAfterThreeTimeouts),
  WORKERS_DOWN(ReportedFaults::sendWhileWorkersAreDown),
  WORKER_KILLS(ReportedFaults::killWorkersDuringWait),
  DROPPED_DELIVERY(ReportedFaults::dropConnectionBeforeDelivery),
  BUSY_COMPLETION(ReportedFaults::floodCompletingRun, ClusterShape::drawForHighLoad),
  EXTREME_TIMEOUTS(ReportedFaults::waitWithExtremeTimeouts);

  /** Their thousands of commands a second cost many times as much as another seed. */
  private static final Set<Scenario> HIGH_LOAD_SCENARIOS =
      EnumSet.of(
          SUSTAINED_RACE, MIXED_SPEEDS, ZONE_SATURATION, ZONE_SEND_SATURATION, ZONE_OVERLOAD);

  /**
   * Every scenario without a high load. The cheap random ones occur six times, and {@link
   * #COMBINED} three times.
   */
  private static final List<Scenario> DEFAULT_ROTATION =
      Stream.of(
              Collections.nCopies(5, List.of(RACE, DUPLICATES, STORM, MIXED, RECONFIGURATION))
                  .stream()
                  .flatMap(List::stream),
              Collections.nCopies(2, COMBINED).stream(),
              Stream.of(values()).filter(scenario -> !HIGH_LOAD_SCENARIOS.contains(scenario)))
          .flatMap(Function.identity())
          .toList();

  @SuppressWarnings("ImmutableEnumChecker") // A reference to a static method has no state.
  private final Consumer<Simulation> script;

  @SuppressWarnings("ImmutableEnumChecker")
  private final Function<RandomGenerator, ClusterShape> drawShape;

  Scenario(Consumer<Simulation> script) {
    this(script, ClusterShape::draw);
  }

  Scenario(Consumer<Simulation> script, Function<RandomGenerator, ClusterShape> drawShape) {
    this.script = script;
    this.drawShape = drawShape;
  }

  /** Returns the scenario of a seed for which none was named. */
  static Scenario getDefault(long seed) {
    return DEFAULT_ROTATION.get(Math.floorMod(seed, DEFAULT_ROTATION.size()));
  }

  /** Returns the scenario of a seed in a rotation that has each scenario once. */
  static Scenario getFromAll(long seed) {
    return values()[Math.floorMod(seed, values().length)];
  }

  ClusterShape drawShape(RandomGenerator random) {
    return drawShape.apply(random);
  }

  void run(Simulation simulation) {
    script.accept(simulation);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
