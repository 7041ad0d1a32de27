package dev.mailrun.server.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.mailrun.engine.item.RunKeys;
import dev.mailrun.engine.restore.BackupExporter;
import dev.mailrun.engine.restore.RunRowReader;
import dev.mailrun.engine.store.ArchiveRows;
import dev.mailrun.engine.store.WriteBatch.Mutation;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.RunRow;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.server.backup.format.Layer;
import dev.mailrun.server.backup.format.PartitionCut;
import dev.mailrun.server.partition.ChangeJournal;
import dev.mailrun.server.partition.StoredPartition;
import dev.mailrun.storage.archive.Compressor;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Yields each row that some slots had at a backup, once. It reads the chain from its newest backup,
 * so the first value or deletion of a key is the one that counts. A record is interpreted with the
 * newest metadata, however old its own chunk is. Calls block and must not overlap.
 */
public final class RangeReader {
  private record ChunkReference(String name, long sequence, boolean isBase) {}

  private final BackupRepository repository;
  private final PartitionCut cut;
  private final SlotRange range;
  private final BackupExporter exporter;
  private final ArrayDeque<ChunkReference> chunks = new ArrayDeque<>();
  private final ArrayDeque<Mutation> rows = new ArrayDeque<>();
  private final Set<ByteString> incrementKeys = new HashSet<>();

  RangeReader(
      BackupRepository repository,
      PartitionCut cut,
      SlotRange range,
      List<StoredBackup.Link> chain) {
    this.repository = repository;
    this.cut = cut;
    this.range = range;
    exporter =
        new StoredPartition(PartitionExport.getSlots(cut), cut.getMetadata())
            .createBackupExporter();
    for (StoredBackup.Link link : chain) {
      long sequence = link.name().getSequence();
      for (Layer layer : link.layers()) {
        if (isNeeded(layer, sequence)) {
          BackupRepository.listChunkNames(
                  link.name().clusterId(), link.exportId(), link.partitionSlot(), layer)
              .forEach(name -> chunks.add(new ChunkReference(name, sequence, layer.getIsBase())));
        }
      }
    }
  }

  private boolean isNeeded(Layer layer, long sequence) {
    return IntStream.range(
            Math.max(layer.getFirstSlot(), range.firstSlot()),
            Math.min(layer.getEndSlot(), range.endSlot()))
        .anyMatch(slot -> isInChain(slot, sequence, layer.getIsBase()));
  }

  private boolean isInChain(int slot, long sequence, boolean isBase) {
    return isInChain(cut.getBaseSequences(slot - cut.getFirstSlot()), sequence, isBase);
  }

  /** Returns whether a slot with {@code baseSequence} needs a layer of backup {@code sequence}. */
  static boolean isInChain(long baseSequence, long sequence, boolean isBase) {
    return isBase ? sequence == baseSequence : baseSequence != 0 && sequence > baseSequence;
  }

  /** Returns the next rows, of which there may be none, or null after the last. */
  public @Nullable List<RunRow> readRows() throws IOException {
    List<Mutation> batch = new ArrayList<>();
    long sizeBytes = 0;
    while (batch.size() < RunRowReader.MAX_CHUNK_ROWS && sizeBytes < Limits.PAGE_BYTES) {
      if (!rows.isEmpty()) {
        batch.add(decompressRow(rows.removeFirst()));
        sizeBytes += batch.getLast().length();
      } else if (!chunks.isEmpty()) {
        readChunk(chunks.removeFirst());
      } else if (batch.isEmpty()) {
        return null;
      } else {
        break;
      }
    }
    return exporter.exportRows(batch).getRowsList();
  }

  private void readChunk(ChunkReference chunk) throws IOException {
    for (Mutation row : repository.readChunk(chunk.name()).getMutations()) {
      int slot = RunKeys.decodeSlot(row.key());
      if (range.contains(slot) && isInChain(slot, chunk.sequence(), chunk.isBase())) {
        ByteString key = UnsafeByteOperations.unsafeWrap(ChangeJournal.encodeChangedKey(row));
        boolean isNewest = chunk.isBase() ? !incrementKeys.contains(key) : incrementKeys.add(key);
        if (isNewest && !row.isDelete()) {
          rows.add(row);
        }
      }
    }
  }

  private static Mutation decompressRow(Mutation row) {
    byte[] value = row.value();
    return new Mutation(
        row.table(),
        row.key(),
        value != null && ArchiveRows.isArchiveTable(row.table())
            ? Compressor.decompressValue(value)
            : value);
  }
}
