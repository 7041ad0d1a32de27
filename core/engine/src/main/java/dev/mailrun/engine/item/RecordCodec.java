package dev.mailrun.engine.item;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.store.RecordCompression;
import java.io.IOException;

/**
 * The encoding of the values in RUNS. A run starts in format 1, and {@link Sealer} converts it to
 * the sealed format of the state machine version when it becomes long.
 */
public final class RecordCodec {
  public static final int INITIAL_FORMAT = 1;

  /** The record has a {@code SealedState}, and its lists hold only the later items. */
  public static final int SEALED_FORMAT = 2;

  /**
   * Extends format 2 with joined blocks, longer fingerprints and more inline events. It requires
   * state machine version 3.
   */
  public static final int JOINED_FORMAT = 3;

  private RecordCodec() {}

  public static RunRecord.Builder decodeRecord(byte[] encoded) {
    RunRecord.Builder record = RunRecord.newBuilder();
    try {
      byte[] content = RecordCompression.decompressRecord(encoded);
      record.mergeFrom(StoredMessages.openInput(UnsafeByteOperations.unsafeWrap(content)));
    } catch (IOException e) {
      throw new IllegalStateException("A run record of " + encoded.length + " bytes is corrupt", e);
    }
    if (!isSupportedFormat(record.getFormatVersion())) {
      throw new IllegalStateException(
          "Run record format "
              + record.getFormatVersion()
              + " is not supported; expected "
              + INITIAL_FORMAT
              + " to "
              + JOINED_FORMAT);
    }
    return record;
  }

  public static byte[] encodeRecord(RunRecord.Builder record) {
    return record.build().toByteArray();
  }

  /** Returns whether {@link #decodeRecord} accepts {@code encoded}. */
  public static boolean isSupportedRecord(ByteString encoded) {
    try {
      return isSupportedFormat(RunRecord.parseFrom(encoded).getFormatVersion());
    } catch (InvalidProtocolBufferException e) {
      return false;
    }
  }

  /** Reads the format without decoding: it is the first field, with a tag of one byte. */
  public static boolean hasSealedFormat(byte[] encoded) {
    return encoded[1] >= SEALED_FORMAT;
  }

  public static boolean hasJoinedFormat(RunRecord.Builder record) {
    return record.getFormatVersion() >= JOINED_FORMAT;
  }

  private static boolean isSupportedFormat(int format) {
    return format >= INITIAL_FORMAT && format <= JOINED_FORMAT;
  }
}
