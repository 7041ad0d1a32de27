package dev.mailrun.server.partition;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.format.KeyReceiver;
import dev.mailrun.engine.key.KeyDelivery;
import dev.mailrun.engine.key.KeyFanOut;
import dev.mailrun.engine.key.KeyIndex;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.KeyReceipt;
import dev.mailrun.protocol.Results;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Delivers the queued events of keys to their members, and proposes the maintenance of keys.
 *
 * <p>The unit in flight is a lane: the members of one bucket whose runs are in one partition. A job
 * starts the idle lanes of a few buckets and ends, and each lane records its own answers. So an
 * unavailable partition delays only its own members. A key whose due buckets have all been visited
 * leaves the queue until one of its lanes ends, or it gets an event or a first member.
 *
 * <p>While the cluster's timeouts are held, keys with only timed work are dropped. The release
 * starts a new scan of the index.
 */
final class KeyService extends DueIndexService {
  private static final int MAX_TOKENS_IN_FLIGHT = 4_096;
  private static final int MAX_TOKENS_PER_LANE = 256;
  private static final int MAX_RECEIVERS_PER_JOB = 512;
  private static final int FAN_OUT_MARK_VERSION = 5;
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);

  /** Group 0 is that of the jobs. */
  private record Lane(int bucket, int group) {}

  /** A key that has lanes in flight or awaits a retry. It keeps the key pinned. */
  private static final class ActiveKey {
    final RunHandle handle;
    final Set<Lane> lanes = new HashSet<>();
    final BitSet visitedBuckets = new BitSet();

    /** The visited buckets that have a lane for which there was no room. */
    final BitSet deferredBuckets = new BitSet();

    long visitedVersion;
    boolean isRetryScheduled;

    ActiveKey(RunHandle handle) {
      this.handle = handle;
    }
  }

  private final CommandRouter router;
  private final Map<String, ActiveKey> activeKeys = new HashMap<>();
  private boolean hasDroppedKeys;

  KeyService(Leadership leadership, CommandRouter router) {
    super(
        leadership,
        Table.KEYS,
        Scheduler.WorkClass.DELIVERY,
        limitTokens(leadership, MAX_TOKENS_IN_FLIGHT));
    this.router = router;
  }

  @Override
  public void poll() {
    if (hasDroppedKeys && !isHeld()) {
      hasDroppedKeys = false;
      queue.rescanIndex();
    }
    super.poll();
  }

  @Override
  long getDueTime(RunHandle handle) {
    long dueTime = super.getDueTime(handle);
    if (dueTime > leadership.getTime()) {
      return dueTime;
    }
    Run key = requireNonNull(handle.getRun());
    if (isHeld() && !KeyIndex.hasUntimedWork(key)) {
      hasDroppedKeys = true;
      return Long.MAX_VALUE;
    }
    boolean awaitsLanes =
        activeKeys.containsKey(handle.getRunId()) && selectBuckets(handle).isEmpty();
    return awaitsLanes ? Long.MAX_VALUE : dueTime;
  }

  private boolean isHeld() {
    return leadership.getEngine().getPolicy().getTimeoutsHeld();
  }

  @Override
  void handle(RunHandle handle, Job job) {
    List<Integer> buckets = selectBuckets(handle);
    if (buckets.isEmpty()) {
      leadership.submit(
          KeyDelivery.createMaintenance(handle.getRunId(), List.of()),
          result -> job.complete(handle, !Results.isRetryable(result)));
      return;
    }
    leadership.loadItems(
        ReadBudget.Purpose.DELIVERY,
        handle.createPrefetch(copy -> new KeyFanOut(copy).readItems(buckets)),
        reservation -> {
          if (leadership.isActive() && handle.getRun() != null) {
            startLanes(handle);
          }
          reservation.releaseBytes();
          job.complete(handle, true);
        });
  }

  /** Returns the next due buckets that have not been visited. */
  private List<Integer> selectBuckets(RunHandle handle) {
    Run key = requireNonNull(handle.getRun());
    ActiveKey active = activeKeys.get(handle.getRunId());
    BitSet visited =
        active != null && active.visitedVersion == KeyFanOut.computeVersion(key)
            ? active.visitedBuckets
            : new BitSet();
    long logTime = leadership.getTime() - leadership.getEngine().getTotalRewindMillis();
    List<Integer> buckets = new ArrayList<>();
    int receiverCount = 0;
    for (KeyFanOut.DueBucket bucket : KeyFanOut.listDueBuckets(key, logTime)) {
      if (receiverCount < MAX_RECEIVERS_PER_JOB && !visited.get(bucket.index())) {
        buckets.add(bucket.index());
        receiverCount += bucket.receiverCount();
      }
    }
    return buckets;
  }

  private void startLanes(RunHandle handle) {
    List<Integer> buckets = selectBuckets(handle);
    Run key = requireNonNull(handle.getRun());
    ActiveKey active =
        activeKeys.computeIfAbsent(
            handle.getRunId(), id -> new ActiveKey(leadership.getEngine().pinRun(id)));
    if (active.visitedVersion != KeyFanOut.computeVersion(key)) {
      active.visitedVersion = KeyFanOut.computeVersion(key);
      active.visitedBuckets.clear();
    }
    var fanOut = new KeyFanOut(key);
    for (int bucket : buckets) {
      active.visitedBuckets.set(bucket);
      Map<Lane, List<KeyReceiver>> receiversByLane = new LinkedHashMap<>();
      for (KeyReceiver receiver : fanOut.listReceivers(bucket)) {
        // The key stores a copy of an event for each subscriber that refuses it.
        if (isFanOut(bucket, receiver) && !leadership.getReplica().hasDiskSpace()) {
          deferBucket(active, bucket);
          continue;
        }
        var lane = new Lane(bucket, 1 + router.getPartitionIndex(receiver.getMember().getRunId()));
        receiversByLane.computeIfAbsent(lane, _ -> new ArrayList<>()).add(receiver);
      }
      receiversByLane.keySet().removeAll(active.lanes);
      receiversByLane.forEach(
          (lane, receivers) -> {
            if (hasRoom(lane.group())) {
              new LaneAttempt(active, lane).sendDeliveries(fanOut, receivers);
            } else {
              deferBucket(active, bucket);
            }
          });
    }
    releaseIfIdle(active);
  }

  /** Excludes a new subscriber, whose handler blocks until it has the key's buffered events. */
  private static boolean isFanOut(int bucket, KeyReceiver receiver) {
    return KeyFanOut.isSubscriberBucket(bucket) && receiver.getPosition() >= receiver.getStart();
  }

  /** Other keys may hold the tokens, and the ends of their lanes do not wake this one. */
  private void deferBucket(ActiveKey active, int bucket) {
    active.deferredBuckets.set(bucket);
    if (!active.isRetryScheduled) {
      active.isRetryScheduled = true;
      scheduleRetry(
          () -> {
            active.isRetryScheduled = false;
            wakeKey(active);
          });
    }
  }

  private void scheduleRetry(Runnable action) {
    leadership.getContext().loop().schedule(RETRY_DELAY_NANOS, action);
  }

  private void wakeKey(ActiveKey active) {
    active.visitedBuckets.andNot(active.deferredBuckets);
    active.deferredBuckets.clear();
    if (leadership.isActive()) {
      onDue(Table.KEYS, active.handle, Long.MAX_VALUE);
    }
    releaseIfIdle(active);
  }

  private void releaseIfIdle(ActiveKey active) {
    if (active.lanes.isEmpty() && !active.isRetryScheduled) {
      activeKeys.remove(active.handle.getRunId());
      active.handle.unpin();
    }
  }

  /** The deliveries of one lane, from their start until their answers are recorded. */
  private final class LaneAttempt {
    private final ActiveKey active;
    private final Lane lane;
    private final List<KeyReceipt> receipts = new ArrayList<>();
    private int tokenCount;
    private int deliveryCount;
    private int answerCount;

    LaneAttempt(ActiveKey active, Lane lane) {
      this.active = active;
      this.lane = lane;
    }

    /** Serves those that are furthest behind, if the lane has too many. */
    void sendDeliveries(KeyFanOut fanOut, List<KeyReceiver> receivers) {
      active.lanes.add(lane);
      receivers.sort(Comparator.comparingLong(KeyReceiver::getPosition));
      int firstSlot = leadership.getReplica().getSlots().firstSlot();
      while (deliveryCount < receivers.size() && tokenCount < MAX_TOKENS_PER_LANE) {
        KeyReceiver receiver = receivers.get(deliveryCount++);
        KeyDelivery delivery = fanOut.createDelivery(receiver);
        Command command =
            leadership.getDependencies().addPosition(markFanOut(delivery, receiver), firstSlot);
        int eventCount = Math.max(1, command.getDeliverKeyEvents().getEventsCount());
        queue.chargeItems(eventCount);
        tokenCount +=
            eventCount + leadership.getScheduler().chargeBytes(command.getSerializedSize());
        router.submit(command, result -> recordAnswer(delivery.createReceipt(result)));
      }
      addTokensInFlight(lane.group(), tokenCount);
    }

    /** Lets the partition of a subscriber refuse the delivery while its disks are full. */
    private Command markFanOut(KeyDelivery delivery, KeyReceiver receiver) {
      Command.Builder command = delivery.command().toBuilder();
      command
          .getDeliverKeyEventsBuilder()
          .setIsFanOut(
              isFanOut(lane.bucket(), receiver)
                  && leadership.getEngine().getPolicy().getStateMachineVersion()
                      >= FAN_OUT_MARK_VERSION);
      return command.build();
    }

    private void recordAnswer(@Nullable KeyReceipt receipt) {
      if (receipt != null) {
        receipts.add(receipt);
      }
      if (++answerCount < deliveryCount) {
        return;
      }
      if (receipts.isEmpty()) {
        scheduleRetry(this::endLane);
        return;
      }
      leadership.submit(
          KeyDelivery.createMaintenance(active.handle.getRunId(), receipts),
          result -> {
            if (Results.isRetryable(result) || receipts.size() < deliveryCount) {
              scheduleRetry(this::endLane);
            } else {
              endLane();
            }
          });
    }

    private void endLane() {
      addTokensInFlight(lane.group(), -tokenCount);
      active.lanes.remove(lane);
      active.visitedBuckets.clear(lane.bucket());
      wakeKey(active);
    }
  }
}
