package dev.mailrun.server.backup;

import dev.mailrun.server.backup.format.Layer;
import dev.mailrun.server.backup.format.Manifest;
import dev.mailrun.server.backup.format.PartitionCut;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the chain of the newest backup in an endless cycle, a part at a time. Damage is recorded
 * in the location, so the backups that need the object are no longer listed, and the next one
 * copies everything. Calls block and must not overlap.
 */
final class ChainVerifier {
  private record NeededChunk(String name, long sequence) {}

  private final BackupRepository repository;

  /** The manifests, and the chunks, that one call reads: as many as one base has chunks. */
  private final int objectCount;

  private @Nullable BackupName nextName;

  ChainVerifier(BackupRepository repository, BackupSettings.Limits limits) {
    this.repository = repository;
    objectCount = Math.clamp(limits.baseBytes() / limits.chunkBytes(), 1, Integer.MAX_VALUE);
  }

  /**
   * Checks that the needed chunks of the next manifests exist, and reads a sample of those chunks.
   *
   * @throws DamagedBackupException after it has recorded the damage
   */
  void verifyNextPart(BackupName newestName, Manifest newest) throws IOException {
    long[] baseSequences =
        newest.getPartitionsList().stream()
            .flatMap(cut -> cut.getBaseSequencesList().stream())
            .mapToLong(Long::longValue)
            .toArray();
    BackupName name =
        nextName == null
                || nextName.getSequence() < newestName.firstSequence()
                || nextName.getSequence() >= newestName.getSequence()
            ? newestName
            : nextName;
    long sequence = name.getSequence();
    try {
      List<NeededChunk> chunks = new ArrayList<>();
      for (int count = 0; count < objectCount && name != null; count++) {
        sequence = name.getSequence();
        Manifest manifest = repository.readManifest(name);
        Set<String> listed = repository.listChunks(name.clusterId(), manifest.getExportId());
        for (String chunk : listNeededChunks(name, manifest, baseSequences)) {
          if (!listed.contains(chunk)) {
            repository.verifyObject(chunk);
          }
          chunks.add(new NeededChunk(chunk, sequence));
        }
        name =
            sequence > newestName.firstSequence()
                ? BackupName.parse(manifest.getParentName())
                : null;
      }
      nextName = name;
      Collections.shuffle(chunks, new SplittableRandom(newestName.id().hashCode()));
      for (NeededChunk chunk : chunks.subList(0, Math.min(objectCount, chunks.size()))) {
        sequence = chunk.sequence();
        repository.verifyObject(chunk.name());
      }
    } catch (DamagedBackupException e) {
      nextName = null;
      repository.recordDamage(newestName.clusterId(), sequence, e);
      throw e;
    }
  }

  private static List<String> listNeededChunks(
      BackupName name, Manifest manifest, long[] baseSequences) {
    List<String> chunks = new ArrayList<>();
    long sequence = name.getSequence();
    for (PartitionCut cut : manifest.getPartitionsList()) {
      for (Layer layer : cut.getLayersList()) {
        if (IntStream.range(layer.getFirstSlot(), layer.getEndSlot())
            .mapToLong(slot -> baseSequences[slot])
            .anyMatch(base -> RangeReader.isInChain(base, sequence, layer.getIsBase()))) {
          chunks.addAll(
              BackupRepository.listChunkNames(
                  name.clusterId(), manifest.getExportId(), cut.getFirstSlot(), layer));
        }
      }
    }
    return chunks;
  }
}
