package dev.mailrun.replication.recovery;

import dev.mailrun.replication.log.Records;
import dev.mailrun.replication.proto.NodeRecord;
import dev.mailrun.replication.proto.StateFileLineage;
import dev.mailrun.replication.proto.StateFileVerdict;
import dev.mailrun.replication.proto.SyncMark;
import dev.mailrun.storage.directory.DataDirectory.Origin;
import dev.mailrun.storage.directory.StateFile;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What the state files of this node, one for each data directory path, say about its disk.
 *
 * <p>A node's history branches when a copy of its directory runs. A mark that the disk lacks shows
 * a rollback, unless the file's lineage proves that the mark is from another branch.
 */
final class StateFileEvidence {
  private final StateFile stateFile;
  private final Origin origin;
  private final @Nullable NodeRecord stored;
  private final IncarnationLedger ledger;

  StateFileEvidence(
      StateFile stateFile, Origin origin, @Nullable NodeRecord stored, IncarnationLedger ledger) {
    this.stateFile = stateFile;
    this.origin = origin;
    this.stored = stored;
    this.ledger = ledger;
  }

  /**
   * Returns the file with the latest mark that shows a rollback. Call it before the ledger changes.
   *
   * @param hasCounted whether some replica counted when the disk's last process ended
   */
  Optional<StateFile.Contents> findContradiction(boolean hasCounted) {
    return stateFile.listInitialContents().stream()
        .filter(this::describesThisDirectory)
        .filter(file -> !(isSuperseded(file) && hasCounted))
        .filter(file -> !ledger.accountsFor(Records.decodeMark(file.mark())))
        .max(Comparator.comparingLong(file -> file.mark().generation()));
  }

  private boolean describesThisDirectory(StateFile.Contents file) {
    if (file.isOfSameDirectory()) {
      // A fork starts from an older state on purpose, and an emptied directory is lost anyway.
      return origin != Origin.FORK && (stored != null || origin == Origin.REMOUNTED);
    }
    // A volume can move to another path only with a new mount. If that file's directory began as a
    // copy, its volume contains the copy's first incarnation, and the original does not.
    return origin == Origin.REMOUNTED && ledger.accountsFor(parseLineage(file).getBranchStart());
  }

  /**
   * Returns whether the disk has run on another branch than {@code file}, in a process that would
   * not have updated it: one at another path, or one of 0.3.0 or earlier. No snapshot of the file's
   * own branch passes, because its last incarnation is an ancestor of the file's writer.
   */
  private boolean isSuperseded(StateFile.Contents file) {
    List<SyncMark> ancestors = parseLineage(file).getIncarnationsList();
    if (stored == null
        || ancestors.isEmpty()
        || (file.isOfSameDirectory() && stored.hasRecentPosition())) {
      return false;
    }
    SyncMark last = stored.getIncarnationsList().getLast();
    return last.getGeneration() >= ancestors.getFirst().getGeneration()
        && last.getIncarnationId() != file.mark().incarnationId()
        && ancestors.stream().noneMatch(mark -> mark.getIncarnationId() == last.getIncarnationId());
  }

  /** Returns what the files say in favor of a remounted disk. */
  StateFileVerdict judgeRemount() {
    List<StateFile.Contents> files = stateFile.listInitialContents();
    if (files.stream().anyMatch(this::confirmsDisk)) {
      return StateFileVerdict.STATE_FILE_VERDICT_CONFIRMS;
    }
    // Releases without recent_position wrote no state file.
    if (!stateFile.isUsable() || stored == null || !stored.hasRecentPosition()) {
      return StateFileVerdict.STATE_FILE_VERDICT_NONE;
    }
    long lastIncarnationId = stored.getIncarnationsList().getLast().getIncarnationId();
    return files.stream().anyMatch(file -> file.mark().incarnationId() == lastIncarnationId)
        ? StateFileVerdict.STATE_FILE_VERDICT_NONE
        : StateFileVerdict.STATE_FILE_VERDICT_MISSING;
  }

  private boolean confirmsDisk(StateFile.Contents file) {
    return file.isOnOtherDevice()
        && ledger.contains(Records.decodeMark(file.mark()))
        && ledger.verification.isRecent(file.mark().position());
  }

  /** Durably replaces this path's file with the lineage and the mark of this process. */
  void recordStart() {
    StateFileLineage.Builder lineage = StateFileLineage.newBuilder();
    if (stored != null) {
      lineage.addAllIncarnations(stored.getIncarnationsList());
    }
    lineage.addIncarnations(ledger.getOwnMark()).setBranchStart(findBranchStart());
    stateFile.writeLineage(lineage.build().toByteString());
    stateFile.write(Records.encodeMark(ledger.getOwnMark()));
    stateFile.sync();
  }

  private SyncMark findBranchStart() {
    Optional<StateFile.Contents> ownFile =
        stateFile.listInitialContents().stream()
            .filter(StateFile.Contents::isOfSameDirectory)
            .findAny();
    if (ownFile.isPresent() && origin != Origin.FORK) {
      return parseLineage(ownFile.get()).getBranchStart();
    }
    // A rolled back volume at a new path may be a clone beside its original.
    return origin.isCopy() || ledger.verification.isRolledBack()
        ? ledger.getOwnMark().toBuilder().clearPosition().build()
        : SyncMark.getDefaultInstance();
  }

  private static StateFileLineage parseLineage(StateFile.Contents file) {
    return Records.parse(StateFileLineage.parser(), file.lineage());
  }
}
