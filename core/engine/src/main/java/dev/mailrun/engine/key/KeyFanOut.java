package dev.mailrun.engine.key;

import dev.mailrun.engine.format.BucketSummary;
import dev.mailrun.engine.format.KeyReceiver;
import dev.mailrun.engine.format.KeyRecordOrBuilder;
import dev.mailrun.engine.format.QueuedEvent;
import dev.mailrun.engine.format.StoredEvent;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.DeliverKeyEvents;
import dev.mailrun.protocol.KeyMember;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.MailboxEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads the deliveries that a key has to make. Its members are in buckets: those of {@link
 * Subscribers}, one for the last holder, and one for an earlier holder. An instance reads each page
 * of the queue once.
 */
public final class KeyFanOut {
  static final int HOLDER_BUCKET = Subscribers.BUCKET_COUNT;
  private static final int EARLIER_HOLDER_BUCKET = HOLDER_BUCKET + 1;

  private static final int MAX_PAGE_EVENTS = 128;
  private static final int MAX_PAGE_BYTES = 128 << 10;

  /** A bucket with deliveries to at most {@code receiverCount} members. */
  public record DueBucket(int index, int receiverCount) {}

  private record Page(long endNumber, List<MailboxEvent> events) {}

  private final Run key;

  /** By the receiver without its member. */
  private final Map<KeyReceiver, Page> pages = new HashMap<>();

  public KeyFanOut(Run key) {
    this.key = key;
  }

  public static boolean isSubscriberBucket(int bucket) {
    return bucket < HOLDER_BUCKET;
  }

  static boolean hasQueuedDelivery(Run key) {
    return KeyRecords.isHolderReceiving(key)
        || Subscribers.findMinPosition(key) < key.record.getKeyRecordOrBuilder().getEndEvent();
  }

  /** Returns the buckets that have a delivery at the log time {@code now}. It reads no item. */
  public static List<DueBucket> listDueBuckets(Run key, long now) {
    KeyRecordOrBuilder state = key.record.getKeyRecordOrBuilder();
    List<DueBucket> buckets = new ArrayList<>();
    if (KeyRecords.isHolderReceiving(key)
        || (state.hasHolder() && !state.getHasHolderLeft() && state.getHolderDueAt() <= now)) {
      buckets.add(new DueBucket(HOLDER_BUCKET, 1));
    }
    if (state.hasEarlierHolder() && state.getReferencesDueAt() <= now) {
      buckets.add(new DueBucket(EARLIER_HOLDER_BUCKET, 1));
    }
    for (BucketSummary summary : state.getBucketsList()) {
      if (summary.getMinPosition() < state.getEndEvent()) {
        buckets.add(new DueBucket(summary.getIndex(), summary.getReceiverCount()));
      }
    }
    return buckets;
  }

  /** Returns the deliveries of the first due bucket, for a caller that makes them one by one. */
  public static List<KeyDelivery> listFirstDeliveries(Run key, long now) {
    var fanOut = new KeyFanOut(key);
    return listDueBuckets(key, now).stream()
        .limit(1)
        .flatMap(bucket -> fanOut.listReceivers(bucket.index()).stream())
        .map(fanOut::createDelivery)
        .toList();
  }

  /** Returns a value that changes whenever a member gets more to receive. */
  public static long computeVersion(Run key) {
    KeyRecordOrBuilder state = key.record.getKeyRecordOrBuilder();
    return state.getEpoch() + state.getEndEvent();
  }

  /** Reads the items of the deliveries of {@code buckets}, for a prefetch. */
  public void readItems(List<Integer> buckets) {
    for (int bucket : buckets) {
      listReceivers(bucket).forEach(this::getPage);
    }
  }

  /** Returns the members of a bucket that have a delivery. */
  public List<KeyReceiver> listReceivers(int bucket) {
    KeyRecordOrBuilder state = key.record.getKeyRecordOrBuilder();
    if (bucket == HOLDER_BUCKET) {
      return state.hasHolder() ? List.of(state.getHolder()) : List.of();
    }
    if (bucket == EARLIER_HOLDER_BUCKET) {
      return state.hasEarlierHolder()
          ? List.of(KeyReceiver.newBuilder().setMember(state.getEarlierHolder()).setEnd(0).build())
          : List.of();
    }
    return Subscribers.loadBucket(key, bucket).values().stream()
        .filter(receiver -> receiver.getPosition() < state.getEndEvent())
        .toList();
  }

  public KeyDelivery createDelivery(KeyReceiver receiver) {
    KeyMember member = receiver.getMember();
    Page page = getPage(receiver);
    var events =
        DeliverKeyEvents.newBuilder()
            .setKey(Keys.removePrefix(key.runId))
            .setInstanceId(member.getInstanceId())
            .setClaimId(member.getClaimId())
            .addAllEvents(page.events());
    return new KeyDelivery(
        member,
        receiver.getPosition(),
        page.endNumber(),
        Command.newBuilder().setRunId(member.getRunId()).setDeliverKeyEvents(events).build());
  }

  private Page getPage(KeyReceiver receiver) {
    long start = Math.max(receiver.getStart(), receiver.getPosition());
    return pages.computeIfAbsent(
        receiver.toBuilder().clearMember().setStart(start).build(), this::readPage);
  }

  private Page readPage(KeyReceiver receiver) {
    long end =
        receiver.hasEnd() ? receiver.getEnd() : key.record.getKeyRecordOrBuilder().getEndEvent();
    long number = receiver.getPosition();
    List<MailboxEvent> events = new ArrayList<>();
    int sizeBytes = 0;
    for (;
        number < Math.min(end, receiver.getPosition() + MAX_PAGE_EVENTS)
            && sizeBytes < MAX_PAGE_BYTES;
        number++) {
      QueuedEvent queued = KeyQueue.getEvent(key, number);
      if (KeyQueue.isAddressed(receiver, number, queued)) {
        StoredEvent stored = queued.getEvent();
        events.add(
            MailboxEvent.newBuilder()
                .setSequence(number)
                .setName(stored.getName())
                .setReferenceId(stored.getReferenceId())
                .setPayload(key.payloads.load(stored.getPayload()))
                .build());
        sizeBytes += events.getLast().getSerializedSize();
      }
    }
    return new Page(number, events);
  }
}
