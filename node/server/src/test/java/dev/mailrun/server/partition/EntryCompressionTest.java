package dev.mailrun.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.CommandBatch;
import org.junit.jupiter.api.Test;

class EntryCompressionTest {
  @Test
  void entryOfZerosShrinksToAnEighthAndParsesToTheSameBatch() {
    CommandBatch.Builder builder = CommandBatch.newBuilder().setEarliest(5);
    builder
        .addCommandsBuilder()
        .getSendBuilder()
        .getPayloadBuilder()
        .setData(ByteString.copyFrom(new byte[80_000]));
    CommandBatch batch = builder.build();

    ByteString data = EntryCompression.compressEntry(batch);

    assertThat(data.size()).isBetween(10_000, 10_100);
    assertThat(EntryCompression.parseEntry(data)).isEqualTo(batch);
  }
}
