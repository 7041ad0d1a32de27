package dev.mailrun.engine;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.mailrun.engine.store.ValuePatch;
import java.io.IOException;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Describes a changed run record as a patch of its stored version, so that a send does not write
 * the earlier events and history entries again (journal/run-record.md).
 *
 * <p>The store keeps every patch since the last whole record, and the engine does not know their
 * number. Two kinds are safe without it: a patch of at most 1.5 times the record's growth, and a
 * patch of at most an eighth of the record if a pseudorandom eighth of these are written whole.
 */
final class RecordPatches {
  /** A patch costs each later read another block, until a compaction joins it to its base. */
  private static final int MIN_SAVED_BYTES = 256;

  private static final int WHOLE_RECORD_PERIOD_BITS = 3;

  private RecordPatches() {}

  /**
   * Returns the patch from {@code stored} to {@code current}, or null to write the whole record.
   */
  static byte @Nullable [] createPatch(byte[] key, byte[] stored, byte[] current, long logTime) {
    if (Math.min(stored.length, current.length) < MIN_SAVED_BYTES) {
      return null;
    }
    byte[] patch = compareFields(stored, current);
    int growthBytes = current.length - stored.length;
    boolean appends = patch.length <= growthBytes + growthBytes / 2;
    boolean isSmall = patch.length <= current.length >> WHOLE_RECORD_PERIOD_BITS;
    boolean bounded = appends || (isSmall && !isWholeRecordDue(key, logTime));
    return bounded && patch.length <= current.length - MIN_SAVED_BYTES ? patch : null;
  }

  private static boolean isWholeRecordDue(byte[] key, long logTime) {
    long hash = new SplittableRandom(logTime ^ Arrays.hashCode(key)).nextLong();
    return hash >>> (Long.SIZE - WHOLE_RECORD_PERIOD_BITS) == 0;
  }

  /** Copies the unchanged start of each top-level field, which covers the old items of a list. */
  private static byte[] compareFields(byte[] stored, byte[] current) {
    var patch = new ValuePatch.Builder(current);
    var storedField = new FieldCursor(stored);
    var currentField = new FieldCursor(current);
    while (storedField.isValid() && currentField.isValid()) {
      int order = Integer.compare(storedField.tag, currentField.tag);
      if (order == 0) {
        int storedStart = storedField.contentStart;
        int currentStart = currentField.contentStart;
        int mismatch =
            Arrays.mismatch(
                stored, storedStart, storedField.end, current, currentStart, currentField.end);
        patch.addCopy(
            currentStart, storedStart, mismatch < 0 ? currentField.end - currentStart : mismatch);
      }
      if (order <= 0) {
        storedField.advance();
      }
      if (order >= 0) {
        currentField.advance();
      }
    }
    return patch.build();
  }

  /** A position on one top-level field of an encoded record. Fields are ordered by their tags. */
  private static final class FieldCursor {
    private final CodedInputStream input;
    int tag;
    int contentStart;
    int end;

    FieldCursor(byte[] record) {
      this.input = CodedInputStream.newInstance(record);
      advance();
    }

    boolean isValid() {
      return tag != 0;
    }

    void advance() {
      try {
        tag = input.readTag();
        contentStart = input.getTotalBytesRead();
        if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
          int length = input.readRawVarint32();
          contentStart = input.getTotalBytesRead();
          input.skipRawBytes(length);
        } else if (isValid()) {
          input.skipField(tag);
        }
        end = input.getTotalBytesRead();
      } catch (IOException e) {
        throw new IllegalStateException("A run record is malformed at offset " + end, e);
      }
    }
  }
}
