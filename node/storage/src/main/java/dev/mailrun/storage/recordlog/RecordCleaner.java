package dev.mailrun.storage.recordlog;

import dev.mailrun.storage.disk.CorruptionException;
import dev.mailrun.storage.disk.FailedReadException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Empties sealed segments, to bound the log's garbage and the index's memory. It rewrites their
 * live records, or moves them to the ordered store if the index is nearly full. One thread uses it
 * at a time.
 */
final class RecordCleaner {
  /** The garbage that is allowed, as a fraction of the live data of the whole store. */
  private static final double GARBAGE_RATIO = 0.5;

  /**
   * The archive counts as at most this multiple of the log's live records. More garbage would save
   * few copies, and a start reads the summaries of all segments.
   */
  private static final int MAX_ARCHIVE_RATIO = 2;

  /** Garbage fills the log up to this fraction of its segments, so that it causes no eviction. */
  private static final double MAX_SEGMENT_USAGE = 0.8;

  /** The least garbage that is allowed, which saves a small store most of its cleaning. */
  private static final int MIN_GARBAGE_SEGMENTS = 16;

  // Bounds of the garbage as a fraction of the log's live records. The first holds on a full disk.
  private static final double MIN_LOG_GARBAGE_RATIO = 0.15;
  private static final double MAX_LOG_GARBAGE_RATIO = 3;

  /** Records are evicted above this fraction of a limit, which leaves room for active ones. */
  private static final double EVICTION_THRESHOLD = 0.9;

  /** A disk read counts like copying this part of a segment. */
  private static final int READ_COST_DIVISOR = 2048;

  private final RecordLog log;
  private final RecordLogSettings settings;
  private volatile long orderedStoreBytes;
  private volatile long archiveBytes;
  private volatile long freeDiskBytes = Long.MAX_VALUE;
  private volatile @Nullable CorruptionException damage;

  /** These are not cleaned. Their intact records can still be read and replaced. */
  private final Set<Integer> damagedSegmentIds = ConcurrentHashMap.newKeySet();

  private @Nullable RecordSegment victim;
  private long[] locations = {};
  private int nextIndex;

  /** The segments below this ID are cleaned whatever that costs. It is 0 if none remains. */
  private int scrubEndId;

  RecordCleaner(RecordLog log, RecordLogSettings settings) {
    this.log = log;
    this.settings = settings;
  }

  /** May be called from any thread. */
  void setDiskUsage(long orderedStoreBytes, long archiveBytes, long freeDiskBytes) {
    this.archiveBytes = archiveBytes;
    this.orderedStoreBytes = orderedStoreBytes;
    this.freeDiskBytes = freeDiskBytes;
  }

  /** Makes all segments so far due. They must be sealed. */
  void beginScrub() {
    scrubEndId = log.manifest.getNextSegmentId();
  }

  /** Resumes the skipped segments if a failed read now succeeds. May be called from any thread. */
  @Nullable CorruptionException findDamage() {
    CorruptionException known = damage;
    if (known != null && known.isReadableAgain()) {
      // The reverse of the order in skipVictim, so that no segment is skipped without a report.
      damage = null;
      damagedSegmentIds.clear();
    }
    return damage;
  }

  boolean isDue() {
    return selectPolicy() != null;
  }

  /** Does and commits about {@code budgetBytes} of work. Returns whether more may be due. */
  boolean cleanLog(long budgetBytes) {
    // Copies must not fill the disk before a flush or the end of a snapshot frees their originals.
    long reservedBytes = (1L + log.countDroppedSegments()) * settings.segmentBytes();
    if (!isDue() || log.manifest.files.getFreeBytes() < budgetBytes + reservedBytes) {
      return false;
    }
    long costBytes = 0;
    while (costBytes < budgetBytes) {
      RecordSegment segment = findVictim();
      if (segment == null) {
        break;
      }
      int liveBytes = segment.getLiveBytes();
      readNextRecords(segment)
          .forEach(record -> cleanRecord(segment, record.getKey(), record.getValue()));
      costBytes += liveBytes - segment.getLiveBytes();
      costBytes += Math.ceilDiv(settings.segmentBytes(), READ_COST_DIVISOR);
      if (segment.getLiveBytes() == 0) {
        // The next victim may hold records that were just moved, whose entries must be current.
        log.commitChanges();
      }
    }
    log.commitChanges();
    return costBytes >= budgetBytes;
  }

  /** Changes nothing in the log, so damage leaves no change incomplete. */
  private List<Map.Entry<RecordEntry, byte[]>> readNextRecords(RecordSegment segment) {
    List<Map.Entry<RecordEntry, byte[]>> records = new ArrayList<>();
    try {
      nextIndex =
          segment.file.readRecords(
              locations, nextIndex, (entry, value) -> records.add(Map.entry(entry, value)));
    } catch (CorruptionException e) {
      skipVictim(segment, e);
    } catch (FailedReadException e) {
      skipVictim(segment, e.toDamage());
    }
    return records;
  }

  private void skipVictim(RecordSegment segment, CorruptionException found) {
    damagedSegmentIds.add(segment.id);
    damage = found;
    victim = null;
  }

  private void cleanRecord(RecordSegment segment, RecordEntry entry, byte[] value) {
    if (!segment.isLive(entry)) {
      return;
    }
    if (isEvictionDue()) {
      log.keyCodec.unpackEntry(entry, value, log.getOrderedBatch());
      log.removeRecord(entry);
    } else {
      log.moveRecord(entry, value);
    }
  }

  /** Returns the segment with the next {@link #locations} to clean, or null if none is due. */
  private @Nullable RecordSegment findVictim() {
    ToDoubleFunction<RecordSegment> policy = selectPolicy();
    if (policy == null) {
      return null;
    }
    if (victim == null || victim.getLiveBytes() == 0) {
      victim =
          log.manifest.getSegments().stream()
              .filter(segment -> !damagedSegmentIds.contains(segment.id))
              .filter(segment -> segment.isSealed() && policy.applyAsDouble(segment) > 0)
              .max(Comparator.comparingDouble(policy))
              .orElse(null);
      LongStream.Builder liveLocations = LongStream.builder();
      if (victim != null) {
        try {
          victim.forEachLiveEntry(
              ByteBuffer.allocate(victim.getSummaryBytes()),
              (entries, offset) ->
                  liveLocations.add(entries.getLong(offset + RecordEntry.LOCATION_OFFSET)));
        } catch (CorruptionException e) {
          skipVictim(victim, e);
        } catch (FailedReadException e) {
          skipVictim(victim, e.toDamage());
        }
      }
      locations = liveLocations.build().toArray();
      nextIndex = 0;
    }
    return victim;
  }

  /** Returns the benefit of cleaning a segment, or null if no limit is exceeded. */
  private @Nullable ToDoubleFunction<RecordSegment> selectPolicy() {
    if (scrubEndId > 0
        && log.manifest.getSegments().stream()
            .anyMatch(
                segment -> segment.id < scrubEndId && !damagedSegmentIds.contains(segment.id))) {
      return segment -> segment.id < scrubEndId ? getAge(segment) : 0;
    }
    if (scrubEndId > 0
        && log.manifest.getSegments().stream().noneMatch(segment -> segment.id < scrubEndId)) {
      scrubEndId = 0;
    }
    if (hasExcessGarbage()) {
      return this::computeBenefitPerCost;
    }
    return isEvictionDue() ? this::computeEvictionPriority : null;
  }

  /**
   * Assumes that the records keep becoming obsolete at the rate that the segment's age and live
   * fraction show. Then a given amount of garbage takes the fewest copies if all segments are
   * cleaned at the same value of this function. journal/aged-store.md derives it.
   */
  private double computeBenefitPerCost(RecordSegment segment) {
    double liveFraction = (double) segment.getLiveBytes() / segment.getSizeBytes();
    return liveFraction == 1
        ? 0
        : getAge(segment)
            * ((1 - liveFraction) / (liveFraction * -StrictMath.log(liveFraction)) - 1);
  }

  private double getAge(RecordSegment segment) {
    return log.manifest.getNextSegmentId() - segment.id;
  }

  /** Items leave before runs, which are read and written far more often. */
  private double computeEvictionPriority(RecordSegment segment) {
    return getAge(segment) + (segment.hasItems() ? log.manifest.getNextSegmentId() : 0);
  }

  private boolean isEvictionDue() {
    return log.computeLimitUsage() > EVICTION_THRESHOLD;
  }

  private boolean hasExcessGarbage() {
    double liveBytes = 0;
    // The cleaned part of the victim counts as freed, which spreads the work evenly.
    double garbageBytes =
        victim != null && victim.getLiveBytes() > 0
            ? -RecordEntry.decodeOffset(locations[nextIndex])
            : 0;
    for (RecordSegment segment : log.manifest.getSegments()) {
      liveBytes += segment.getLiveBytes();
      garbageBytes += segment.isSealed() ? segment.getSizeBytes() - segment.getLiveBytes() : 0;
    }
    double allowedBytes =
        Math.max(
            GARBAGE_RATIO
                * (liveBytes
                    + orderedStoreBytes
                    + Math.min((double) archiveBytes, MAX_ARCHIVE_RATIO * liveBytes)),
            (double) MIN_GARBAGE_SEGMENTS * settings.segmentBytes());
    double availableBytes =
        Math.min(
            freeDiskBytes / 2.0,
            MAX_SEGMENT_USAGE * settings.maxSegmentCount() * settings.segmentBytes() - liveBytes);
    return garbageBytes - settings.segmentBytes()
        > Math.clamp(
            Math.min(allowedBytes, availableBytes),
            MIN_LOG_GARBAGE_RATIO * liveBytes,
            MAX_LOG_GARBAGE_RATIO * liveBytes);
  }
}
