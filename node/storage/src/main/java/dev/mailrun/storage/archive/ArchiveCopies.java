package dev.mailrun.storage.archive;

import static java.util.stream.Collectors.toSet;

import dev.mailrun.protocol.SlotRange;
import dev.mailrun.storage.disk.CorruptionException;
import dev.mailrun.storage.disk.Disk;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The complete copies of {@link ArchiveShare}s that are not yet part of the store. They outlive an
 * interrupted {@link ArchiveImport} and a restart, so that the next import needs only the others.
 *
 * <p>A copy is an {@link ArchiveFile} and an empty <i>marker</i>, whose name says what it is a copy
 * of. The marker is created once the file is durable. Any thread may call the methods.
 */
public final class ArchiveCopies {
  public static final String MARKER_SUFFIX = ".copy";
  private static final String SEPARATOR = "-";
  private static final HexFormat HEX = HexFormat.of();

  /** The file {@code fileId} has the share of {@code slots} in another's file {@code sourceId}. */
  record Copy(FileKind kind, long fileId, long sourceId, SlotRange slots) {
    static Copy parseMarkerName(String name) {
      List<String> parts = List.of(name.split("[-.]", -1));
      return new Copy(
          FileKind.valueOf(parts.get(0)),
          HexFormat.fromHexDigitsToLong(parts.get(1)),
          HexFormat.fromHexDigitsToLong(parts.get(2)),
          new SlotRange(Integer.parseInt(parts.get(3)), Integer.parseInt(parts.get(4))));
    }

    String getMarkerPath() {
      String name =
          String.join(
              SEPARATOR,
              kind.name(),
              HEX.toHexDigits(fileId),
              HEX.toHexDigits(sourceId),
              Integer.toString(slots.firstSlot()),
              Integer.toString(slots.endSlot()));
      return ArchiveStore.DIRECTORY + "/" + name + MARKER_SUFFIX;
    }

    String getFilePath() {
      return ArchiveFile.getPath(kind, fileId);
    }

    /**
     * Concurrent imports have disjoint slots, so this admits at most one of them. After a split,
     * that is the one of the lower half.
     */
    boolean belongsTo(SlotRange importedSlots) {
      return slots.firstSlot() == importedSlots.firstSlot();
    }
  }

  private final Disk disk;
  private final Set<Copy> copies =
      new ConcurrentSkipListSet<>(Comparator.comparingLong(Copy::fileId));

  /** Lists the copies. None may be used before {@link #dropUnusable}. */
  ArchiveCopies(Disk disk) {
    this.disk = disk;
    disk.list(ArchiveStore.DIRECTORY).stream()
        .filter(name -> name.endsWith(MARKER_SUFFIX))
        .map(Copy::parseMarkerName)
        .forEach(copies::add);
  }

  Set<String> listPaths() {
    return copies.stream()
        .flatMap(copy -> Stream.of(copy.getMarkerPath(), copy.getFilePath()))
        .collect(toSet());
  }

  /** Drops the copies that a crash has left beside their files in the store, and damaged ones. */
  void dropUnusable(ArchiveVersion version) {
    Set<String> storedPaths =
        version.streamFiles().map(live -> live.file.getPath()).collect(toSet());
    for (Copy copy : List.copyOf(copies)) {
      if (storedPaths.contains(copy.getFilePath())) {
        releaseCopy(copy);
        continue;
      }
      try {
        openFile(copy).close();
      } catch (CorruptionException _) {
        copies.remove(copy);
        deleteFiles(copy);
      }
    }
  }

  void verifyBlocks() {
    for (Copy copy : List.copyOf(copies)) {
      try (ArchiveFile file = openFile(copy)) {
        file.verifyBlocks();
      } catch (CorruptionException _) {
        copies.remove(copy);
        deleteFiles(copy);
      }
    }
  }

  ArchiveFile openFile(Copy copy) {
    return ArchiveFile.open(disk, copy.kind(), copy.fileId());
  }

  @Nullable Copy findCopy(ArchiveShare share, SlotRange slots) {
    return copies.stream()
        .filter(copy -> copy.sourceId() == share.fileId() && copy.kind() == share.getKind())
        .filter(copy -> copy.belongsTo(slots) && copy.slots().endSlot() >= slots.endSlot())
        .findFirst()
        .orElse(null);
  }

  void addCopy(Copy copy) {
    disk.open(copy.getMarkerPath()).close();
    disk.syncDirectory(ArchiveStore.DIRECTORY);
    copies.add(copy);
  }

  /** Forgets a copy whose file the store has taken. */
  void releaseCopy(Copy copy) {
    copies.remove(copy);
    disk.delete(copy.getMarkerPath());
  }

  /** Returns the number of copies. It does not block. */
  public int getCount() {
    return copies.size();
  }

  /**
   * Removes the copies that none of {@code imports} uses, without blocking. Returns the task that
   * deletes their files.
   */
  public Runnable removeUnused(List<ArchiveImport> imports) {
    return removeCopies(copy -> imports.stream().noneMatch(each -> each.usesCopy(copy)));
  }

  Runnable removeCopies(Predicate<Copy> isRemoved) {
    List<Copy> removed =
        List.copyOf(copies).stream().filter(c -> isRemoved.test(c) && copies.remove(c)).toList();
    return () -> removed.forEach(this::deleteFiles);
  }

  private void deleteFiles(Copy copy) {
    disk.delete(copy.getMarkerPath());
    disk.delete(copy.getFilePath());
  }
}
