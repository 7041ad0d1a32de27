package dev.mailrun.replication.checkpoint;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.Varints;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.engine.store.WriteBatch.Mutation;
import dev.mailrun.replication.proto.EncodedRows;
import dev.mailrun.replication.proto.Rows;
import dev.mailrun.replication.proto.Rows.Row;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The wire form of the rows in a snapshot chunk or a checkpoint, which is a serialized {@link
 * Rows}. It never carries REPLICAS. The fields are written and read directly, because message
 * objects took a seventh of the store thread's time.
 */
public final class RowCodec {
  public static final List<Table> TABLES =
      Arrays.stream(Table.values()).filter(table -> table != Table.REPLICAS).toList();

  private static final byte[] NO_KEY = {};

  private RowCodec() {}

  public static EncodedRows encode(WriteBatch batch) {
    int sizeBytes = 0;
    for (Mutation mutation : batch.getMutations()) {
      if (mutation.table() != Table.REPLICAS) {
        sizeBytes += CodedOutputStream.computeTagSize(Rows.ROWS_FIELD_NUMBER);
        sizeBytes += Varints.getPrefixedSize(computeRowSize(mutation));
      }
    }
    byte[] bytes = new byte[sizeBytes];
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    try {
      for (Mutation mutation : batch.getMutations()) {
        if (mutation.table() != Table.REPLICAS) {
          writeRow(mutation, output);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("rows exceed their computed size of " + sizeBytes, e);
    }
    output.checkNoSpaceLeft();
    ByteString data = UnsafeByteOperations.unsafeWrap(bytes);
    return EncodedRows.newBuilder().setData(data).setChecksum(computeChecksum(data)).build();
  }

  public static boolean isIntact(EncodedRows rows) {
    return computeChecksum(rows.getData()) == rows.getChecksum();
  }

  /** Decodes rows that are {@linkplain #isIntact intact}. */
  public static WriteBatch decode(EncodedRows rows) {
    WriteBatch batch = new WriteBatch();
    CodedInputStream input = rows.getData().newCodedInput();
    try {
      while (input.readTag() != 0) {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        readRow(input, batch);
        input.popLimit(outerLimit);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("rows with a valid checksum are malformed", e);
    }
    return batch;
  }

  private static int computeRowSize(Mutation mutation) {
    byte[] value = mutation.value();
    return CodedOutputStream.computeInt32Size(
            Row.TABLE_FORMAT_ID_FIELD_NUMBER, mutation.table().getFormatId())
        + CodedOutputStream.computeByteArraySize(Row.KEY_FIELD_NUMBER, mutation.key())
        + (value == null
            ? 0
            : CodedOutputStream.computeByteArraySize(Row.VALUE_FIELD_NUMBER, value));
  }

  private static void writeRow(Mutation mutation, CodedOutputStream output) throws IOException {
    output.writeTag(Rows.ROWS_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
    output.writeUInt32NoTag(computeRowSize(mutation));
    output.writeInt32(Row.TABLE_FORMAT_ID_FIELD_NUMBER, mutation.table().getFormatId());
    output.writeByteArray(Row.KEY_FIELD_NUMBER, mutation.key());
    byte[] value = mutation.value();
    if (value != null) {
      output.writeByteArray(Row.VALUE_FIELD_NUMBER, value);
    }
  }

  private static void readRow(CodedInputStream input, WriteBatch batch) throws IOException {
    int formatId = 0;
    byte[] key = NO_KEY;
    byte[] value = null;

    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      switch (WireFormat.getTagFieldNumber(tag)) {
        case Row.TABLE_FORMAT_ID_FIELD_NUMBER -> formatId = input.readInt32();
        case Row.KEY_FIELD_NUMBER -> key = input.readByteArray();
        case Row.VALUE_FIELD_NUMBER -> value = input.readByteArray();

        default -> throw new IllegalStateException("a row has unsupported tag " + tag);
      }
    }
    if (value == null) {
      batch.delete(findTable(formatId), key);

    } else {
      batch.put(findTable(formatId), key, value);
    }
  }

  private static Table findTable(int formatId) {
    for (Table table : TABLES) {
      if (table.getFormatId() == formatId) {
        return table;
      }
    }
    throw new IllegalStateException("a row has unsupported table " + formatId);
  }

  private static int computeChecksum(ByteString data) {
    CRC32C checksum = new CRC32C();
    checksum.update(data.asReadOnlyByteBuffer());
    return (int) checksum.getValue();
  }
}
