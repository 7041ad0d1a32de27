package dev.mailrun.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Flushes the store as the log grows, and releases the log behind the flushed state. Neither an
 * idle group nor a slow follower can hold the log beyond its size limit.
 */
final class LogTruncator {
  private static final long FLUSH_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final long MIN_PERIODIC_FLUSH_BYTES = 512 << 10;

  private final HostContext context;
  private final ReplicationSettings.Log settings;
  private final LogWriter writer;
  private final List<Runnable> waiters = new ArrayList<>();
  private boolean flushing;
  private long flushPosition;
  private long flushNanos;
  private long flushCount;

  LogTruncator(HostContext context, LogWriter writer) {
    this.context = context;
    this.settings = context.settings.log();
    this.writer = writer;
    this.flushPosition = context.wal.getStartPosition();
    this.flushNanos = context.getNanoTime();
  }

  long getFlushCount() {
    return flushCount;
  }

  /** Runs {@code onFlushed} when all store writes that are visible now are durable. */
  void requestFlush(Runnable onFlushed) {
    waiters.add(onFlushed);
    context.requestTurn();
  }

  void flushIfDue() {
    long endPosition = context.wal.getEndPosition();
    if (flushing || (waiters.isEmpty() && !isReplayTooLong(endPosition - flushPosition))) {
      return;
    }
    flushing = true;
    flushPosition = endPosition;
    flushNanos = context.getNanoTime();
    List<Runnable> completions = new ArrayList<>();
    context.groups.values().forEach(group -> completions.add(group.beginFlush()));
    completions.addAll(waiters);
    waiters.clear();
    context.tasks.run(
        context.environment.executors().storeFlusher(),
        context.environment.store()::flush,
        () -> {
          flushing = false;
          flushCount++;
          completions.forEach(Runnable::run);
          truncate();
        });
  }

  /** Small commands take far longer to apply again than their size suggests, so age counts too. */
  private boolean isReplayTooLong(long unflushedBytes) {
    return unflushedBytes >= settings.flushIntervalBytes()
        || (unflushedBytes >= MIN_PERIODIC_FLUSH_BYTES
            && context.getNanoTime() - flushNanos >= FLUSH_PERIOD_NANOS);
  }

  private void truncate() {
    long endPosition = context.wal.getEndPosition();
    long position = endPosition - settings.retainedBytes();
    for (Group group : context.groups.values()) {
      position = Math.min(position, getRequiredPosition(group, endPosition));
    }
    if (position - context.wal.getStartPosition() < settings.files().segmentBytes()) {
      return;
    }
    for (Group group : context.groups.values()) {
      long flushedIndex = group.getFlushedIndex();
      if (group.log.getPosition(flushedIndex + 1) < position) {
        group.log.markUnwritten(flushedIndex + 1);
      }
      group.log.compact(Math.min(flushedIndex, group.log.findLastIndexBelow(position)));
    }
    writer.releaseBelow(position);
  }

  /** Unflushed entries that are all in memory hold nothing back: they are written again. */
  private long getRequiredPosition(Group group, long endPosition) {
    GroupLog log = group.log;
    long unflushedIndex = group.getFlushedIndex() + 1;
    long position =
        unflushedIndex < log.cache.getFirstIndex() ? log.getPosition(unflushedIndex) : endPosition;
    long pinnedIndex = group.loader.getPinnedIndex();
    if (pinnedIndex > log.getBaseIndex()
        && log.getPosition(pinnedIndex) >= endPosition - settings.maxRetainedBytes()) {
      position = Math.min(position, log.getPosition(pinnedIndex));
    }
    return position;
  }
}
