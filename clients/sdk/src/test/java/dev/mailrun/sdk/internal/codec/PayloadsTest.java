package dev.mailrun.sdk.internal.codec;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import dev.mailrun.protocol.Payload;
import dev.mailrun.sdk.JacksonCodec;
import dev.mailrun.sdk.TypeToken;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class PayloadsTest {
  /** Reads past the end of a range, as Jackson 2.21.4 does for UTF-16 of over 8 KiB. */
  private static final class OverrunningFactory extends JsonFactory {
    private static final long serialVersionUID = 1;

    @Override
    public JsonParser createParser(byte[] data, int offset, int length) throws IOException {
      return super.createParser(data, offset, data.length - offset);
    }
  }

  @Test
  void parserCannotReadTheNextPayloadOfABlock() {
    var codec = new JacksonCodec(new ObjectMapper(new OverrunningFactory()));
    ByteString block = ByteString.copyFrom("1234", UTF_16BE);
    Payload payload = Payload.newBuilder().setData(block.substring(2, 6)).build();

    assertThat(Payloads.decode(codec, payload, TypeToken.of(Integer.class))).isEqualTo(23);
    assertThat(Payloads.decodeRecorded(codec, payload, TypeToken.of(Integer.class))).isEqualTo(23);
  }
}
