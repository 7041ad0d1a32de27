package dev.mailrun.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.replication.proto.EncodedRows;
import dev.mailrun.replication.proto.Rows;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.CRC32C;

/** The wire form of the rows in a snapshot chunk or a checkpoint. It never carries REPLICAS. */
final class RowCodec {
  private RowCodec() {}

  static EncodedRows encode(WriteBatch batch) {
    Rows.Builder rows = Rows.newBuilder();
    for (WriteBatch.Mutation mutation : batch.getMutations()) {
      if (mutation.table() != Table.REPLICAS) {
        Rows.Row.Builder row =
            Rows.Row.newBuilder()
                .setTableFormatId(mutation.table().getFormatId())
                .setIsPatch(mutation.isPatch())
                .setKey(UnsafeByteOperations.unsafeWrap(mutation.key()));
        byte[] value = mutation.value();
        if (value != null) {
          row.setValue(UnsafeByteOperations.unsafeWrap(value));
        }
        rows.addRows(row.build());
      }
    }
    ByteString data = rows.build().toByteString();
    return EncodedRows.newBuilder().setData(data).setChecksum(computeChecksum(data)).build();
  }

  static boolean isIntact(EncodedRows rows) {
    return computeChecksum(rows.getData()) == rows.getChecksum();
  }

  /** Decodes rows that are {@linkplain #isIntact intact}. */
  static WriteBatch decode(EncodedRows rows) {
    WriteBatch batch = new WriteBatch();
    CodedInputStream input = rows.getData().newCodedInput();
    input.enableAliasing(true);
    try {
      for (Rows.Row row : Rows.parseFrom(input).getRowsList()) {
        if (row.getIsPatch()) {
          batch.patch(row.getKey().toByteArray(), row.getValue().toByteArray());
        } else if (row.hasValue()) {
          batch.put(findTable(row), row.getKey().toByteArray(), row.getValue().toByteArray());
        } else {
          batch.delete(findTable(row), row.getKey().toByteArray());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("rows with a valid checksum are malformed", e);
    }
    return batch;
  }

  private static Table findTable(Rows.Row row) {
    for (Table table : SnapshotReader.TABLES) {
      if (table.getFormatId() == row.getTableFormatId()) {
        return table;
      }
    }
    throw new IllegalStateException("a row has unsupported table " + row.getTableFormatId());
  }

  private static int computeChecksum(ByteString data) {
    CRC32C checksum = new CRC32C();
    checksum.update(data.asReadOnlyByteBuffer());
    return (int) checksum.getValue();
  }
}
