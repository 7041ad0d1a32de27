package dev.mailrun.replication.group;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.mailrun.replication.ErasurePolicy;
import dev.mailrun.storage.archive.ArchiveStore;
import dev.mailrun.storage.archive.ScrubState;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes erased bytes from a node's disk, in one <i>scrub</i> of the store and the write-ahead log
 * for all erasures so far. Its delays are fractions of the erasure timeout (journal/erasure.md).
 */
public final class DiskScrubber {
  private static final Logger LOG = LoggerFactory.getLogger(DiskScrubber.class);

  /** A scrub begins this part of the timeout after the oldest erasure. */
  private static final int ERASURE_DELAY_DIVISOR = 2;

  /**
   * Foreign garbage is scrubbed this part of the timeout after the last scrub. A snapshot may bring
   * it just before its sender's own scrub.
   */
  private static final int FOREIGN_DELAY_DIVISOR = 4;

  /** For this part of the timeout, followers can still get the entries from before the scrub. */
  private static final int LOG_RETENTION_DIVISOR = 16;

  /** Each flush does a bounded part of the store's work. A short timeout needs more of them. */
  private static final int FLUSH_INTERVAL_DIVISOR = 256;

  private static final long MAX_FLUSH_INTERVAL_MILLIS = 1_000;

  private final HostContext context;
  private final GroupTable groups;
  private final LogWriter writer;
  private final LogTruncator truncator;
  private final BooleanSupplier isInstalling;
  private final ErasurePolicy policy;

  /**
   * Whether a scrub was needed at the last tick, and since when. It bounds a wrong wall clock's
   * effect.
   */
  private boolean isNeeded;

  private long neededSinceNanos;

  private boolean isRunning;
  private boolean isAwaitingTask;
  private long startTime;
  private long nextStepNanos;

  /** The log below this position holds the erased bytes, and is released from that time on. */
  private long logPosition;

  private long logReleaseNanos;

  public DiskScrubber(
      HostContext context,
      GroupTable groups,
      LogWriter writer,
      LogTruncator truncator,
      BooleanSupplier isInstalling,
      ErasurePolicy policy) {
    this.context = context;
    this.groups = groups;
    this.writer = writer;
    this.truncator = truncator;
    this.isInstalling = isInstalling;
    this.policy = policy;
    nextStepNanos = context.getNanoTime();
  }

  /**
   * Returns the age of the oldest erasure whose bytes may be on this disk, or 0 if there is none.
   */
  public long getPendingMillis() {
    if (!isNeeded) {
      return 0;
    }
    long erasureTime = context.environment.store().getScrubState().erasureTime();
    long observedMillis =
        Math.max(1, NANOSECONDS.toMillis(context.getNanoTime() - neededSinceNanos));
    return erasureTime == 0
        ? observedMillis
        : Math.max(observedMillis, policy.getWallMillis() - erasureTime);
  }

  public void tick() {
    ScrubState state = context.environment.store().getScrubState();
    boolean hasForeignGarbage = state.hasForeignGarbage() && policy.getFirstErasureTime() != 0;
    if (!isNeeded) {
      neededSinceNanos = context.getNanoTime();
    }
    isNeeded = state.erasureTime() != 0 || hasForeignGarbage;
    if (!isNeeded
        || isAwaitingTask
        || context.shuttingDown
        || context.replaying
        || context.getNanoTime() - nextStepNanos < 0) {
      return;
    }
    long timeoutMillis = policy.getTimeoutMillis();
    long idleMillis =
        policy.getWallMillis() - Math.max(state.lastScrubTime(), policy.getFirstErasureTime());
    if (isRunning) {
      continueScrub();
    } else if (!isInstalling.getAsBoolean()
        && (getPendingMillis() >= timeoutMillis / ERASURE_DELAY_DIVISOR
            || (hasForeignGarbage && idleMillis >= timeoutMillis / FOREIGN_DELAY_DIVISOR))) {
      beginScrub();
    }
  }

  private void beginScrub() {
    ArchiveStore store = context.environment.store();
    Runnable deleteCopies = store.getCopies().removeUnused(List.of());
    isAwaitingTask = true;
    startTime = policy.getWallMillis();
    context.tasks.call(
        context.environment.executors().storeWriter(),
        () -> {
          deleteCopies.run();
          return store.tryBeginScrub(policy.createLocalDeletion(store));
        },
        hasBegun -> {
          if (hasBegun) {
            LOG.info("Removing erased data from the disk");
            // A truncation writes unflushed entries again, which must not copy erased ones.
            truncator.requestFlush(() -> writer.beginScrub(this::onLogRolled));
          } else {
            endStep();
          }
        });
  }

  private void onLogRolled(long position) {
    isRunning = true;
    logPosition = position;
    logReleaseNanos =
        context.getNanoTime()
            + MILLISECONDS.toNanos(policy.getTimeoutMillis() / LOG_RETENTION_DIVISOR);
    endStep();
  }

  private void continueScrub() {
    boolean hasOldLog = context.wal.getStartPosition() < logPosition;
    boolean releasesLog = hasOldLog && context.getNanoTime() - logReleaseNanos >= 0;
    if (releasesLog) {
      truncator.requireReleaseBelow(logPosition);
    }
    if (releasesLog || context.environment.store().isScrubbing()) {
      isAwaitingTask = true;
      truncator.requestFlush(this::endStep);
    } else if (!hasOldLog) {
      isAwaitingTask = true;
      context.tasks.call(
          context.environment.executors().walWriter(),
          context.wal::tryFinishScrub,
          isLogScrubbed -> {
            if (isLogScrubbed) {
              finishScrub();
            } else {
              endStep();
            }
          });
    }
  }

  private void finishScrub() {
    // A checkpoint that ends after the released entries may still begin before an erasure.
    groups.values().forEach(group -> group.retainedCheckpoints.releaseUpTo(Long.MAX_VALUE));
    long finishedStartTime = startTime;
    context.writeStore(
        _ -> context.environment.store().finishScrub(finishedStartTime),
        () -> {
          LOG.info(
              "Removed erased data from the disk in {} ms", policy.getWallMillis() - startTime);
          isRunning = false;
          neededSinceNanos = context.getNanoTime();
          truncator.requestFlush(this::endStep);
        });
  }

  private void endStep() {
    isAwaitingTask = false;
    long intervalMillis =
        Math.min(policy.getTimeoutMillis() / FLUSH_INTERVAL_DIVISOR, MAX_FLUSH_INTERVAL_MILLIS);
    nextStepNanos = context.getNanoTime() + MILLISECONDS.toNanos(intervalMillis);
  }
}
