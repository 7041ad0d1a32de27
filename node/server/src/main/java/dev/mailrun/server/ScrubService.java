package dev.mailrun.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.storage.disk.CorruptionException;
import dev.mailrun.storage.disk.FailedReadException;
import dev.mailrun.transport.EventLoop;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies the archive's files in the background, since most of their blocks are otherwise first
 * read when another replica has been lost. Damage stops the node, whose next start refills its
 * store. No request needs the damaged block yet, so that waits until the other replicas are fit. A
 * failed read counts as damage only until it succeeds.
 */
final class ScrubService {
  private static final Logger LOG = LoggerFactory.getLogger(ScrubService.class);
  private static final long STEP_NANOS = SECONDS.toNanos(1);
  private static final int STEP_BYTES = 1 << 20;
  private static final int MIN_REDUNDANT_STEPS = 10;

  /** Longer than peers take to notice a stop, so two damaged nodes never stop together. */
  private static final int STEPS_PER_NODE = 5;

  /**
   * What decides when a damaged node may stop.
   *
   * @param canSpareNode whether its groups have enough other fit replicas
   * @param nodeIndex a small number that differs between the nodes of the cluster
   * @param probePeers asks whether those are intact, as the next start does for a failed read
   */
  record Redundancy(
      BooleanSupplier canSpareNode,
      IntSupplier nodeIndex,
      Consumer<Consumer<Boolean>> probePeers) {}

  private final EventLoop loop;
  private final Executor executor;
  private final IntToLongFunction verifyBlocks;
  private final Redundancy redundancy;
  private final Consumer<Throwable> onFatalError;
  private long verifiedBytes;

  /** Written only on the loop. */
  private volatile @Nullable CorruptionException pendingDamage;

  ScrubService(
      EventLoop loop,
      Executor executor,
      IntToLongFunction verifyBlocks,
      Redundancy redundancy,
      Consumer<Throwable> onFatalError) {
    this.loop = loop;
    this.executor = executor;
    this.verifyBlocks = verifyBlocks;
    this.redundancy = redundancy;
    this.onFatalError = onFatalError;
  }

  long getVerifiedBytes() {
    return verifiedBytes;
  }

  boolean hasFoundDamage() {
    return pendingDamage != null;
  }

  void scheduleStep() {
    loop.schedule(STEP_NANOS, () -> executor.execute(this::executeStep));
  }

  private void executeStep() {
    CorruptionException pending = pendingDamage;
    if (pending != null && pending.isReadableAgain()) {
      LOG.info(
          "The read of {} succeeds again, so the node keeps its store", pending.getFailedRead());
      loop.execute(() -> pendingDamage = null);
    }
    try {
      long sizeBytes = verifyBlocks.applyAsLong(STEP_BYTES);
      loop.execute(
          () -> {
            verifiedBytes += sizeBytes;
            scheduleStep();
          });
      return;
    } catch (CorruptionException damage) {
      loop.execute(() -> reportDamage(damage));
    } catch (FailedReadException e) {
      loop.execute(() -> reportDamage(e.toDamage()));
    } catch (RuntimeException e) {
      LOG.warn("The verification of the archive has failed, and will be repeated", e);
    }
    loop.execute(this::scheduleStep);
  }

  /** Accepts damage that no request has needed yet. It must be called on the loop. */
  void reportDamage(CorruptionException damage) {
    if (pendingDamage == null) {
      pendingDamage = damage;
      LOG.error(
          "{}. Once all other replicas are fit, the node stops, and its next start refills its store",
          damage.getMessage());
      stopWhenRedundant(damage, 0);
    }
  }

  private void stopWhenRedundant(CorruptionException damage, int redundantStepCount) {
    if (!damage.equals(pendingDamage)) {
      return;
    }
    int count = redundancy.canSpareNode().getAsBoolean() ? redundantStepCount + 1 : 0;
    if (count <= MIN_REDUNDANT_STEPS + STEPS_PER_NODE * redundancy.nodeIndex().getAsInt()) {
      loop.schedule(STEP_NANOS, () -> stopWhenRedundant(damage, count));
    } else if (damage.getFailedRead() == null) {
      onFatalError.accept(damage);
    } else {
      redundancy.probePeers().accept(areIntact -> onProbeResult(damage, areIntact));
    }
  }

  private void onProbeResult(CorruptionException damage, boolean arePeersIntact) {
    if (arePeersIntact && damage.equals(pendingDamage)) {
      onFatalError.accept(damage);
    } else {
      stopWhenRedundant(damage, 0);
    }
  }
}
