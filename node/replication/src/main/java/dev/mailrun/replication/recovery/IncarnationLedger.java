package dev.mailrun.replication.recovery;

import dev.mailrun.raft.Trust;
import dev.mailrun.replication.log.RecordBatch;
import dev.mailrun.replication.proto.LogRecord;
import dev.mailrun.replication.proto.NodeRecord;
import dev.mailrun.replication.proto.PeerBatch;
import dev.mailrun.replication.proto.PeerMark;
import dev.mailrun.replication.proto.StateFileVerdict;
import dev.mailrun.replication.proto.SyncMark;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a disk that was rolled back in place, with evidence from outside that disk. Every batch
 * of messages carries how far the sender has synced its log, and what it remembers of the receiver.
 * A node compares that with its own history before it handles any message of the batch.
 *
 * <p>A peer replaces its mark of an earlier incarnation only after the new one has verified that
 * mark, so a restart cannot erase the evidence. Until then it ignores the new incarnation, and from
 * then on the old one.
 */
public final class IncarnationLedger {
  private static final Logger LOG = LoggerFactory.getLogger(IncarnationLedger.class);
  private static final int FORMAT_VERSION = 1;
  private static final int MAX_INCARNATIONS = 64;

  public final VerificationState verification;

  private final List<SyncMark> earlierIncarnations = new ArrayList<>();
  private final Map<Integer, SyncMark> peerMarks = new TreeMap<>();
  private final SequencedSet<Long> earlierLogIds = new LinkedHashSet<>();
  private final RandomGenerator random;
  private SyncMark current;
  private boolean dataLost;
  private boolean unverified;
  private boolean forked;
  private long logId;

  /** Whether every replica has been lost in this process, so that no evidence adds anything. */
  private boolean allSuspected;

  private boolean peerMarksChanged;
  private boolean dirty = true;

  /** Starts an incarnation after those of {@code stored}, whose log ends at {@code endPosition}. */
  IncarnationLedger(@Nullable NodeRecord stored, long endPosition, RandomGenerator random) {
    this.random = random;
    verification = new VerificationState(stored);
    long generation = 1;
    allSuspected = stored == null;
    if (stored != null) {
      if (stored.getFormatVersion() != FORMAT_VERSION) {
        throw new IllegalStateException(
            "the log has record format version %d; this release supports version %d"
                .formatted(stored.getFormatVersion(), FORMAT_VERSION));
      }
      stored.getPeersList().forEach(peer -> peerMarks.put(peer.getNodeId(), peer.getMark()));
      dataLost = stored.getDataLost();
      unverified = stored.getUnverified();
      forked = stored.getForked();
      earlierLogIds.addAll(stored.getEarlierLogIdsList());
      addEarlierLogId(stored.getLogId());
      List<SyncMark> marks = stored.getIncarnationsList();
      int firstRetained = Math.max(0, marks.size() - MAX_INCARNATIONS);
      earlierIncarnations.addAll(marks.subList(firstRetained, marks.size() - 1));
      earlierIncarnations.add(marks.getLast().toBuilder().setPosition(endPosition).build());
      generation = marks.getLast().getGeneration() + 1;
    }
    current =
        SyncMark.newBuilder()
            .setIncarnationId(random.nextLong(1, Long.MAX_VALUE))
            .setGeneration(generation)
            .setPosition(endPosition)
            .build();
    logId = current.getIncarnationId();
  }

  public long getLogId() {
    return logId;
  }

  /** Keeps the ID of a log that a witness directory has shown to be complete. */
  void setLogId(long logId) {
    this.logId = logId;
  }

  /** Notes that a witness directory with {@code earlierLogId} is no newer than this log. */
  void addEarlierLogId(long earlierLogId) {
    earlierLogIds.addLast(earlierLogId);
    if (earlierLogIds.size() > MAX_INCARNATIONS) {
      earlierLogIds.removeFirst();
    }
  }

  public SyncMark getOwnMark() {
    return current;
  }

  public @Nullable SyncMark getPeerMark(int nodeId) {
    return peerMarks.get(nodeId);
  }

  /** Notes that the log is durable up to {@code position}, with state that peers may rely on. */
  public void onSynced(long position) {
    current = current.toBuilder().setPosition(position).build();
  }

  /**
   * Starts a new incarnation if a peer's {@code mark} of the current one is beyond the log. The
   * process was then restored from a memory image, and {@link #accountsFor} rejects the mark.
   *
   * @return whether it did
   */
  public boolean replaceIncarnationIfBehind(SyncMark mark) {
    if (mark.getIncarnationId() == current.getIncarnationId()
        && mark.getPosition() > current.getPosition()) {
      earlierIncarnations.add(current);
      current =
          current.toBuilder()
              .setIncarnationId(random.nextLong(1, Long.MAX_VALUE))
              .setGeneration(current.getGeneration() + 1)
              .build();
      allSuspected = false;
      dirty = true;
      return true;
    }
    return false;
  }

  /** Returns whether a peer's mark of an earlier incarnation is in accord with this disk. */
  public boolean accountsFor(SyncMark mark) {
    SyncMark oldest = earlierIncarnations.isEmpty() ? current : earlierIncarnations.getFirst();
    return mark.getGeneration() < oldest.getGeneration() || contains(mark);
  }

  boolean contains(SyncMark mark) {
    return earlierIncarnations.stream()
        .anyMatch(
            own ->
                own.getIncarnationId() == mark.getIncarnationId()
                    && own.getPosition() >= mark.getPosition());
  }

  /** Handles a mark whose {@code holder} has been able to receive later ones ever since. */
  public void offerConfirmation(SyncMark mark, String holder) {
    if (contains(mark) && verification.tryConfirm(mark.getPosition())) {
      LOG.info("The remounted disk is confirmed by {}", holder);
    }
  }

  public boolean hasPeers() {
    return !peerMarks.isEmpty();
  }

  /** Returns whether this process has treated every replica as lost. */
  public boolean isLossKnown() {
    return allSuspected;
  }

  /**
   * Notes that all incarnations up to {@code lostGeneration} may have lost data.
   *
   * @return whether the caller must mark every replica as lost, which is needed once per process
   */
  public boolean recordLoss(long lostGeneration) {
    earlierIncarnations.clear();
    long generation = Math.max(current.getGeneration(), lostGeneration + 1);
    current = current.toBuilder().setGeneration(generation).build();
    dirty = true;
    dataLost = true;
    forked = false;
    verification.end();
    boolean first = !allSuspected;
    allSuspected = true;
    return first;
  }

  /** Notes that the disk is on a new mount, and so may have been rolled back. */
  void recordRemount(StateFileVerdict verdict) {
    verification.begin(current.getPosition(), unverified, verdict);
    unverified = true;
  }

  void recordCopy() {
    verification.end();
    unverified = true;
  }

  /** Ends the doubt about the last mounts, but not one that an earlier mount has left. */
  public void recordVerification() {
    unverified = verification.isPending() ? verification.wasUnverified() : unverified;
    verification.end();
  }

  /** Ends every doubt, on the operator's word. */
  public void recordConfirmation() {
    unverified = false;
    verification.end();
    dirty = true;
  }

  /**
   * Accepts every loss so far. The copies of a fork differ in age, so their marks of each other are
   * no evidence of a loss in the fork.
   */
  void recordFork() {
    peerMarks.clear();
    verification.end();
    verification.setRolledBack(false);
    forked = true;
    unverified = true;
    dataLost = false;
    allSuspected = false;
  }

  /**
   * Treats a disk that started empty in a fork like a forked one. Returns false if it is one
   * already, or has lost data that it had synced in the fork.
   */
  public boolean recordMissingCopy() {
    if (forked || dataLost) {
      return false;
    }
    forked = true;
    unverified = true;
    allSuspected = false;
    dirty = true;
    return true;
  }

  /** Returns the trust of a bootstrapped replica. Later evidence can revoke it. */
  public Trust trustBootstrap() {
    if (dataLost) {
      return Trust.LOST;
    }
    allSuspected = false;
    return unverified ? Trust.UNVERIFIED : Trust.TRUSTED;
  }

  /**
   * Returns the trust of a member that is created without a record or state.
   *
   * @param neverHosted whether the disk shows that the group has never run on it
   */
  public Trust getStatelessTrust(boolean neverHosted) {
    if (!neverHosted && !forked) {
      return Trust.LOST;
    }
    return unverified || !neverHosted ? Trust.UNVERIFIED : Trust.TRUSTED;
  }

  /** Records the sender's mark. Returns false unless it is of the sender's accepted incarnation. */
  public boolean acceptSender(int nodeId, PeerBatch batch) {
    SyncMark known = peerMarks.get(nodeId);
    SyncMark mark = batch.getSender();
    if (known != null && known.getIncarnationId() == mark.getIncarnationId()) {
      if (mark.getPosition() <= known.getPosition()) {
        return true;
      }
    } else if (known != null && !known.equals(batch.getVerified())) {
      return false;
    }
    peerMarks.put(nodeId, mark);
    peerMarksChanged = true;
    // Recovery takes a log with entries but no peers for the only copy.
    dirty |= known == null;
    return true;
  }

  /** Schedules the write of changed peer marks, which would be too frequent in every batch. */
  public void tick() {
    dirty |= peerMarksChanged;
  }

  public boolean isDirty() {
    return dirty || verification.isDirty();
  }

  public void markDirty() {
    dirty = true;
  }

  public void writeTo(RecordBatch batch) {
    NodeRecord.Builder record =
        NodeRecord.newBuilder()
            .setFormatVersion(FORMAT_VERSION)
            .addAllIncarnations(earlierIncarnations)
            .addIncarnations(current)
            .setDataLost(dataLost)
            .setUnverified(unverified)
            .setForked(forked)
            .addAllEarlierLogIds(earlierLogIds)
            .setLogId(logId);
    verification.writeTo(record);
    peerMarks.forEach(
        (nodeId, mark) -> record.addPeers(PeerMark.newBuilder().setNodeId(nodeId).setMark(mark)));
    batch.add(LogRecord.newBuilder().setNode(record).build());
    dirty = false;
    peerMarksChanged = false;
  }
}
