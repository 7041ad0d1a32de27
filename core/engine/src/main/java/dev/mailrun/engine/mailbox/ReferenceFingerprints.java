package dev.mailrun.engine.mailbox;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.item.RecordCodec;
import dev.mailrun.engine.item.RunItems;
import dev.mailrun.engine.item.SealLimits;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Hashes of the reference IDs of a run's first paged events, which select the pages that may hold a
 * reference ID. See journal/long-run-cost.md.
 *
 * <p>The newest are in the record, three bytes each in the order of their sequences. Once those are
 * many, a purge distributes them over buckets, of which a lookup reads one. An entry of a bucket
 * has two bytes of the fingerprint and two of the sequence. Buckets are immutable: each purge
 * replaces all of them, under new numbers.
 *
 * <p>Record format 2 has only the first two bytes of each fingerprint. Those stay in the record,
 * and cover the first events.
 */
public final class ReferenceFingerprints {
  static final int FINGERPRINT_BYTES = 3;
  private static final int BUCKET_COUNT = 16;

  private final RunRecord.Builder record;
  private final RunItems items;
  private final SealLimits limits;

  ReferenceFingerprints(RunRecord.Builder record, RunItems items, SealLimits limits) {
    this.record = record;
    this.items = items;
    this.limits = limits;
  }

  int getCount() {
    return getShortCount() + getBucketedCount() + getInlineCount();
  }

  boolean hasSpace() {
    return getCount()
        < (RecordCodec.hasJoinedFormat(record)
            ? limits.getMaxFingerprintCount()
            : limits.fingerprintCount());
  }

  /** Adds the fingerprints of the events that follow the first {@link #getCount}. */
  void addAll(List<String> referenceIds) {
    if (RecordCodec.hasJoinedFormat(record)) {
      record.setReferenceFingerprints(
          appendFingerprints(record.getReferenceFingerprints(), referenceIds));
    } else {
      record.setShortFingerprints(
          appendFingerprints(record.getShortFingerprints(), referenceIds, Character.BYTES));
    }
  }

  ByteString appendFingerprints(ByteString previous, List<String> referenceIds) {
    return appendFingerprints(previous, referenceIds, FINGERPRINT_BYTES);
  }

  /** Returns the indexes in {@code fingerprints} that match {@code referenceId}, last first. */
  List<Integer> findIndexes(ByteString fingerprints, String referenceId) {
    return findIndexes(fingerprints, computeFingerprint(referenceId));
  }

  private static List<Integer> findIndexes(ByteString fingerprints, int fingerprint) {
    List<Integer> indexes = new ArrayList<>();
    ByteBuffer buffer = toBuffer(fingerprints);
    for (int index = buffer.limit() / FINGERPRINT_BYTES - 1; index >= 0; index--) {
      if (readFingerprint(buffer, index) == fingerprint) {
        indexes.add(index);
      }
    }
    return indexes;
  }

  private ByteString appendFingerprints(
      ByteString previous, List<String> referenceIds, int fingerprintBytes) {
    ByteBuffer inline =
        ByteBuffer.allocate(previous.size() + referenceIds.size() * fingerprintBytes);
    previous.copyTo(inline);
    for (String referenceId : referenceIds) {
      int fingerprint = computeFingerprint(referenceId);
      for (int index = 1; index <= fingerprintBytes; index++) {
        inline.put((byte) (fingerprint >>> ((FINGERPRINT_BYTES - index) * Byte.SIZE)));
      }
    }
    return UnsafeByteOperations.unsafeWrap(inline.array());
  }

  /** Returns false if the record alone shows that no event matches. */
  boolean mayMatch(String referenceId) {
    return getBucketedCount() > 0 || !findSequences(referenceId).isEmpty();
  }

  /** Returns the sequences of the events that may have {@code referenceId}. */
  List<Integer> findSequences(String referenceId) {
    if (getCount() == 0) {
      return List.of();
    }
    int fingerprint = computeFingerprint(referenceId);
    List<Integer> sequences = new ArrayList<>();
    ByteBuffer bucket = toBuffer(loadBucket(fingerprint % BUCKET_COUNT));
    for (int offset = 0; offset < bucket.limit(); offset += Integer.BYTES) {
      if (bucket.getChar(offset) == fingerprint >>> Byte.SIZE) {
        sequences.add((int) bucket.getChar(offset + Character.BYTES));
      }
    }
    for (int index : findIndexes(record.getReferenceFingerprints(), fingerprint)) {
      sequences.add(toSequence(index));
    }
    ByteBuffer prefixes = toBuffer(record.getShortFingerprints());
    for (int index = getShortCount() - 1; index >= 0; index--) {
      if (prefixes.getChar(index * Character.BYTES) == fingerprint >>> Byte.SIZE) {
        sequences.add(index + 1);
      }
    }
    return sequences;
  }

  /** The first move is late, because every send then costs a second read. */
  public boolean isMoveDue() {
    return getInlineCount() > limits.fingerprintCount() / (getBucketedCount() == 0 ? 1 : 4);
  }

  public void moveToBuckets() {
    ByteBuffer inline = toBuffer(record.getReferenceFingerprints());
    int count = getBucketedCount() + getInlineCount();
    for (int bucketIndex = 0; bucketIndex < BUCKET_COUNT; bucketIndex++) {
      ByteString previous = loadBucket(bucketIndex);
      ByteBuffer bucket = ByteBuffer.allocate(previous.size() + getInlineCount() * Integer.BYTES);
      previous.copyTo(bucket);
      for (int index = 0; index < getInlineCount(); index++) {
        int fingerprint = readFingerprint(inline, index);
        if (fingerprint % BUCKET_COUNT == bucketIndex) {
          bucket.putChar((char) (fingerprint >>> Byte.SIZE)).putChar((char) toSequence(index));
        }
      }
      items.put(
          RunItems.Kind.FINGERPRINT_BUCKET,
          toItemNumber(count, bucketIndex),
          Arrays.copyOf(bucket.array(), bucket.position()));
    }
    deleteAll();
    record.getSealedBuilder().setBucketedEventCount(count);
  }

  /** Deletes all but the short fingerprints. */
  void deleteAll() {
    if (getBucketedCount() > 0) {
      for (int bucketIndex = 0; bucketIndex < BUCKET_COUNT; bucketIndex++) {
        items.delete(
            RunItems.Kind.FINGERPRINT_BUCKET, toItemNumber(getBucketedCount(), bucketIndex));
      }
      record.getSealedBuilder().clearBucketedEventCount();
    }
    record.clearReferenceFingerprints();
  }

  private ByteString loadBucket(int bucketIndex) {
    return getBucketedCount() == 0
        ? ByteString.EMPTY
        : items.get(
            RunItems.Kind.FINGERPRINT_BUCKET, toItemNumber(getBucketedCount(), bucketIndex));
  }

  /** The instance ID is the seed, so reference IDs that collide in one run do not in others. */
  private int computeFingerprint(String referenceId) {
    long hash = record.getInstanceId();
    for (int index = 0; index < referenceId.length(); index++) {
      hash = (hash ^ referenceId.charAt(index)) * 0x9E3779B97F4A7C15L;
      hash ^= hash >>> Integer.SIZE;
    }
    return (int) (hash >>> (Long.SIZE - FINGERPRINT_BYTES * Byte.SIZE));
  }

  private int toSequence(int inlineIndex) {
    return getShortCount() + getBucketedCount() + inlineIndex + 1;
  }

  private int getShortCount() {
    return record.getShortFingerprints().size() / Character.BYTES;
  }

  private int getInlineCount() {
    return record.getReferenceFingerprints().size() / FINGERPRINT_BYTES;
  }

  private int getBucketedCount() {
    return record.getSealedOrBuilder().getBucketedEventCount();
  }

  private static long toItemNumber(int bucketedCount, int bucketIndex) {
    return (long) bucketedCount * BUCKET_COUNT + bucketIndex;
  }

  private static int readFingerprint(ByteBuffer inline, int index) {
    int offset = index * FINGERPRINT_BYTES;
    return inline.getChar(offset) << Byte.SIZE
        | Byte.toUnsignedInt(inline.get(offset + Character.BYTES));
  }

  private static ByteBuffer toBuffer(ByteString bytes) {
    return bytes.asReadOnlyByteBuffer().slice();
  }
}
