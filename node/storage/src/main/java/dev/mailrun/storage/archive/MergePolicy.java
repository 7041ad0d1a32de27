package dev.mailrun.storage.archive;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Selects the files that are rewritten. Only adjacent files merge, so each file covers one period
 * of closing times, and expires as a whole.
 *
 * <p>A file merges with all later ones once those are several times its size, so a row is rewritten
 * once for each such factor of growth. That ends at a fixed share of the size of all files, which
 * bounds their number, and the expired rows that wait for the rest of their file.
 */
final class MergePolicy {
  /** A file is rewritten alone while more than one byte in this many is garbage. */
  private static final int GARBAGE_DIVISOR = 4;

  private static final int FULL_DISK_GARBAGE_DIVISOR = 64;

  private final ArchiveSettings settings;

  MergePolicy(ArchiveSettings settings) {
    this.settings = settings;
  }

  /**
   * Returns whether {@code share} is large among all of its kind, which have {@code totalBytes}. It
   * then covers a whole period of closing times, so a merge with its neighbours, which cover other
   * periods, would only delay its expiry.
   */
  boolean isFinalShare(ArchiveShare share, long totalBytes) {
    return share.sizeBytes()
        > Math.max(settings.sealBytes(), totalBytes / share.getKind().finalSizeDivisor / 2);
  }

  /** Returns sequences of adjacent files that are worth merging, and have no busy file. */
  List<List<LiveFile>> listCandidates(
      FileKind kind,
      FileSet set,
      Predicate<LiveFile> isBusy,
      long maxMergeBytes,
      boolean isDiskNearlyFull) {
    long finalBytes =
        Math.max(
            Math.min(set.sumFileBytes() / kind.finalSizeDivisor, maxMergeBytes / 2),
            (long) settings.sealBytes() * settings.mergeWidth());
    List<List<LiveFile>> candidates = new ArrayList<>();
    List<LiveFile> window = new ArrayList<>();
    long windowBytes = 0;
    for (LiveFile live : set.files()) {
      boolean isExcluded =
          isBusy.test(live) || live.isFinal || live.file.sizeBytes > finalBytes / 2;
      if (!isExcluded) {
        window.add(live);
        windowBytes += live.file.sizeBytes;
      }
      if (isExcluded || windowBytes >= finalBytes) {
        // No later file can join these.
        if (window.size() > 1 && !isBusy.test(live) && windowBytes <= maxMergeBytes) {
          candidates.add(window);
        }
        window = new ArrayList<>();
        windowBytes = 0;
      }
    }
    for (int index = 0; index < window.size(); index++) {
      long sizeBytes = window.get(index).file.sizeBytes;
      if (sizeBytes * settings.mergeWidth() <= windowBytes && windowBytes <= maxMergeBytes) {
        candidates.add(window.subList(index, window.size()));
        break;
      }
      windowBytes -= sizeBytes;
    }
    if (candidates.isEmpty()) {
      addGarbageCandidate(set, isBusy, isDiskNearlyFull, candidates);
    }
    return candidates;
  }

  /** Garbage remains after a partition has left. */
  private static void addGarbageCandidate(
      FileSet set,
      Predicate<LiveFile> isBusy,
      boolean isDiskNearlyFull,
      List<List<LiveFile>> candidates) {
    LiveFile worst = null;
    double worstFraction = 0;
    long garbageBytes = 0;
    for (LiveFile live : set.files()) {
      long bytes =
          isBusy.test(live) ? 0 : live.file.sizeBytes - live.estimateLiveBytes(set.horizons());
      garbageBytes += bytes;
      double fraction = (double) bytes / (double) live.file.sizeBytes;
      if (fraction > worstFraction) {
        worst = live;
        worstFraction = fraction;
      }
    }
    int divisor = isDiskNearlyFull ? FULL_DISK_GARBAGE_DIVISOR : GARBAGE_DIVISOR;
    if (worst != null && garbageBytes > set.sumFileBytes() / divisor) {
      candidates.add(List.of(worst));
    }
  }
}
