package dev.mailrun.replication.recovery;

import com.google.protobuf.ByteString;
import dev.mailrun.raft.Entry;
import dev.mailrun.raft.Membership;
import dev.mailrun.raft.Trust;
import dev.mailrun.replication.HostEnvironment;
import dev.mailrun.replication.log.DurableGroupState;
import dev.mailrun.replication.log.RecordBatch;
import dev.mailrun.replication.log.Records;
import dev.mailrun.replication.proto.AppliedState;
import dev.mailrun.replication.proto.LogRecord;
import dev.mailrun.replication.proto.NodeRecord;
import dev.mailrun.replication.proto.ReplicaRecord;
import dev.mailrun.replication.proto.Split;
import dev.mailrun.storage.directory.DataDirectory;
import dev.mailrun.storage.directory.DataDirectory.Origin;
import dev.mailrun.storage.directory.LogEnd;
import dev.mailrun.storage.directory.StateFile;
import dev.mailrun.storage.disk.CorruptionException;
import dev.mailrun.storage.wal.WalRecovery;
import dev.mailrun.storage.wal.WalSettings;
import dev.mailrun.storage.wal.WriteAheadLog;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds a node's groups from its store and write-ahead log, and decides whether the node may
 * have lost synced data. One finding applies to every replica, since they share the disk.
 */
public final class HostRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(HostRecovery.class);

  /** Exists from before a damaged log is truncated until the suspect flags are durable. */
  private static final String DAMAGE_FILE = "damaged-log";

  /**
   * One group, whose log continues from its stored state if it has any.
   *
   * @param awaitsSplit whether a committed split that is not applied yet will supply the state
   */
  public record RecoveredGroup(
      DurableGroupState durable, ReplicaRecord record, boolean awaitsSplit) {}

  /** The outcome, all of which is durable. */
  public record Result(WriteAheadLog wal, IncarnationLedger ledger, List<RecoveredGroup> groups) {}

  private final int nodeId;
  private final HostEnvironment environment;
  private final NavigableMap<Integer, ReplicaRecord> records;
  private final NavigableMap<Integer, DurableGroupState> groups = new TreeMap<>();
  private final Set<Integer> awaitingSplit = new TreeSet<>();
  private final List<String> findings = new ArrayList<>();
  private @Nullable NodeRecord nodeRecord;

  public HostRecovery(int nodeId, HostEnvironment environment) {
    this.nodeId = nodeId;
    this.environment = environment;
    this.records = Records.readReplicas(environment.store());
  }

  public Result recover(WalSettings settings) {
    DataDirectory directory = environment.directory();
    WalRecovery replay = WalRecovery.replay(directory.getDisk(), this::replayRecord);
    inspectFiles(replay);
    records.forEach(this::reconcileStoredGroup);
    groups.values().forEach(this::reconcileStatelessGroup);

    var ledger = new IncarnationLedger(nodeRecord, replay.getEndPosition(), environment.random());
    var evidence =
        new StateFileEvidence(environment.stateFile(), directory.getOrigin(), nodeRecord, ledger);
    assignTrust(ledger, directory, evidence);
    WriteAheadLog wal =
        replay.openLog(settings, environment.executors().walBackground(), environment.random());
    RecordBatch batch = new RecordBatch(wal.getEndPosition());
    groups.values().forEach(group -> group.writeTo(batch));
    ledger.writeTo(batch);
    batch.appendTo(wal);

    directory.delete(DAMAGE_FILE);
    directory.recordLogEnd(new LogEnd(ledger.getLogId(), wal.getEndPosition()));
    // The marks of this process must differ from those that can confirm the disk.
    ledger.onSynced(wal.getEndPosition());
    evidence.recordStart();
    directory.acceptOrigin();
    return new Result(wal, ledger, groups.values().stream().map(this::describeGroup).toList());
  }

  private void assignTrust(
      IncarnationLedger ledger, DataDirectory directory, StateFileEvidence evidence) {
    boolean hasCounted = groups.values().stream().anyMatch(group -> !group.isSuspect());
    StateFile.Contents laterFile = evidence.findContradiction(hasCounted).orElse(null);
    if (laterFile != null) {
      findings.add(
          "the state file has recorded a later log, so the disk was rolled back; see "
              + laterFile.path());
      ledger.verification.setRolledBack(true);
    }
    findings.forEach(finding -> LOG.warn("Node {} may have lost data: {}", nodeId, finding));
    LogEnd replacedEnd = directory.getWitnessedLogEnd();
    if (replacedEnd != null) {
      // A crash may come between the writes of the log and of the witness directory.
      ledger.addEarlierLogId(replacedEnd.logId());
    }
    LogEnd witnessed = findWitnessedEnd();
    if (!findings.isEmpty()) {
      ledger.recordLoss(laterFile == null ? 0 : laterFile.mark().generation());
      groups.values().forEach(group -> group.setTrust(Trust.LOST));
    } else if (witnessed != null) {
      ledger.setLogId(witnessed.logId());
    }
    if (directory.getOrigin() == Origin.FORK) {
      ledger.recordFork();
      groups.values().forEach(DurableGroupState::acceptLoss);
    } else if (directory.isConfirmedIntact()) {
      LOG.info("The operator has confirmed that the disk of node {} is current", nodeId);
      ledger.recordConfirmation();
      groups.values().forEach(DurableGroupState::confirmIntact);
    } else if (directory.getOrigin() == Origin.COPY) {
      LOG.warn("Node {} may have lost data: the data directory is a copy", nodeId);
      ledger.recordCopy();
      groups.values().forEach(group -> group.lowerTrust(Trust.LOST));
    } else {
      if (groups.values().stream().anyMatch(DurableGroupState::isRemounted)) {
        ledger.verification.beginWithoutRecord();
      } else if (directory.getOrigin() == Origin.REMOUNTED) {
        // No replica depends on the verification of an earlier mount, which the last process would
        // have ended at its timeout. Left pending, it would bar that process's marks from
        // confirming this mount.
        if (ledger.verification.isConfirmed() || ledger.verification.isConfirmedByStateFile()) {
          ledger.recordVerification();
        } else {
          ledger.verification.end();
        }
      }
      if (directory.getOrigin() == Origin.REMOUNTED && witnessed == null) {
        beginVerification(ledger, evidence);
      }
    }
  }

  private void beginVerification(IncarnationLedger ledger, StateFileEvidence evidence) {
    LOG.info("The disk of node {} was mounted again, so it may be a restored volume", nodeId);
    ledger.recordRemount(evidence.judgeRemount());
    groups.values().forEach(group -> group.lowerTrust(Trust.UNVERIFIED));
  }

  /** Returns null unless a witness directory has recorded every sync of this log. */
  private @Nullable LogEnd findWitnessedEnd() {
    LogEnd logEnd = environment.directory().getWitnessedLogEnd();
    return logEnd != null && nodeRecord != null && nodeRecord.getLogId() == logEnd.logId()
        ? logEnd
        : null;
  }

  /** Returns whether the log predates the start that gave the witness directory its log ID. */
  private boolean hasWitnessOfLaterLog() {
    LogEnd logEnd = environment.directory().getWitnessedLogEnd();
    return logEnd != null
        && nodeRecord != null
        && nodeRecord.getLogId() != logEnd.logId()
        && !nodeRecord.getEarlierLogIdsList().contains(logEnd.logId());
  }

  private RecoveredGroup describeGroup(DurableGroupState group) {
    return new RecoveredGroup(
        group, getRecord(group.groupId), awaitingSplit.contains(group.groupId));
  }

  private ReplicaRecord getRecord(int groupId) {
    return records.getOrDefault(groupId, ReplicaRecord.getDefaultInstance());
  }

  private void replayRecord(long position, ByteString data) {
    LogRecord record = Records.parseWithoutCopying(LogRecord.parser(), data);
    switch (record.getKindCase()) {
      case NODE -> nodeRecord = record.getNode();
      case GROUP -> {
        DurableGroupState group =
            groups.computeIfAbsent(
                record.getGroup().getGroupId(), id -> new DurableGroupState(id, Trust.LOST));
        group.replay(position, record.getGroup());
        group.log.cache.evict(getUnneededIndex(group.groupId), 0);
      }
      case KIND_NOT_SET ->
          throw new IllegalStateException("unsupported log record at position " + position);
    }
  }

  /** Returns the index up to which no entry of a group will be applied. */
  private long getUnneededIndex(int groupId) {
    ReplicaRecord record = getRecord(groupId);
    return records.isEmpty()
        ? Long.MAX_VALUE
        : Math.max(record.getState().getIndex(), record.getDiscardedIndex());
  }

  private void inspectFiles(WalRecovery replay) {
    DataDirectory directory = environment.directory();
    LogEnd witnessed = findWitnessedEnd();
    long syncedPosition =
        Math.max(directory.getLogEndPosition(), witnessed != null ? witnessed.position() : 0);
    if (replay.getEndPosition() < syncedPosition) {
      findings.add(
          "the log ends at position %d but was synced up to %d"
              .formatted(replay.getEndPosition(), syncedPosition));
    }
    if (directory.getOrigin() != Origin.FORK && hasWitnessOfLaterLog()) {
      findings.add("the witness directory has recorded a later log");
    }
    if (hasDamageFile()) {
      findings.add("the repair of a damaged log was interrupted");
    }
    boolean missing = replay.getStatus() == WalRecovery.Status.MISSING && !records.isEmpty();
    if (missing || replay.getStatus() == WalRecovery.Status.CORRUPT) {
      String finding = "the log is damaged: " + replay.getDetail();
      records.forEach((groupId, record) -> requireOtherVoter(groupId, record, finding));
      findings.add(finding);
      directory.write(DAMAGE_FILE, ByteString.EMPTY);
    }
  }

  private boolean hasDamageFile() {
    try {
      return environment.directory().read(DAMAGE_FILE) != null;
    } catch (CorruptionException e) {
      return true;
    }
  }

  /** Leaves the files untouched if no peer could restore what the repair would discard. */
  private void requireOtherVoter(int groupId, ReplicaRecord record, String finding) {
    if (record.hasState()
        && Membership.decode(record.getState().getMembership()).voters().equals(List.of(nodeId))) {
      throw new IllegalStateException(
          "%s, and group %d has no other voter; restore a backup".formatted(finding, groupId));
    }
  }

  private void reconcileStoredGroup(int groupId, ReplicaRecord record) {
    Trust trust =
        record.getStartsLog() && isFromThisLog(record)
            ? Records.decodeTrust(record.getSuspect(), record.getUnverified())
            : Trust.LOST;
    DurableGroupState group =
        groups.computeIfAbsent(groupId, id -> new DurableGroupState(id, trust));
    if (!record.hasState()) {
      return;
    }
    AppliedState state = record.getState();
    if (!group.log.continues(state) && (!record.getStartsLog() || group.log.isAheadOf(state))) {
      String finding =
          "the log of group %d lacks stored index %d".formatted(groupId, state.getIndex());
      requireOtherVoter(groupId, record, finding);
      findings.add(finding);
    }
    group.alignWith(state);
    findPendingSplits(group, state.getIndex());
  }

  /** A store from before the log was emptied may predate entries that the lost log had synced. */
  private boolean isFromThisLog(ReplicaRecord record) {
    return nodeRecord != null
        && nodeRecord.getIncarnationsList().stream()
            .anyMatch(mark -> mark.getIncarnationId() == record.getIncarnationId());
  }

  /** A child may have logged entries although the split did not reach the flushed store. */
  private void findPendingSplits(DurableGroupState parent, long appliedIndex) {
    for (Entry entry :
        parent.log.findEntries(Entry.Type.HOST, appliedIndex, parent.getCommitIndex())) {
      Split split = Records.parse(Split.parser(), entry.data());
      int childId = split.getNewGroupId();
      DurableGroupState child = groups.get(childId);
      if (child != null && awaitingSplit.add(childId)) {
        var parentState = AppliedState.newBuilder().setIndex(entry.index()).setTerm(entry.term());
        AppliedState start = Records.startChildState(parentState, split).build();
        if (child.log.continues(start)) {
          findPendingSplits(child, start.getIndex());
        }
      }
    }
  }

  private void reconcileStatelessGroup(DurableGroupState group) {
    ReplicaRecord record = getRecord(group.groupId);
    if (record.hasState() || awaitingSplit.contains(group.groupId)) {
      return;
    }
    long lastIndex = group.log.getLastIndex();
    if (lastIndex > record.getDiscardedIndex()) {
      String finding = "the store lacks the state of group " + group.groupId;
      boolean hasPeers = nodeRecord == null || nodeRecord.getPeersCount() > 0;
      if (!hasPeers && !group.isSuspect() && lastIndex > Records.INITIAL_VERSION) {
        throw new IllegalStateException(finding + ", and the node has no peers; restore a backup");
      }
      findings.add(finding);
      group.resetLog(0, 0);
    } else {
      group.log.compact(lastIndex);
    }
  }
}
