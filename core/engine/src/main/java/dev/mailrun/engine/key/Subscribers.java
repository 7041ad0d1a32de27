package dev.mailrun.engine.key;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.BucketSummary;
import dev.mailrun.engine.format.KeyReceiver;
import dev.mailrun.engine.format.SubscriberBucket;
import dev.mailrun.engine.item.RunItems;
import dev.mailrun.engine.item.StoredMessages;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.KeyMember;
import dev.mailrun.protocol.Slots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The subscribers of a key, each with its own position in the queue. They are stored in buckets by
 * the slot of their run, so that a subscription or a group of answers rewrites one small item, and
 * the record has only a summary of each bucket.
 */
public final class Subscribers {
  static final int BUCKET_COUNT = 64;

  /** Bounds an item. Only run IDs that were chosen to share their slots can reach it. */
  static final int MAX_BUCKET_SIZE = 2_048;

  private Subscribers() {}

  static int computeBucket(KeyMember member) {
    return Slots.computeSlot(member.getRunId()) / (Slots.COUNT / BUCKET_COUNT);
  }

  /** Does not count those that only await the events from before their release. */
  public static int countSubscribers(Run key) {
    return listSummaries(key).stream().mapToInt(BucketSummary::getSubscriberCount).sum();
  }

  /** Returns the first event that a subscriber has not answered, or the end of the queue. */
  static long findMinPosition(Run key) {
    long position = key.record.getKeyRecordOrBuilder().getEndEvent();
    for (BucketSummary summary : listSummaries(key)) {
      position = Math.min(position, summary.getMinPosition());
    }
    return position;
  }

  static List<BucketSummary> listSummaries(Run key) {
    return key.record.getKeyRecordOrBuilder().getBucketsList();
  }

  /** Returns a mutable copy of a bucket, in the order of the subscriptions. */
  static Map<KeyMember, KeyReceiver> loadBucket(Run key, int bucket) {
    Map<KeyMember, KeyReceiver> receivers = new LinkedHashMap<>();
    if (listSummaries(key).stream().anyMatch(summary -> summary.getIndex() == bucket)) {
      StoredMessages.parse(
              SubscriberBucket.parser(), key.items.get(RunItems.Kind.KEY_SUBSCRIBERS, bucket))
          .getReceiversList()
          .forEach(receiver -> receivers.put(receiver.getMember(), receiver));
    }
    return receivers;
  }

  /** Stores a bucket, without the receivers that have reached their end. */
  static void storeBucket(
      Run key, int bucket, Map<KeyMember, KeyReceiver> receivers, LogContext context) {
    for (KeyReceiver receiver : List.copyOf(receivers.values())) {
      if (receiver.hasEnd() && receiver.getPosition() >= receiver.getEnd()) {
        receivers.remove(receiver.getMember());
        KeyReferences.addFormerSubscriber(
            key, receiver.getMember(), receiver.getStart(), receiver.getEnd(), context);
      }
    }
    List<BucketSummary> summaries = new ArrayList<>(listSummaries(key));
    summaries.removeIf(summary -> summary.getIndex() == bucket);
    if (receivers.isEmpty()) {
      key.items.delete(RunItems.Kind.KEY_SUBSCRIBERS, bucket);
    } else {
      SubscriberBucket item =
          SubscriberBucket.newBuilder().addAllReceivers(receivers.values()).build();
      key.items.put(RunItems.Kind.KEY_SUBSCRIBERS, bucket, item.toByteArray());
      summaries.add(summarizeBucket(bucket, item, context));
      summaries.sort(Comparator.comparingInt(BucketSummary::getIndex));
    }
    ByteString previousPrefix = findCommonPrefix(key);
    key.record.getKeyRecordBuilder().clearBuckets().addAllBuckets(summaries);
    ByteString prefix = findCommonPrefix(key);
    if (previousPrefix != null && (prefix == null || !previousPrefix.startsWith(prefix))) {
      // A delayed attempt of a send that was refused for its prefix must not be queued now.
      KeyRecords.advanceEpoch(key);
    }
  }

  /** Returns whether the run ID of every subscriber starts with {@code prefix}. */
  public static boolean matchPrefix(Run key, String prefix) {
    ByteString commonPrefix = prefix.isEmpty() ? null : findCommonPrefix(key);
    return commonPrefix == null || commonPrefix.startsWith(ByteString.copyFromUtf8(prefix));
  }

  /** Returns null if the key has no subscriber. */
  private static @Nullable ByteString findCommonPrefix(Run key) {
    return listSummaries(key).stream()
        .filter(summary -> summary.getSubscriberCount() > 0)
        .map(BucketSummary::getCommonPrefix)
        .reduce(Subscribers::computeCommonPrefix)
        .orElse(null);
  }

  private static ByteString computeCommonPrefix(ByteString first, ByteString second) {
    int length = Arrays.mismatch(first.toByteArray(), second.toByteArray());
    return length < 0 ? first : first.substring(0, length);
  }

  private static BucketSummary summarizeBucket(
      int bucket, SubscriberBucket item, LogContext context) {
    int subscriberCount = 0;
    long minPosition = Long.MAX_VALUE;
    long minStart = context.rules().keepsReferencesWithHolders() ? Long.MAX_VALUE : 0;
    for (KeyReceiver receiver : item.getReceiversList()) {
      minStart = Math.min(minStart, receiver.getStart());
      subscriberCount += receiver.hasEnd() ? 0 : 1;
      minPosition = Math.min(minPosition, receiver.getPosition());
    }
    return BucketSummary.newBuilder()
        .setIndex(bucket)
        .setReceiverCount(item.getReceiversCount())
        .setSubscriberCount(subscriberCount)
        .setMinPosition(minPosition)
        .setMinStart(minStart)
        .setCommonPrefix(
            item.getReceiversList().stream()
                .filter(receiver -> !receiver.hasEnd())
                .map(receiver -> receiver.getMember().getRunIdBytes())
                .reduce(Subscribers::computeCommonPrefix)
                .orElse(ByteString.EMPTY))
        .build();
  }

  /**
   * Addresses no later event to {@code member}. Returns whether it has answered all earlier ones.
   */
  static boolean endSubscription(Run key, KeyMember member, LogContext context) {
    int bucket = computeBucket(member);
    Map<KeyMember, KeyReceiver> receivers = loadBucket(key, bucket);
    KeyReceiver receiver = receivers.get(member);
    if (receiver != null && !receiver.hasEnd()) {
      receivers.put(
          member,
          receiver.toBuilder().setEnd(key.record.getKeyRecordOrBuilder().getEndEvent()).build());
      storeBucket(key, bucket, receivers, context);
    }
    return !receivers.containsKey(member);
  }

  /** Returns any subscriber, or null. */
  static @Nullable KeyMember findSubscriber(Run key) {
    return listSummaries(key).stream()
        .filter(summary -> summary.getSubscriberCount() > 0)
        .limit(1)
        .flatMap(summary -> loadBucket(key, summary.getIndex()).values().stream())
        .filter(receiver -> !receiver.hasEnd())
        .map(KeyReceiver::getMember)
        .findFirst()
        .orElse(null);
  }
}
