package dev.mailrun.server.partition;

import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.TurnScheduler;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Bounds the heap that a node's store reads occupy. A reader reserves bytes before it starts, and
 * releases them once it has used the values.
 *
 * <p>Each {@link Purpose} has a fixed share and its own queue. So no kind of work starves another,
 * and there is no deadlock, although a holder may wait for work of another purpose: a delivery
 * waits for a command. A share that is unused grants a reservation of any size, so the budget can
 * be exceeded by one operation per share, and every operation loads a bounded page.
 */
public final class ReadBudget {
  /** What the values are read for. */
  public enum Purpose {
    COMMAND(2),
    /**
     * The items that archiving or a paced command reads, from before its proposal until its result.
     */
    PACED_WORK(1),
    TASK(3),
    /** The records of assigned runs that were not in memory, for a commit, an end or a reclaim. */
    ASSIGNED_RUN(1),
    /** The events that a worker's commit receives in its answer. */
    OUTCOME(2),
    QUERY(2),
    LISTING(1),
    DELIVERY(2),
    INDEX_SCAN(1),
    TIMER_SCAN(1);

    private final int sixteenths;

    Purpose(int sixteenths) {
      this.sixteenths = sixteenths;
    }
  }

  private record Waiter(long sizeBytes, Consumer<Reservation> onReserved) {}

  private final EventLoop loop;
  private final TurnScheduler turns;
  private final Map<Purpose, Share> shares = new EnumMap<>(Purpose.class);
  private final long totalBytes;

  public ReadBudget(EventLoop loop, TurnScheduler turns, long totalBytes) {
    this.loop = loop;
    this.turns = turns;
    this.totalBytes = totalBytes;
  }

  public Share getShare(Purpose purpose) {
    return shares.computeIfAbsent(purpose, _ -> new Share(totalBytes * purpose.sixteenths / 16));
  }

  public long getReservedBytes() {
    return shares.values().stream().mapToLong(share -> share.reservedBytes.get()).sum();
  }

  /** The part of the budget for one purpose. It is used on the loop. */
  public final class Share {
    private final long capacityBytes;
    private final AtomicLong reservedBytes = new AtomicLong();

    /** The callers bound its length: admission, credits, and the services' limits in flight. */
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

    private boolean grantScheduled;

    private Share(long capacityBytes) {
      this.capacityBytes = capacityBytes;
    }

    long getCapacityBytes() {
      return capacityBytes;
    }

    /** Calls {@code onReserved} now or later, in order of arrival. It must release the bytes. */
    public void reserveBytes(long sizeBytes, Consumer<Reservation> onReserved) {
      Reservation reservation = createEmptyReservation();
      if (waiters.isEmpty() && reservation.tryGrowTo(sizeBytes)) {
        onReserved.accept(reservation);
      } else {
        waiters.add(new Waiter(sizeBytes, onReserved));
      }
    }

    Reservation createEmptyReservation() {
      return new Reservation(this);
    }

    /** Returns whether reservations are waiting. A turn follows when the last one is granted. */
    boolean hasWaiters() {
      return !waiters.isEmpty();
    }

    private void scheduleGrants() {
      if (!waiters.isEmpty() && !grantScheduled) {
        grantScheduled = true;
        // Bytes are also released in the middle of applying an entry.
        loop.execute(this::grantWaiters);
      }
    }

    private void grantWaiters() {
      grantScheduled = false;
      while (!waiters.isEmpty()) {
        Reservation reservation = createEmptyReservation();
        if (!reservation.tryGrowTo(waiters.getFirst().sizeBytes())) {
          return;
        }
        waiters.removeFirst().onReserved().accept(reservation);
      }
      turns.requestTurn();
    }
  }

  /** Reserved bytes. One thread at a time uses an instance. */
  public static final class Reservation {
    private final Share share;
    private long sizeBytes;

    private Reservation(Share share) {
      this.share = share;
    }

    public boolean isEmpty() {
      return sizeBytes == 0;
    }

    /** Returns whether at least {@code requiredBytes} are now reserved. Any thread may call it. */
    boolean tryGrowTo(long requiredBytes) {
      while (sizeBytes < requiredBytes) {
        long reservedBytes = share.reservedBytes.get();
        long otherBytes = reservedBytes - sizeBytes;
        if (otherBytes > 0 && otherBytes + requiredBytes > share.capacityBytes) {
          return false;
        }
        if (share.reservedBytes.compareAndSet(reservedBytes, otherBytes + requiredBytes)) {
          sizeBytes = requiredBytes;
        }
      }
      return true;
    }

    /** Returns the bytes to the share, on the loop. */
    public void releaseBytes() {
      shrinkTo(0);
    }

    /** Accounts for {@code loadedBytes} that are already in memory, also beyond the share. */
    void resizeTo(long loadedBytes) {
      share.reservedBytes.addAndGet(loadedBytes - sizeBytes);
      sizeBytes = loadedBytes;
      share.scheduleGrants();
    }

    void shrinkBy(long releasedBytes) {
      shrinkTo(Math.max(sizeBytes - releasedBytes, 0));
    }

    /** Returns the bytes beyond {@code keptBytes} to the share, on the loop. */
    void shrinkTo(long keptBytes) {
      resizeTo(Math.min(sizeBytes, keptBytes));
    }
  }
}
