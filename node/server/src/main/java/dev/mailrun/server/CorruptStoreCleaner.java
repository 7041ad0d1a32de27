package dev.mailrun.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.transport.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the corrupt stores whose space the node's refill needs, oldest first. One may be the only
 * copy of some data, so that waits until all other replicas of the node's groups are intact. Intact
 * replicas prove nothing after a forced recovery, which may have given up that very data.
 */
final class CorruptStoreCleaner {
  private static final Logger LOG = LoggerFactory.getLogger(CorruptStoreCleaner.class);

  /** Exceeds the time for which a refused snapshot counts as a lack of space. */
  private static final long PERIOD_NANOS = SECONDS.toNanos(10);

  private final EventLoop loop;
  private final Executor executor;
  private final StoreDirectory storeDirectory;
  private final BooleanSupplier lacksSpaceForRefill;
  private final BooleanSupplier hasBeenRecovered;
  private final Consumer<Consumer<Boolean>> probeRedundancy;

  CorruptStoreCleaner(
      EventLoop loop,
      Executor executor,
      StoreDirectory storeDirectory,
      BooleanSupplier lacksSpaceForRefill,
      BooleanSupplier hasBeenRecovered,
      Consumer<Consumer<Boolean>> probeRedundancy) {
    this.loop = loop;
    this.executor = executor;
    this.storeDirectory = storeDirectory;
    this.lacksSpaceForRefill = lacksSpaceForRefill;
    this.hasBeenRecovered = hasBeenRecovered;
    this.probeRedundancy = probeRedundancy;
  }

  void scheduleCheck() {
    loop.schedule(PERIOD_NANOS, this::checkSpace);
  }

  private void checkSpace() {
    if (!lacksSpaceForRefill.getAsBoolean()) {
      scheduleCheck();
      return;
    }
    boolean mayBeOnlyCopy = hasBeenRecovered.getAsBoolean();
    probeRedundancy.accept(
        isRedundant ->
            executor.execute(
                () -> {
                  deleteOldestStore(isRedundant && !mayBeOnlyCopy);
                  loop.execute(this::scheduleCheck);
                }));
  }

  private void deleteOldestStore(boolean isRedundant) {
    try {
      Path store = storeDirectory.listCorruptStores().stream().findFirst().orElse(null);
      if (store == null) {
        LOG.warn("The disk has no space for the refill of this node; add space");
      } else if (isRedundant) {
        StoreDirectory.deleteCorruptStore(store);
        LOG.warn("Deleted {}, because the refill of this node needs its space", store);
      } else {
        LOG.warn(
            "The refill needs the space of {}. It is kept while another replica is not intact, and"
                + " after a forced recovery; move it elsewhere, or add space",
            store);
      }
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("Cannot delete a corrupt store whose space the refill needs", e);
    }
  }
}
