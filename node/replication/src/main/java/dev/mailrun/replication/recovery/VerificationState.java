package dev.mailrun.replication.recovery;

import static dev.mailrun.replication.proto.StateFileVerdict.STATE_FILE_VERDICT_CONFIRMS;
import static dev.mailrun.replication.proto.StateFileVerdict.STATE_FILE_VERDICT_MISSING;

import dev.mailrun.replication.proto.NodeRecord;
import dev.mailrun.replication.proto.PendingVerification;
import dev.mailrun.replication.proto.StateFileVerdict;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The part of the {@link IncarnationLedger} that decides which marks confirm a remounted disk.
 *
 * <p>A mark that the disk contains shows only that the disk is no older than that mark. It confirms
 * the disk if its holder would also have received any later one. So it must be from the last
 * seconds before the new mount: the holder of an earlier one had lost contact, and a later one
 * comes from the doubtful disk itself.
 */
public final class VerificationState {
  /**
   * Covers a worker's heartbeat and the age of the marks in its answer, and a state file's sync.
   */
  private static final int MAX_MARK_AGE_TICKS = 25;

  private final ArrayDeque<Long> positionsByTick = new ArrayDeque<>();
  private long recentPosition;
  private long storedRecentPosition;
  private @Nullable PendingVerification pending;
  private boolean rolledBack;
  private boolean dirty;

  VerificationState(@Nullable NodeRecord stored) {
    if (stored != null) {
      recentPosition =
          stored.hasRecentPosition()
              ? stored.getRecentPosition()
              : stored.getIncarnationsList().getLast().getPosition();
      pending = stored.hasPendingVerification() ? stored.getPendingVerification() : null;
      rolledBack = stored.getRolledBack();
    }
  }

  /**
   * Notes a new mount of a log that ends at {@code endPosition}. An earlier doubt stays: a state
   * file has recorded the doubtful process, so it only renews a confirmation.
   */
  void begin(long endPosition, boolean wasUnverified, StateFileVerdict verdict) {
    PendingVerification.Builder next =
        pending == null
            ? PendingVerification.newBuilder().setWasUnverified(wasUnverified)
            : pending.toBuilder();
    if (pending == null || isConfirmed()) {
      next.setMaxPosition(endPosition).setStateFile(verdict);
    } else if (isConfirmedByStateFile() || verdict == STATE_FILE_VERDICT_MISSING) {
      next.setStateFile(verdict);
    }
    pending = next.setMinPosition(recentPosition).setConfirmed(false).build();
  }

  /** Returns whether a mark at {@code position} is from the last seconds of the stored log. */
  boolean isRecent(long position) {
    return position >= recentPosition;
  }

  /** Notes a doubt about a mount of which the log has no record, so that no mark can end it. */
  void beginWithoutRecord() {
    if (pending == null) {
      pending = PendingVerification.newBuilder().setMaxPosition(-1).setWasUnverified(true).build();
    }
  }

  public boolean isPending() {
    return pending != null;
  }

  /** Returns whether a process that did not restart with the node has confirmed the disk. */
  public boolean isConfirmed() {
    return pending != null && pending.getConfirmed();
  }

  /** A whole machine can be restored with its state file, so this is the weaker confirmation. */
  public boolean isConfirmedByStateFile() {
    return pending != null && pending.getStateFile() == STATE_FILE_VERDICT_CONFIRMS;
  }

  public boolean isStateFileMissing() {
    return pending != null && pending.getStateFile() == STATE_FILE_VERDICT_MISSING;
  }

  boolean wasUnverified() {
    return pending != null && pending.getWasUnverified();
  }

  /**
   * Returns whether a mark at {@code position}, which the log contains, is the first to confirm.
   */
  boolean tryConfirm(long position) {
    if (pending == null
        || pending.getConfirmed()
        || position < pending.getMinPosition()
        || position > pending.getMaxPosition()) {
      return false;
    }
    pending = pending.toBuilder().setConfirmed(true).build();
    dirty = true;
    return true;
  }

  public void end() {
    dirty |= pending != null;
    pending = null;
  }

  public boolean isRolledBack() {
    return rolledBack;
  }

  public void setRolledBack(boolean rolledBack) {
    dirty |= rolledBack != this.rolledBack;
    this.rolledBack = rolledBack;
  }

  /** Call it each tick in which some replica counts, with the position of the node's mark. */
  public void recordPosition(long position) {
    positionsByTick.addLast(position);
    if (positionsByTick.size() > MAX_MARK_AGE_TICKS) {
      recentPosition = positionsByTick.removeFirst();
      // While the log grows, the peers' marks cause the writes. This one follows the last of them.
      dirty |= recentPosition == position && recentPosition != storedRecentPosition;
    }
  }

  boolean isDirty() {
    return dirty;
  }

  void writeTo(NodeRecord.Builder record) {
    record.setRecentPosition(recentPosition).setRolledBack(rolledBack);
    if (pending != null) {
      record.setPendingVerification(pending);
    }
    storedRecentPosition = recentPosition;
    dirty = false;
  }
}
