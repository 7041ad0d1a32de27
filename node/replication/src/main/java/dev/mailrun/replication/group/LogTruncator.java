package dev.mailrun.replication.group;

import dev.mailrun.raft.RaftNode;
import dev.mailrun.replication.ReplicationSettings;
import dev.mailrun.replication.log.GroupLog;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Flushes the store as the log grows, and releases the log behind the flushed state. Neither an
 * idle group nor a slow follower can hold the log beyond its size limit.
 *
 * <p>While disk space is low, the log keeps less. A nearly full node refuses the writes that would
 * cause flushes and compactions, so it then flushes periodically and has the store free its space.
 */
public final class LogTruncator {
  private static final long RECLAMATION_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** A cold JVM executes the log little faster than the traffic wrote it. */
  private static final long MAX_REPLAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long MIN_PERIODIC_FLUSH_BYTES = 512 << 10;

  /** Low disk space divides the retained bytes by this. */
  private static final int LOW_SPACE_DIVISOR = 8;

  /** Bounds the log that a restart reads, as a multiple of {@code maxRetainedBytes}. */
  private static final int MAX_VOTER_LOG_FACTOR = 8;

  private final HostContext context;
  private final GroupTable groups;
  private final ReplicationSettings.Log settings;
  private final LogWriter writer;
  private final List<Runnable> waiters = new ArrayList<>();
  private boolean flushing;
  private long flushPosition;
  private long flushNanos;
  private long flushCount;
  private long scrubPosition;

  public LogTruncator(HostContext context, GroupTable groups, LogWriter writer) {
    this.context = context;
    this.groups = groups;
    this.settings = context.settings.log();
    this.writer = writer;
    this.flushPosition = context.wal.getStartPosition();
    this.flushNanos = context.getNanoTime();
  }

  public long getFlushCount() {
    return flushCount;
  }

  /** Runs {@code onFlushed} when all store writes that are visible now are durable. */
  public void requestFlush(Runnable onFlushed) {
    waiters.add(onFlushed);
    context.requestTurn();
  }

  /**
   * Makes later flushes release the log below {@code position}, even if a voter is down and lacks
   * it.
   */
  void requireReleaseBelow(long position) {
    scrubPosition = position;
  }

  public void flushIfDue() {
    long endPosition = context.wal.getEndPosition();
    if (flushing
        || (waiters.isEmpty()
            && !isReplayTooLong(endPosition - flushPosition)
            && !isReclamationDue())) {
      return;
    }
    flushing = true;
    flushPosition = endPosition;
    flushNanos = context.getNanoTime();
    List<Runnable> completions = new ArrayList<>();
    groups.values().forEach(group -> completions.add(group.beginFlush()));
    completions.addAll(waiters);
    waiters.clear();
    boolean reclaimsSpace = context.peers.diskNearlyFull;
    context.tasks.run(
        context.environment.executors().storeFlusher(),
        () -> {
          context.environment.store().flush();
          if (reclaimsSpace) {
            context.environment.store().reclaimSpace();
          }
        },
        () -> {
          flushing = false;
          flushCount++;
          context.wal.setEvictsPages(context.environment.store().isPageCacheTooSmall());
          completions.forEach(Runnable::run);
          truncate();
        });
  }

  /** Small commands take far longer to apply again than their size suggests, so age counts too. */
  private boolean isReplayTooLong(long unflushedBytes) {
    return unflushedBytes >= settings.flushIntervalBytes()
        || (unflushedBytes >= MIN_PERIODIC_FLUSH_BYTES
            && context.getNanoTime() - flushNanos >= MAX_REPLAY_NANOS);
  }

  /** An idle node also releases what it kept for a follower that has caught up since. */
  private boolean isReclamationDue() {
    long idleBytes =
        settings.retainedBytes() + settings.flushIntervalBytes() + settings.files().segmentBytes();
    boolean isLogLong = context.wal.getEndPosition() - context.wal.getStartPosition() > idleBytes;
    return (context.peers.diskNearlyFull
            || isLogLong
            || context.environment.store().canFlushFreeSpace())
        && context.getNanoTime() - flushNanos >= RECLAMATION_PERIOD_NANOS;
  }

  private long getFreeBytes() {
    return context.environment.directory().getDisk().getFreeBytes();
  }

  private void truncate() {
    long freeBytes = getFreeBytes();
    boolean hasSpareSpace = freeBytes >= settings.spareDiskBytes() && !context.peers.diskNearlyFull;
    // With the default settings, the log shrinks well before the node refuses anything.
    boolean isSpaceLow =
        freeBytes < settings.spareDiskBytes() * 3 / 4 || context.peers.diskNearlyFull;
    context.checkpointFiles.setUsableDiskBytes(hasSpareSpace ? freeBytes : 0);
    if (isSpaceLow) {
      writer.trimSpareSegments();
    }
    long endPosition = context.wal.getEndPosition();
    long position = endPosition - settings.retainedBytes() / (isSpaceLow ? LOW_SPACE_DIVISOR : 1);
    // The free space shrinks as the log grows, so a refill takes at most half of the spare space.
    context.maxRefillBytes =
        settings.maxRetainedBytes() + (hasSpareSpace ? freeBytes - settings.spareDiskBytes() : 0);
    long maxVoterBytes = computeMaxVoterBytes();
    long requiredPosition = endPosition;
    for (Group group : groups.values()) {
      requiredPosition = Math.min(requiredPosition, getRequiredPosition(group, endPosition));
      requiredPosition =
          Math.min(
              requiredPosition,
              getRetainablePosition(
                  group.log, group.refills.getNextIndex(), endPosition, context.maxRefillBytes));
      if (hasSpareSpace) {
        position = Math.min(position, getSlowestVoterPosition(group, endPosition, maxVoterBytes));
      }
    }
    position = Math.min(Math.max(position, scrubPosition), requiredPosition);
    long startPosition = context.wal.getStartPosition();
    boolean endsScrub = startPosition < scrubPosition && position >= scrubPosition;
    if (!endsScrub && position - startPosition < settings.files().segmentBytes()) {
      return;
    }
    for (Group group : groups.values()) {
      long flushedIndex = group.getFlushedIndex();
      if (group.log.getPosition(flushedIndex + 1) < position) {
        group.log.markUnwritten(flushedIndex + 1);
      }
      group.log.compact(Math.min(flushedIndex, group.log.findLastIndexBelow(position)));
    }
    writer.releaseBelow(position);
  }

  /** A log that is smaller than the replicas costs a voter less than their snapshots would. */
  private long computeMaxVoterBytes() {
    long replicaBytes = groups.values().stream().mapToLong(group -> group.sizeBytes).sum();
    return Math.clamp(
        Math.min(replicaBytes, context.maxRefillBytes),
        settings.maxRetainedBytes(),
        MAX_VOTER_LOG_FACTOR * settings.maxRetainedBytes());
  }

  /** Unflushed entries that are all in memory hold nothing back: they are written again. */
  private long getRequiredPosition(Group group, long endPosition) {
    GroupLog log = group.log;
    long unflushedIndex = group.getFlushedIndex() + 1;
    long position =
        unflushedIndex < log.cache.getFirstIndex() ? log.getPosition(unflushedIndex) : endPosition;
    return Math.min(
        position,
        getRetainablePosition(
            log, group.loader.getPinnedIndex(), endPosition, settings.maxRetainedBytes()));
  }

  /**
   * Returns the position from which the slowest voter continues, even if it is down, since entries
   * are far cheaper than a snapshot. One that never answered this leader is probably its
   * predecessor, whose log may end a little before this term, or has missed checkpoints since an
   * earlier term. A follower keeps the entries of its retained checkpoints, because it may lead
   * before that voter has caught up.
   */
  private long getSlowestVoterPosition(Group group, long endPosition, long maxBytes) {
    RaftNode leader = group.getLeader();
    if (leader == null) {
      long missedIndex = group.retainedCheckpoints.getFirstMissedIndex();
      return missedIndex > group.getLastIndex()
          ? endPosition
          : getRetainablePosition(group.log, missedIndex, endPosition, maxBytes)
              - settings.files().segmentBytes();
    }
    long position = endPosition;
    for (int voterId : leader.getMembership().voters()) {
      if (voterId != context.nodeId) {
        long matchIndex = leader.getMatchIndex(voterId);
        long nextIndex =
            matchIndex > 0
                ? matchIndex + 1
                : Math.min(
                    leader.getLeaderFirstIndex(), group.retainedCheckpoints.getFirstMissedIndex());
        position =
            Math.min(position, getRetainablePosition(group.log, nextIndex, endPosition, maxBytes));
      }
    }
    return position - settings.files().segmentBytes();
  }

  /** Returns {@code endPosition} if the entry is released, or too old to keep for a follower. */
  private static long getRetainablePosition(
      GroupLog log, long index, long endPosition, long maxBytes) {
    long position = index > log.getBaseIndex() ? log.getPosition(index) : endPosition;
    return endPosition - position <= maxBytes ? position : endPosition;
  }
}
