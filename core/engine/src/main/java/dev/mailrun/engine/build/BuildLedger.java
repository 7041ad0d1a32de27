package dev.mailrun.engine.build;

import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.format.BackupBuilds;
import dev.mailrun.engine.format.PartitionMetadata;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.parking.RunnableTime;
import dev.mailrun.protocol.BuildRecord;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.DeclaredChanges;
import dev.mailrun.protocol.EarlierBuilds;
import dev.mailrun.protocol.IndexTimeRange;
import dev.mailrun.protocol.RunStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The builds that have received tasks of one partition, and when each last lost one. */
public class BuildLedger {
  public static final int MAX_INACTIVE_BUILDS = 64;

  /** Bounds the lost builds in one exported record. */
  private static final int MAX_EXPORTED_BYTES = 2_048;

  private final Map<String, List<BuildRecord>> recordsByWorkflow = new LinkedHashMap<>();

  /** Ascending in the order of {@link #recordsByWorkflow}. */
  private final Map<String, Long> ordinalsByWorkflow = new HashMap<>();

  private long nextOrdinal;

  /** In the order of their addition. An eviction must not visit the thousands of active builds. */
  private final List<BuildRecord> inactiveRecords = new ArrayList<>();

  /** A run that was runnable at this index time may have lost a task on any build. */
  private long unknownUntil;

  /** {@link #unknownUntil} stands only for the builds of a backup's cluster. */
  private boolean isUnknownOnlyByRestore;

  private long updateCount;

  private final long version3EndTime;
  private long protocol1ActiveAt;
  private boolean hasActiveProtocol1Build;

  public BuildLedger(PartitionMetadata stored) {

    stored.getBuildsList().forEach(this::add);
    unknownUntil = stored.getBuildsUnknownUntil();
    isUnknownOnlyByRestore = stored.getBuildsUnknownOnlyByRestore();

    version3EndTime = stored.getVersion3EndTime();
    protocol1ActiveAt = stored.getProtocol1ActiveAt();

    hasActiveProtocol1Build = listRecords().stream().anyMatch(BuildLedger::isActiveProtocol1Build);
  }

  public BuildLedger createCopy() {
    PartitionMetadata.Builder metadata = PartitionMetadata.newBuilder();

    writeTo(metadata);
    return new BuildLedger(metadata.build());
  }

  /** Adds the state from which the ledger is opened again. */
  public void writeTo(PartitionMetadata.Builder metadata) {
    metadata
        .addAllBuilds(listRecords())
        .setBuildsUnknownUntil(unknownUntil)
        .setBuildsUnknownOnlyByRestore(isUnknownOnlyByRestore)
        .setVersion3EndTime(version3EndTime)
        .setProtocol1ActiveAt(protocol1ActiveAt);
  }

  /** Returns the last index time at which a worker of protocol version 1 could get tasks, or 0. */
  public long getProtocol1ActiveAt() {
    return protocol1ActiveAt;
  }

  /**
   * Makes a restored run without a history select the key scheme that it selected in the backup's
   * cluster, where its steps may have run after the backup.
   */
  public void setBackupVersion(int stateMachineVersion, long indexTime) {
    protocol1ActiveAt = stateMachineVersion >= 2 ? 0 : indexTime;
    isUnknownOnlyByRestore = true;
  }

  /** Applies the records of a log entry. */
  public void recordEntry(CommandBatch batch, long indexTime, boolean isRestoring) {
    if (isRestoring) {
      markUnknownUntil(indexTime);
    }
    batch.getBuildsList().forEach(this::update);
    if (hasActiveProtocol1Build) {
      protocol1ActiveAt = Math.max(protocol1ActiveAt, indexTime);
    }
  }

  public List<BuildRecord> listRecords() {
    return recordsByWorkflow.values().stream().flatMap(List::stream).toList();
  }

  /** Returns the record of the same build as {@code build}, or else {@code build}. */
  public BuildRecord getRecord(BuildRecord build) {
    return recordsByWorkflow.getOrDefault(build.getWorkflow(), List.of()).stream()
        .filter(other -> isSameBuild(other, build))
        .findFirst()
        .orElse(build);
  }

  private void markUnknownUntil(long indexTime) {
    unknownUntil = Math.max(unknownUntil, indexTime);
  }

  /** Returns the number of calls of {@link #update} on this object. */
  public long getUpdateCount() {
    return updateCount;
  }

  /** Continues the {@linkplain #getUpdateCount count} of the ledger that this one replaces. */
  public void inheritUpdateCount(BuildLedger previous) {
    updateCount = previous.updateCount;
  }

  /** Replaces the record of a build. Beyond the limit, the oldest loss becomes one of any build. */
  public void update(BuildRecord record) {
    updateCount++;
    remove(record);
    if (record.getActive()
        || record.getTaskLostAt() > unknownUntil
        || record.getDeactivatedAt() != 0) {
      // A build that lost no task is kept only while it is among the last, which a backup names.
      long departureTime = record.getActive() ? Long.MAX_VALUE : record.getDeactivatedAt();
      removeIf(
          record.getWorkflow(),
          other -> isKeptOnlyAsLast(other) && other.getDeactivatedAt() < departureTime);
      add(record);
    }
    if (record.getProtocolVersion() < 2) {
      protocol1ActiveAt = Math.max(protocol1ActiveAt, record.getTaskLostAt());
      hasActiveProtocol1Build =
          listRecords().stream().anyMatch(BuildLedger::isActiveProtocol1Build);
    }
    if (!record.getActive()) {
      List.copyOf(inactiveRecords).stream()
          .sorted(
              Comparator.comparingLong(BuildLedger::getLastUseTime)
                  .reversed()
                  .thenComparingLong(
                      other -> ordinalsByWorkflow.getOrDefault(other.getWorkflow(), 0L)))
          .skip(MAX_INACTIVE_BUILDS)
          .forEach(this::evictRecord);
    }
  }

  private boolean isKeptOnlyAsLast(BuildRecord record) {
    return record.getDeactivatedAt() != 0 && record.getTaskLostAt() <= unknownUntil;
  }

  private static long getLastUseTime(BuildRecord record) {
    return Math.max(record.getTaskLostAt(), record.getDeactivatedAt());
  }

  protected void evictRecord(BuildRecord oldest) {
    isUnknownOnlyByRestore &= isKeptOnlyAsLast(oldest);
    markUnknownUntil(oldest.getTaskLostAt());
    remove(oldest);
  }

  /** Returns whether an unlisted build that lost a task since the index time has position keys. */
  protected boolean mayUnknownBuildsUsePositionKeys(long runnableSince) {
    return runnableSince <= protocol1ActiveAt;
  }

  /**
   * Describes the builds other than {@code current} that may have lost a task of a run that has
   * been runnable since {@code runnableSince}, or returns null if there is none.
   */
  public @Nullable EarlierBuilds findEarlierBuilds(BuildRecord current, long runnableSince) {
    if (runnableSince <= unknownUntil) {
      return EarlierBuilds.newBuilder()
          .setPositionKeys(mayUnknownBuildsUsePositionKeys(runnableSince))
          .build();
    }
    List<BuildRecord> lostBuilds = new ArrayList<>();
    int minProtocolVersion = Integer.MAX_VALUE;
    for (BuildRecord other : recordsByWorkflow.getOrDefault(current.getWorkflow(), List.of())) {
      if (other.getTaskLostAt() >= runnableSince && !isSameBuild(other, current)) {
        lostBuilds.add(BuildChanges.restrictToTasksSince(other, runnableSince));
        minProtocolVersion = Math.min(minProtocolVersion, Math.max(1, other.getProtocolVersion()));
      }
    }
    return lostBuilds.isEmpty()
        ? null
        : EarlierBuilds.newBuilder()
            .addAllChangeIds(intersectChangeIds(streamCoveredChanges(lostBuilds)))
            .setCoversAllChanges(lostBuilds.stream().allMatch(BuildChanges::coversAllChanges))
            .setPositionKeys(minProtocolVersion < 2)
            .setMinProtocolVersion(minProtocolVersion)
            .build();
  }

  /** Describes the builds other than {@code current} that may have lost a task of {@code run}. */
  public @Nullable EarlierBuilds findEarlierBuilds(BuildRecord current, RunHandle run) {
    RunRecord.Builder record = Objects.requireNonNull(run.getRun()).record;
    long runnableSince = RunnableTime.findRunnableSince(run.getRun());
    EarlierBuilds earlierBuilds = findEarlierBuilds(current, runnableSince);
    if (earlierBuilds == null) {
      return null;
    }
    boolean isDecodeErrorAllowed = isDecodeErrorAllowed(record, current, runnableSince);
    if (hasUnknownBuilds(runnableSince)) {
      return earlierBuilds.toBuilder().setAllowsDecodeError(isDecodeErrorAllowed).build();
    }
    List<BuildRecord> laterBuilds = listLostBuilds(current, runnableSince);
    List<BuildRecord> backupBuilds = record.getBackupBuilds().getBuildsList();
    List<BuildRecord> otherBuilds =
        Stream.concat(backupBuilds.stream(), laterBuilds.stream())
            .filter(build -> !isSameBuild(build, current))
            .map(BuildLedger::toIdentity)
            .toList();
    // If no build was active at the backup, any build may have executed the run after it.
    if (otherBuilds.isEmpty() && !backupBuilds.isEmpty() && !earlierBuilds.getPositionKeys()) {
      return null;
    }
    return earlierBuilds.toBuilder()
        .clearChangeIds()
        .addAllChangeIds(listCommonChangeIds(record, laterBuilds))
        .setAllowsDecodeError(
            isDecodeErrorAllowed || record.getDecodeFailureBuildsList().containsAll(otherBuilds))
        .build();
  }

  /** Returns whether a resume has followed every task that another build may have lost. */
  private boolean isDecodeErrorAllowed(
      RunRecord.Builder record, BuildRecord current, long runnableSince) {
    long allowedAt = record.getDecodeErrorAllowedAt();
    return allowedAt >= Math.max(runnableSince, unknownUntil)
        && streamRecords(current.getWorkflow())
            .allMatch(build -> build.getTaskLostAt() <= allowedAt || isSameBuild(build, current));
  }

  /** Returns the index time at which state machine version 4 followed version 3, or 0. */
  public long getVersion3EndTime() {
    return version3EndTime;
  }

  /**
   * Returns whether any build may have lost a task that {@code run} got up to {@code indexTime}.
   */
  public boolean mayHaveLostTask(RunHandle run, long indexTime) {
    long runnableSince = RunnableTime.findRunnableSince(Objects.requireNonNull(run.getRun()));
    return runnableSince <= indexTime
        && (runnableSince <= unknownUntil
            || streamRecords(run.getRun().record.getWorkflow())
                .anyMatch(build -> build.getTaskLostAt() >= runnableSince));
  }

  /**
   * Returns whether any build may have lost a task of the runnable run {@code record}, also before
   * a backup. {@link RestoredVersions} answers for the last builds of the backup's cluster.
   */
  public boolean mayHaveLostTask(RunRecord.Builder record) {
    long runnableSince = RunnableTime.getRunnableSince(record);
    return hasUnknownBuilds(runnableSince)
        || record.getBackupBuildsOrBuilder().getLostBuildsCount() > 0
        || streamRecords(record.getWorkflow())
            .anyMatch(build -> build.getTaskLostAt() >= runnableSince);
  }

  /**
   * Returns the changes that are covered by every build that may have lost a task of {@code
   * workflow} in {@code range}, or null if there is no such build.
   */
  @Nullable DeclaredChanges findChangesOfLostTasks(String workflow, IndexTimeRange range) {
    if (range.getStartTime() <= unknownUntil) {
      return DeclaredChanges.getDefaultInstance();
    }
    List<BuildRecord> lostBuilds =
        streamRecords(workflow)
            .filter(build -> build.getActivatedAt() <= range.getEndTime())
            .filter(build -> build.getTaskLostAt() >= range.getStartTime())
            .map(build -> BuildChanges.restrictToTasksSince(build, range.getStartTime()))
            .toList();
    return lostBuilds.isEmpty()
        ? null
        : DeclaredChanges.newBuilder()
            .addAllChangeIds(
                intersectChangeIds(
                    lostBuilds.stream()
                        .filter(build -> !BuildChanges.coversAllChanges(build))
                        .map(BuildChanges::listDeclaredChanges)))
            .setHasUnlisted(lostBuilds.stream().allMatch(BuildChanges::coversAllChanges))
            .build();
  }

  /** Returns the builds other than {@code current} that lost a task; an empty record if unknown. */
  List<BuildRecord> listLostBuilds(BuildRecord current, long runnableSince) {
    return hasUnknownBuilds(runnableSince)
        ? List.of(BuildRecord.getDefaultInstance())
        : streamRecords(current.getWorkflow())
            .filter(build -> build.getTaskLostAt() >= runnableSince && !isSameBuild(build, current))
            .map(build -> BuildChanges.restrictToTasksSince(build, runnableSince))
            .toList();
  }

  /** Stores the builds that may have a task of a run, because a backup lacks the ledger. */
  public void exportRecord(RunRecord.Builder record) {
    // A reset returns such a run to the position of its lost task.
    boolean hasFailedAfterLoss =
        record.getFinalStatus() == RunStatus.RUN_STATUS_FAILED && record.getRunnableSince() != 0;
    if ((record.getFinalStatusValue() != 0 && !hasFailedAfterLoss)
        || record.hasOpenWait()
        || record.hasOpenDelivery()) {
      return;
    }
    long runnableSince = RunnableTime.getRunnableSince(record);
    if (hasUnknownBuilds(runnableSince)) {
      record.setBackupBuilds(BackupBuilds.newBuilder().addBuilds(BuildRecord.getDefaultInstance()));
      return;
    }
    List<BuildRecord> builds =
        streamRecords(record.getWorkflow())
            .filter(build -> build.getActive() || build.getTaskLostAt() >= runnableSince)
            .map(build -> BuildChanges.restrictToTasksSince(build, runnableSince))
            .toList();
    BackupBuilds.Builder exported = BackupBuilds.newBuilder();
    Stream.concat(record.getBackupBuilds().getBuildsList().stream(), builds.stream())
        .map(BuildLedger::toIdentity)
        .distinct()
        .limit(2)
        .forEach(exported::addBuilds);
    exportChanges(record, builds, exported);
    record.setBackupBuilds(exported);
  }

  /** Adds to {@code exported} what decides the versions of a run that {@code builds} may have. */
  protected void exportChanges(
      RunRecord.Builder record, List<BuildRecord> builds, BackupBuilds.Builder exported) {
    for (BuildRecord build : builds) {
      if (!build.getActive()) {
        exported
            .addLostBuildsBuilder()
            .setBuildId(build.getBuildId())
            .addAllChangeIds(BuildChanges.listCoveredChanges(build));
      }
    }
    if (exported.build().getSerializedSize() > MAX_EXPORTED_BYTES) {
      exported.clearLostBuilds();
      record.getRestoredBuilder().setEarlierBuildId("");
    }
  }

  /** Returns the changes that {@code builds} have, and the builds before this ledger's records. */
  protected final List<String> listCommonChangeIds(
      RunRecord.Builder record, List<BuildRecord> builds) {
    Stream<List<String>> changeIdsByBuild = streamCoveredChanges(builds);
    return intersectChangeIds(
        RunnableTime.getRunnableSince(record) > unknownUntil
            ? changeIdsByBuild
            : Stream.concat(
                changeIdsByBuild, Stream.of(record.getBackupBuilds().getChangeIdsList())));
  }

  /** Omits the builds that cover all changes, which do not narrow an intersection. */
  private static Stream<List<String>> streamCoveredChanges(List<BuildRecord> builds) {
    return builds.stream()
        .filter(build -> !BuildChanges.coversAllChanges(build))
        .map(BuildChanges::listCoveredChanges);
  }

  static List<String> intersectChangeIds(Stream<List<String>> changeIdsByBuild) {
    return changeIdsByBuild
        .reduce((common, changeIds) -> common.stream().filter(changeIds::contains).toList())
        .orElse(List.of());
  }

  /** Ignores the builds of a backup's cluster that the backup does not name. */
  private boolean hasUnknownBuilds(long runnableSince) {
    return runnableSince <= unknownUntil && !isUnknownOnlyByRestore;
  }

  public boolean hasWorkflow(String workflow) {
    return streamRecords(workflow).findAny().isPresent();
  }

  private Stream<BuildRecord> streamRecords(String workflow) {
    return recordsByWorkflow.getOrDefault(workflow, List.of()).stream();
  }

  private List<BuildRecord> getRecords(String workflow) {
    ordinalsByWorkflow.putIfAbsent(workflow, nextOrdinal++);
    return recordsByWorkflow.computeIfAbsent(workflow, unused -> new ArrayList<>());
  }

  private void add(BuildRecord record) {
    getRecords(record.getWorkflow()).add(record);
    if (!record.getActive()) {
      inactiveRecords.add(record);
    }
  }

  private void removeIf(String workflow, Predicate<BuildRecord> predicate) {
    if (getRecords(workflow).removeIf(predicate)) {
      inactiveRecords.removeIf(
          other -> other.getWorkflow().equals(workflow) && predicate.test(other));
    }
  }

  private void remove(BuildRecord build) {
    removeIf(build.getWorkflow(), other -> isSameBuild(other, build));
    if (getRecords(build.getWorkflow()).isEmpty()) {
      recordsByWorkflow.remove(build.getWorkflow());
      ordinalsByWorkflow.remove(build.getWorkflow());
    }
  }

  private static boolean isActiveProtocol1Build(BuildRecord record) {
    return record.getActive() && record.getProtocolVersion() < 2;
  }

  /** Keeps only the fields that {@link #isSameBuild} compares. */
  private static BuildRecord toIdentity(BuildRecord build) {
    return BuildRecord.newBuilder()
        .setBuildId(build.getBuildId())
        .setProtocolVersion(build.getProtocolVersion())
        .build();
  }

  private static boolean isSameBuild(BuildRecord first, BuildRecord second) {
    return first.getBuildId().equals(second.getBuildId())
        && first.getProtocolVersion() == second.getProtocolVersion();
  }
}
