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
import dev.mailrun.protocol.ByteStrings;
import dev.mailrun.replication.proto.EncodedRows;
import dev.mailrun.replication.proto.Rows;
import dev.mailrun.replication.proto.Rows.Row;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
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

  /** Decodes rows that are {@linkplain #isIntact intact}. The values are views of {@code rows}. */
  @SuppressWarnings("ByteBufferBackingArray")
  public static WriteBatch decode(EncodedRows rows) {
    WriteBatch batch = new WriteBatch();
    ByteBuffer bytes = ByteStrings.viewBytes(rows.getData());
    CodedInputStream input =
        CodedInputStream.newInstance(bytes.array(), bytes.position(), bytes.remaining());
    try {
      while (input.readTag() != 0) {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        batch.add(readRow(input, bytes));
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

  @SuppressWarnings("ByteBufferBackingArray")
  private static Mutation readRow(CodedInputStream input, ByteBuffer bytes) throws IOException {
    int formatId = 0;
    byte[] key = NO_KEY;
    byte[] array = null;
    int offset = 0;
    int length = 0;

    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      switch (WireFormat.getTagFieldNumber(tag)) {
        case Row.TABLE_FORMAT_ID_FIELD_NUMBER -> formatId = input.readInt32();
        case Row.KEY_FIELD_NUMBER -> key = input.readByteArray();
        case Row.VALUE_FIELD_NUMBER -> {
          array = bytes.array();
          length = input.readRawVarint32();
          offset = bytes.position() + input.getTotalBytesRead();
          input.skipRawBytes(length);
        }

        default -> throw new IllegalStateException("a row has unsupported tag " + tag);
      }
    }
    return new Mutation(findTable(formatId), key, array, offset, length);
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
    checksum.update(ByteStrings.viewBytes(data));
    return (int) checksum.getValue();
  }
}
