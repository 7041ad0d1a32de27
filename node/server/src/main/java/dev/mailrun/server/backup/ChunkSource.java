package dev.mailrun.server.backup;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.replication.log.Records;
import dev.mailrun.replication.proto.ReplicaRecord;
import dev.mailrun.server.backup.PartitionExport.Chunk;
import dev.mailrun.server.backup.PartitionExport.DueBase;
import dev.mailrun.server.backup.format.ExportPlan;
import dev.mailrun.server.backup.format.PartitionCut;
import dev.mailrun.server.partition.StoredPartition;
import dev.mailrun.storage.StateStore;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads the chunks of all partitions in one node's snapshot. Increments come first, since their
 * rows are in the page cache until bases displace them. Calls block and must not overlap.
 */
final class ChunkSource {
  static final int MIN_STATE_MACHINE_VERSION = 4;

  private final List<PartitionExport> partitions = new ArrayList<>();
  private final ArrayDeque<DueBase> dueBases;
  private @Nullable PartitionExport basePartition;
  private @Nullable List<PartitionCut> incrementCuts;
  private int incrementIndex;

  /** What the node exports. */
  record Request(
      ExportPlan plan,
      List<SlotRange> slotRanges,
      List<PartitionCut> previousPartitions,
      BackupSettings.Limits limits) {}

  ChunkSource(StateStore.Snapshot snapshot, ToLongFunction<SlotRange> sizes, Request request)
      throws IOException {
    Collection<ReplicaRecord> replicas = Records.readReplicas(snapshot).values();
    long sequence = BackupName.parseSequence(request.plan().getExportId());
    List<DueBase> due = new ArrayList<>();
    for (SlotRange slots : request.slotRanges()) {
      var partition =
          new PartitionExport(
              snapshot, slots, findMetadata(replicas, slots), sequence, request.limits());
      request.previousPartitions().stream()
          .filter(
              cut -> cut.getFirstSlot() <= slots.firstSlot() && slots.endSlot() <= cut.getEndSlot())
          .filter(cut -> !cut.getMetadata().isEmpty())
          .findFirst()
          .ifPresent(partition::continueChain);
      partitions.add(partition);
      due.addAll(partition.listDueBases(sizes.applyAsLong(slots)));
    }
    due.removeIf(base -> request.plan().getCopiesOnlyMissingBases() && base.baseSequence() != 0);
    due.sort(Comparator.comparingLong(DueBase::baseSequence));
    dueBases = new ArrayDeque<>(due);
  }

  /** The snapshot's own metadata has exactly the position of its rows. */
  private static ByteString findMetadata(Collection<ReplicaRecord> replicas, SlotRange slots)
      throws IOException {
    List<ByteString> candidates =
        replicas.stream()
            .filter(ReplicaRecord::hasState)
            .map(ReplicaRecord::getState)
            .filter(state -> state.getSlots().equals(Records.encodeSlots(slots)))
            .map(state -> state.getMetadata())
            .toList();
    if (candidates.size() != 1) {
      throw new IOException("The partition of slot " + slots.firstSlot() + " has split or moved");
    }
    var stored = new StoredPartition(slots, candidates.getFirst());
    if (stored.getStateMachineVersion() < MIN_STATE_MACHINE_VERSION || stored.isAwaitingRestore()) {
      throw new IOException(
          "The partition of slot " + slots.firstSlot() + " is being formed, upgraded or restored");
    }
    return candidates.getFirst();
  }

  /**
   * Returns null after the last chunk.
   *
   * @param mayBeginBase false leaves the remaining bases to later backups
   */
  @Nullable Chunk readChunk(boolean mayBeginBase) {
    for (; incrementIndex < partitions.size(); incrementIndex++) {
      Chunk chunk = partitions.get(incrementIndex).readIncrementChunk();
      if (chunk != null) {
        return chunk;
      }
    }
    if (basePartition != null) {
      Chunk chunk = basePartition.readBaseChunk();
      if (chunk != null) {
        return chunk;
      }
      basePartition = null;
    }
    if (!dueBases.isEmpty() && mayBeginBase) {
      DueBase base = dueBases.removeFirst();
      if (incrementCuts == null) {
        incrementCuts = listCuts();
      }
      basePartition = base.partition();
      basePartition.beginBase(base.slots());
      return Chunk.EMPTY;
    }
    return null;
  }

  /** Describes the chunks that preceded the first base, or returns null if none has begun. */
  @Nullable List<PartitionCut> findIncrementCuts() {
    return incrementCuts;
  }

  /** Describes the chunks, once all have been read. */
  List<PartitionCut> listCuts() {
    return partitions.stream().map(PartitionExport::createCut).toList();
  }
}
