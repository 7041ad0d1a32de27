package dev.mailrun.replication.host;

import dev.mailrun.protocol.DiskState;
import dev.mailrun.raft.Trust;
import dev.mailrun.replication.ProbeResult;
import dev.mailrun.replication.ReplicationSettings;
import dev.mailrun.replication.group.Group;
import dev.mailrun.replication.group.GroupTable;
import dev.mailrun.replication.group.HostContext;
import dev.mailrun.replication.proto.SyncMark;
import dev.mailrun.replication.recovery.IncarnationLedger;
import dev.mailrun.replication.recovery.VerificationState;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when the replicas of a remounted disk count again without a leader's help.
 *
 * <p>Until the timeout they count as lost, so that the holders of later marks can connect before a
 * quorum of old disks elects a leader. After it they are trusted if a process that kept running has
 * confirmed the disk. Machines may be restored together with their state files, so a state file
 * confirms only the replicas that have met a trusted voter. The others stay unverified, and count
 * only in a unanimous election. Without a state file they go on counting as lost.
 */
public final class DiskVerifier {
  private static final Logger LOG = LoggerFactory.getLogger(DiskVerifier.class);

  /** Covers a peer's unanswered connection attempt (2 s), its backoff (0.4 s) and a handshake. */
  private static final Duration UNKNOWN_PEER_TIMEOUT = Duration.ofSeconds(3);

  private final HostContext context;
  private final GroupTable groups;
  private final IncarnationLedger ledger;
  private final VerificationState verification;
  private final ReplicationSettings.DiskVerification settings;
  private Supplier<ProbeResult> peerProbe = () -> ProbeResult.PASSED;

  /** Counts ticks, so that a pause of the process does not use up the timeout. */
  private Duration elapsedTime = Duration.ZERO;

  private boolean timedOut;
  private boolean peerProbeFailing;
  private boolean awaitingBackupMark;
  private boolean hasDeferredConfirmation;
  private long lateMarkCount;

  DiskVerifier(HostContext context, GroupTable groups) {
    this.context = context;
    this.groups = groups;
    this.ledger = context.peers.ledger;
    this.verification = ledger.verification;
    this.settings = context.settings.diskVerification();
    updateAwaitingEvidence();
  }

  void setPeerProbe(Supplier<ProbeResult> probe) {
    peerProbe = probe;
  }

  DiskState getDiskState() {
    return streamReplicas()
        .filter(group -> group.durable.isSuspect() && group.getLeaderId() == 0)
        .map(this::getDiskState)
        .max(Comparator.comparingInt(DiskState::getNumber))
        .orElse(DiskState.DISK_STATE_OK);
  }

  private DiskState getDiskState(Group group) {
    if (group.durable.isRemounted()) {
      return timedOut || peerProbeFailing || !verification.isPending()
          ? DiskState.DISK_STATE_UNCONFIRMED
          : DiskState.DISK_STATE_VERIFYING;
    }
    if (group.durable.getTrust() != Trust.LOST) {
      return DiskState.DISK_STATE_OK; // A fork reports its own wait.
    }
    return group.durable.isConfirmable() ? DiskState.DISK_STATE_COPIED : DiskState.DISK_STATE_LOST;
  }

  boolean confirmDisk() {
    LOG.info("The operator has confirmed that the disk of node {} is current", context.nodeId);
    ledger.recordConfirmation();
    groups.values().forEach(Group::confirmIntact);
    updateAwaitingEvidence();
    context.requestTurn();
    return getDiskState() != DiskState.DISK_STATE_LOST;
  }

  /** A disk that is still waiting for contradictions is confirmed at the end of that wait. */
  void confirmRemount() {
    if (streamReplicas().anyMatch(g -> getDiskState(g) == DiskState.DISK_STATE_UNCONFIRMED)) {
      LOG.info("The operator has confirmed that node {} was not restored", context.nodeId);
      trustRemountedGroups();
      updateAwaitingEvidence();
      context.requestTurn();
    }
    hasDeferredConfirmation =
        streamReplicas().anyMatch(g -> getDiskState(g) == DiskState.DISK_STATE_VERIFYING);
  }

  /** Returns the marks that clients should hold, by node ID. */
  public Map<Integer, SyncMark> listCurrentMarks() {
    return context.peers.listCurrentMarks(context.nodeId);
  }

  /** Returns whether a restart would forget a loss that this process has learned of. */
  public boolean hasUnsyncedLoss() {
    return context.peers.hasUnsyncedLoss();
  }

  /** Returns how many clients' marks have contradicted the disk after its replicas counted. */
  public long getLateMarkCount() {
    return lateMarkCount;
  }

  /**
   * Handles a genuine mark of this node that a client holds.
   *
   * @param uninterrupted whether the client has tried to reach this node since it got the mark
   */
  public void onClientMark(SyncMark mark, boolean uninterrupted) {
    boolean isMemoryImage = ledger.replaceIncarnationIfBehind(mark);
    if (mark.getIncarnationId() == ledger.getOwnMark().getIncarnationId()) {
      return;
    }
    if (ledger.accountsFor(mark)) {
      if (uninterrupted) {
        ledger.offerConfirmation(mark, "a client");
      }
    } else if (isMemoryImage
        || verification.isPending()
        || streamReplicas().anyMatch(group -> group.durable.isConfirmable())) {
      onLaterMark(mark, "a client");
      context.requestTurn();
    } else if (!ledger.isLossKnown()) {
      // The client may have visited a clone, and must not be able to stop the original.
      if (Long.bitCount(++lateMarkCount) == 1) {
        LOG.error(
            "A client knows a later state of node {} than its disk has. Either the disk was restored"
                + " and acknowledged commands may be lost, or the client has used a copy of the node",
            context.nodeId);
      }
    }
  }

  /** Returns whether some replica still depends on evidence about the new mount. */
  public boolean isPending() {
    return verification.isPending();
  }

  /** Announces a call of {@link #onBackupMark}, for which an unconfirmed disk waits. */
  public void expectBackupMark() {
    awaitingBackupMark = true;
  }

  /** Handles this node's mark in the backup location, or null if that has none or has failed. */
  public void onBackupMark(@Nullable SyncMark mark) {
    awaitingBackupMark = false;
    if (mark != null
        && mark.getIncarnationId() != ledger.getOwnMark().getIncarnationId()
        && !ledger.accountsFor(mark)) {
      onLaterMark(mark, "the backup location");
      context.requestTurn();
    }
  }

  /** Handles a mark that the disk does not account for. */
  void onLaterMark(SyncMark mark, String holder) {
    verification.setRolledBack(verification.isRolledBack() || !ledger.isLossKnown());
    onDataLost(mark.getGeneration(), holder);
  }

  void onDataLost(long lostGeneration, String witness) {
    context.peers.holdUntilSynced();
    context.peers.diskConfirmed = false;
    if (ledger.recordLoss(lostGeneration)) {
      LOG.warn("Node {} lost data that {} knows it had synced", context.nodeId, witness);
      groups.values().forEach(Group::markLost);
    }
  }

  void tick() {
    if (verification.isPending() && !context.replaying) {
      advanceTimeout();
      if (timedOut) {
        endVerificationIfDecided();
      }
    }
    if (hasDeferredConfirmation) {
      confirmRemount();
    }
    if (verification.isRolledBack() && streamReplicas().noneMatch(g -> g.durable.isSuspect())) {
      verification.setRolledBack(false);
    }
    if (streamReplicas().anyMatch(group -> !group.durable.isSuspect())) {
      verification.recordPosition(ledger.getOwnMark().getPosition());
    }
    updateAwaitingEvidence();
  }

  private void advanceTimeout() {
    if (timedOut) {
      return;
    }
    boolean isOnlyVoter = groups.values().stream().anyMatch(Group::mayHaveUnknownVoters);
    peerProbeFailing = isOnlyVoter && !passesPeerProbe();
    boolean isConnected = isOnlyVoter || !ledger.hasPeers() || context.peers.hasAnyPeerAnswered();
    if (isConnected && !peerProbeFailing) {
      elapsedTime = elapsedTime.plus(context.settings.tickInterval());
    }
    // A first request to an object store is slow, but one that is down must not stop the cluster.
    Duration timeout =
        settings.timeout().multipliedBy(awaitingBackupMark && !isConfirmed() ? 2 : 1);
    timedOut =
        elapsedTime.compareTo(timeout) >= 0
            && (!isOnlyVoter || elapsedTime.compareTo(UNKNOWN_PEER_TIMEOUT) >= 0);
  }

  /**
   * A silent seed of a founder may be part of the cluster that it grew into. After a recovery it is
   * one of the lost nodes, which never answer, so there a confirmation is enough.
   */
  private boolean passesPeerProbe() {
    return switch (peerProbe.get()) {
      case PASSED -> true;
      case FAILED -> false;
      case INCOMPLETE ->
          (isConfirmed() || isConfirmedByStateFile())
              && groups.values().stream()
                  .filter(Group::mayHaveUnknownVoters)
                  .allMatch(group -> group.getRecoveryEpoch() > 0);
    };
  }

  private boolean isConfirmed() {
    return verification.isConfirmed() && settings.acceptsConfirmations();
  }

  private boolean isConfirmedByStateFile() {
    return verification.isConfirmedByStateFile() && settings.acceptsConfirmations();
  }

  private void endVerificationIfDecided() {
    if (isConfirmedByStateFile()) {
      streamRemountedGroups().filter(g -> g.hasMetTrustedVoter).forEach(Group::confirmIntact);
    }
    boolean isAwaited = streamReplicas().anyMatch(group -> group.durable.isRemounted());
    if (isConfirmed() || (isConfirmedByStateFile() && !isAwaited)) {
      LOG.info("The disk of node {} is verified", context.nodeId);
      context.peers.diskConfirmed = isConfirmed();
      trustRemountedGroups();
    } else if (!isAwaited) {
      // Leaders have verified every replica. The doubt about members without state remains, and
      // the confirmation of a later mount must not end it.
      verification.end();
      streamRemountedGroups().forEach(group -> group.durable.setTrust(Trust.UNVERIFIED));
    }
  }

  /** Includes the replicas that a leader has verified, whose children would be unverified. */
  private void trustRemountedGroups() {
    ledger.recordVerification();
    groups.values().stream()
        .filter(group -> group.durable.getTrust() != Trust.LOST)
        .forEach(Group::confirmIntact);
  }

  /**
   * Volumes are often restored together, so a peer's rollback casts doubt on an unconfirmed disk.
   * So does a missing state file, which is all that a restore onto a new machine may leave.
   */
  void updateAwaitingEvidence() {
    boolean isTimeoutRunning = verification.isPending() && !timedOut;
    context.peers.rollbackSuspected = isTimeoutRunning || verification.isRolledBack();
    boolean sharesPeerRollback =
        verification.isPending()
            && context.peers.isRollbackOfAPeerSuspected()
            && !isConfirmedByStateFile();
    boolean awaiting = isTimeoutRunning || sharesPeerRollback || verification.isStateFileMissing();
    if (awaiting != context.awaitingEvidence) {
      context.awaitingEvidence = awaiting;
      groups.values().forEach(Group::updateAwaitingEvidence);
    }
  }

  private Stream<Group> streamRemountedGroups() {
    return groups.values().stream().filter(group -> group.durable.isRemounted());
  }

  private Stream<Group> streamReplicas() {
    return groups.values().stream().filter(group -> group.getApplier() != null);
  }
}
