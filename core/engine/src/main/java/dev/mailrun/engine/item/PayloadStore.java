package dev.mailrun.engine.item;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.format.SealedState;
import dev.mailrun.engine.format.StoredPayload;
import dev.mailrun.protocol.ByteStrings;
import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.Payload;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * Stores each payload of a run once: inline if it is small or one of the run's first few of some
 * kilobytes, and otherwise in PAYLOADS.
 */
public final class PayloadStore {
  private static final int DIGEST_BYTES = 16;
  private static final String BINARY_CONTENT_TYPE = "application/octet-stream";

  private final RunRecord.Builder record;
  private final RunItems items;
  private final InlineLimits limits;
  private boolean usesSha256;
  private boolean storesCodecMarks;

  public PayloadStore(RunRecord.Builder record, RunItems items, InlineLimits limits) {
    this.record = record;
    this.items = items;
    this.limits = limits;
  }

  /** Selects the format of the state machine version. It precedes each command. */
  public void selectFormat(boolean usesSha256, boolean storesCodecMarks) {
    this.usesSha256 = usesSha256;
    this.storesCodecMarks = storesCodecMarks;
  }

  /**
   * Records what the run has stored without {@link CodecMarks}. It precedes each new event or
   * input.
   */
  public void beginCodecMarks(long eventCount) {
    if (storesCodecMarks && !record.hasUnmarkedEventCount()) {
      record.setUnmarkedEventCount(eventCount);
      if (record.hasInput()) {
        record.setInput(record.getInput().toBuilder().setCodecUnknown(true));
      }
    }
  }

  public StoredPayload store(Payload payload) {
    return store(payload, false);
  }

  /** With {@code hasListSpace}, a large payload counts toward the limit of its list instead. */
  public StoredPayload store(Payload payload, boolean hasListSpace) {
    ByteString data = payload.getData();
    StoredPayload.Builder stored =
        payload.getContentType().equals(BINARY_CONTENT_TYPE)
            ? StoredPayload.newBuilder().setBinary(true)
            : StoredPayload.newBuilder().setContentType(payload.getContentType());
    stored.setCodecUnknown(storesCodecMarks && payload.getCodecUnknown());
    if (payload.getNeedsCurrentCodec()) {
      stored.setNeedsCurrentCodec(true);
      record.setMinWorkerProtocolVersion(
          Math.max(record.getMinWorkerProtocolVersion(), CodecMarks.FIRST_VERSION));
    }
    // Version 3 ignores headers, as a replica of 0.3.0 does.
    if (storesCodecMarks && payload.hasHeaders()) {
      stored.setHeaders(payload.getHeaders());
    }
    if (fitsInline(data.size())
        || (hasListSpace && fitsInList(data.size()))
        || reserveLargeInlineBytes(data.size())) {
      return stored.setData(data).build();
    }
    return setDigest(stored, data).setExternalId(storeExternal(data.toByteArray())).build();
  }

  public Payload load(StoredPayload stored) {
    long externalId = stored.getExternalId();
    Payload.Builder payload = Payload.newBuilder();
    if (stored.hasHeaders()) {
      payload.setHeaders(stored.getHeaders());
    }
    return payload
        .setData(externalId == 0 ? stored.getData() : loadExternal(externalId))
        .setContentType(stored.getBinary() ? BINARY_CONTENT_TYPE : stored.getContentType())
        .setCodecUnknown(stored.getCodecUnknown())
        .setNeedsCurrentCodec(stored.getNeedsCurrentCodec())
        .build();
  }

  /** Deletes the external data of {@code stored}, if it has any. */
  public void release(StoredPayload stored) {
    if (stored.getExternalId() != 0) {
      deleteExternal(stored.getExternalId());
    }
  }

  public StoredPayload replace(StoredPayload previous, Payload payload) {
    release(previous);
    return store(payload);
  }

  public StoredPayload replaceFailure(StoredPayload previous, Failure failure) {
    return replace(previous, Payload.newBuilder().setData(failure.toByteString()).build());
  }

  public Failure loadFailure(StoredPayload stored) {
    return StoredMessages.parse(Failure.parser(), load(stored).getData());
  }

  /** Deletes the data, and returns what {@link #compareData} still needs. */
  public StoredPayload purge(StoredPayload stored) {
    release(stored);
    return toDigest(stored);
  }

  /** Deletes the data, of which the block group {@code groupNumber} has a copy. */
  public StoredPayload replaceByBlock(StoredPayload stored, long groupNumber) {
    return purge(stored).toBuilder().clearPurged().setGroupNumber(groupNumber).build();
  }

  /** Returns whether the data is inline or external. */
  public static boolean ownsData(StoredPayload stored) {
    return !stored.getPurged() && !stored.hasGroupNumber();
  }

  /** Returns what {@link #compareData} needs of {@code stored}. */
  public StoredPayload toDigest(StoredPayload stored) {
    StoredPayload.Builder digest =
        StoredPayload.newBuilder().setPurged(true).setHeaderBytes(getHeaderBytes(stored));
    return isInline(stored)
        ? setDigest(digest, stored.getData()).build()
        : digest
            .setSize(stored.getSize())
            .setDigest(stored.getDigest())
            .setSha256Prefix(stored.getSha256Prefix())
            .build();
  }

  private StoredPayload.Builder setDigest(StoredPayload.Builder stored, ByteString data) {
    stored.setSize(data.size());
    return usesSha256
        ? stored.setSha256Prefix(computeSha256Prefix(data))
        : stored.setDigest(computeCrcs(data));
  }

  /** Returns whether an item of a list may contain a value of {@code sizeBytes}. */
  public boolean fitsInList(int sizeBytes) {
    return record.hasSealed()
        ? sizeBytes <= limits.getMaxInlineValueBytes()
        : fitsInline(sizeBytes);
  }

  private boolean fitsInline(int sizeBytes) {
    return sizeBytes <= limits.valueBytes();
  }

  /**
   * Returns the size of the data of {@code stored} if it is inline though large, and otherwise 0.
   */
  public int getLargeInlineBytes(StoredPayload stored) {
    return fitsInline(stored.getData().size()) ? 0 : stored.getData().size();
  }

  private boolean reserveLargeInlineBytes(int sizeBytes) {
    int totalBytes = record.getLargePayloadBytes() + sizeBytes;
    if (sizeBytes > limits.largePayloadBytes() / 2 || totalBytes > limits.largePayloadBytes()) {
      return false;
    }
    record.setLargePayloadBytes(totalBytes);
    return true;
  }

  public long storeExternal(byte[] value) {
    long externalId = record.getLastExternalId() + 1;
    record.setLastExternalId(externalId);
    items.put(RunItems.Kind.EXTERNAL_VALUE, externalId, value);
    return externalId;
  }

  public ByteString loadExternal(long externalId) {
    return items.get(RunItems.Kind.EXTERNAL_VALUE, externalId);
  }

  public void deleteExternal(long externalId) {
    items.delete(RunItems.Kind.EXTERNAL_VALUE, externalId);
    if (record.hasSealed()) {
      SealedState.Builder state = record.getSealedBuilder();
      state.setDeletedExternalCount(state.getDeletedExternalCount() + 1);
    }
  }

  /** Compares without a store read, by size and digest if the data is not inline. */
  static boolean matchesDigest(StoredPayload stored, ByteString data) {
    if (isInline(stored)) {
      return stored.getData().equals(data);
    }
    return stored.getSize() == data.size()
        && (stored.getSha256Prefix().isEmpty()
            ? stored.getDigest() == computeCrcs(data)
            : stored.getSha256Prefix().equals(computeSha256Prefix(data)));
  }

  /** Like {@link #matchesDigest}, but confirms CRCs, which anyone can forge, by external data. */
  public Match compareData(StoredPayload stored, ByteString data) {
    if (!matchesDigest(stored, data)) {
      return Match.DIFFERENT;
    }
    if (isInline(stored) || !isDigestWeak(stored)) {
      return Match.EQUAL;
    }
    return stored.getExternalId() == 0
        ? Match.UNKNOWN
        : Match.fromEquality(loadExternal(stored.getExternalId()).equals(data));
  }

  /** Returns whether {@link #compareData} decides by {@code stored} alone, without its data. */
  public static boolean isComparable(StoredPayload stored) {
    return isInline(stored) || !stored.getSha256Prefix().isEmpty();
  }

  /** Returns whether {@code stored} has only CRCs, which the current version must confirm. */
  private boolean isDigestWeak(StoredPayload stored) {
    return usesSha256 && stored.getSha256Prefix().isEmpty();
  }

  public static int getSize(StoredPayload stored) {
    return isInline(stored) ? stored.getData().size() : stored.getSize();
  }

  /** Returns the size of the headers that {@code stored} has or had. */
  public static int getHeaderBytes(StoredPayload stored) {
    return stored.hasHeaders() ? stored.getHeaders().getSerializedSize() : stored.getHeaderBytes();
  }

  private static boolean isInline(StoredPayload stored) {
    return stored.getExternalId() == 0 && ownsData(stored);
  }

  private static ByteString computeSha256Prefix(ByteString data) {
    return ByteString.copyFrom(ByteStrings.computeSha256(data), 0, DIGEST_BYTES);
  }

  /** Joins two CRCs with different polynomials, both of which the JVM computes in hardware. */
  private static long computeCrcs(ByteString data) {
    var high = new CRC32C();
    high.update(ByteStrings.viewBytes(data));
    var low = new CRC32();
    low.update(ByteStrings.viewBytes(data));
    return high.getValue() << Integer.SIZE | low.getValue();
  }
}
