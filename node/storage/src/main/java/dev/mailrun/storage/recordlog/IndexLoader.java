package dev.mailrun.storage.recordlog;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fills an empty index from the summaries of the recovered segments. It reads those with runs
 * twice, which costs less than growing their tables. The size of the items' tables does not follow
 * from a count, so the first pass loads the items. It buffers the entries by group of shards,
 * because adding them in the order of the log takes several cache misses each.
 */
final class IndexLoader {
  private static final int SHARDS_PER_GROUP = 128;
  private static final int GROUP_COUNT = LogKeys.SHARD_COUNT / SHARDS_PER_GROUP;
  private static final int MAX_BUFFER_BYTES = 128 << 10;
  private static final int MAX_THREAD_COUNT = 4;
  private static final int MIN_SUMMARY_BYTES_PER_THREAD = 1 << 20;

  private final RecordIndex index;

  /** Shared by all loaders of the index. */
  private final List<Object> groupLocks;

  private final Collection<RecordSegment> segments;
  private final ByteBuffer[] buffers = new ByteBuffer[GROUP_COUNT];

  // Reused, because a new process pays a page fault for each page of garbage.
  private final byte[][] keysByLength = new byte[RecordEntry.MAX_KEY_BYTES + 1][];
  private final ByteBuffer summaryBuffer;

  private final int[] bytesByShard = new int[LogKeys.SHARD_COUNT];
  private final Set<RecordSegment> runSegments = new LinkedHashSet<>();

  private IndexLoader(
      RecordIndex index, List<Object> groupLocks, Collection<RecordSegment> segments) {
    this.groupLocks = groupLocks;
    this.index = index;
    this.segments = segments;
    Arrays.setAll(keysByLength, byte[]::new);
    Arrays.fill(buffers, ByteBuffer.allocate(0));
    summaryBuffer =
        ByteBuffer.allocate(
            segments.stream().mapToInt(RecordSegment::getSummaryBytes).max().orElse(0));
  }

  static void loadSegments(RecordIndex index, List<RecordSegment> segments) {
    long summaryBytes = segments.stream().mapToLong(RecordSegment::getSummaryBytes).sum();
    int threadCount =
        Math.clamp(
            summaryBytes / MIN_SUMMARY_BYTES_PER_THREAD,
            1,
            Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors()));
    List<Object> groupLocks = Stream.generate(Object::new).limit(GROUP_COUNT).toList();
    List<IndexLoader> loaders =
        IntStream.range(0, threadCount)
            .mapToObj(
                thread ->
                    new IndexLoader(
                        index,
                        groupLocks,
                        segments.stream()
                            .filter(segment -> segment.id % threadCount == thread)
                            .toList()))
            .toList();
    runInParallel(loaders, IndexLoader::loadItemsAndCountRuns);
    int[] totalBytesByShard = new int[LogKeys.SHARD_COUNT];
    for (IndexLoader loader : loaders) {
      Arrays.setAll(
          totalBytesByShard, shard -> totalBytesByShard[shard] + loader.bytesByShard[shard]);
    }
    index.reserveTables(totalBytesByShard);
    runInParallel(loaders, IndexLoader::loadRuns);
    index.finishLoading();
  }

  /** Waits for all loaders even if one fails, because the caller then frees the index. */
  private static void runInParallel(List<IndexLoader> loaders, Consumer<IndexLoader> pass) {
    var failure = new AtomicReference<@Nullable RuntimeException>();
    loaders.parallelStream()
        .forEach(
            loader -> {
              try {
                pass.accept(loader);
              } catch (RuntimeException e) {
                failure.set(e);
              }
            });
    RuntimeException error = failure.get();
    if (error != null) {
      throw error;
    }
  }

  private void loadItemsAndCountRuns() {
    for (RecordSegment segment : segments) {
      segment.forEachLiveEntry(
          summaryBuffer,
          (entries, offset) -> {
            RecordEntry entry = readEntry(entries, offset);
            segment.countEntry(entry, 1);
            int shard = readShard(entries, offset);
            if (LogKeys.isRunShard(shard)) {
              bytesByShard[shard] += RunShardIndex.computeEntryBytes(entry.key().length);
              runSegments.add(segment);
            } else {
              bufferEntry(entries, offset);
            }
          });
    }
  }

  private void loadRuns() {
    for (RecordSegment segment : runSegments) {
      segment.forEachLiveEntry(
          summaryBuffer,
          (entries, offset) -> {
            if (LogKeys.isRunShard(readShard(entries, offset))) {
              bufferEntry(entries, offset);
            }
          });
    }
    IntStream.range(0, GROUP_COUNT).forEach(this::drainBuffer);
  }

  private void bufferEntry(ByteBuffer entries, int offset) {
    int group = readShard(entries, offset) / SHARDS_PER_GROUP;
    int sizeBytes = RecordEntry.readEncodedBytes(entries, offset);
    if (sizeBytes > buffers[group].remaining()) {
      int capacityBytes = Math.min(4 * (buffers[group].capacity() + sizeBytes), MAX_BUFFER_BYTES);
      if (capacityBytes > buffers[group].capacity()) {
        buffers[group] = ByteBuffer.allocate(capacityBytes).put(buffers[group].flip());
      }
    }
    ByteBuffer buffer = buffers[group];
    if (sizeBytes > buffer.remaining()) {
      drainBuffer(group);
    }
    buffer
        .put(buffer.position(), entries, offset, sizeBytes)
        .position(buffer.position() + sizeBytes);
  }

  private void drainBuffer(int group) {
    ByteBuffer buffer = buffers[group];
    synchronized (groupLocks.get(group)) {
      for (int offset = 0;
          offset < buffer.position();
          offset += RecordEntry.readEncodedBytes(buffer, offset)) {
        index.loadEntry(readEntry(buffer, offset));
      }
    }
    buffer.clear();
  }

  /** Returns an entry whose key is valid until the next call. */
  private RecordEntry readEntry(ByteBuffer entries, int offset) {
    byte[] key = keysByLength[entries.getChar(offset + RecordEntry.KEY_LENGTH_OFFSET)];
    entries.get(offset + RecordEntry.KEY_OFFSET, key);
    return RecordEntry.readFrom(entries, offset, key);
  }

  private static int readShard(ByteBuffer entries, int offset) {
    return entries.getChar(offset + RecordEntry.KEY_OFFSET);
  }
}
