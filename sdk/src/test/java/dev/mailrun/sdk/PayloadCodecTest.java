package dev.mailrun.sdk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.protocol.Payload;
import dev.mailrun.sdk.internal.codec.Payloads;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PayloadCodecTest {
  record Scan(String port, Instant time) {}

  private static Payload createPayload(String text) {
    return Payloads.encode(text.getBytes(UTF_8));
  }

  @Test
  void writesTimesAsIsoStrings() {
    var scan = new Scan("Rotterdam", Instant.EPOCH);
    Payload payload = Payloads.encode(scan);
    assertThat(payload.getData().toStringUtf8()).contains("\"1970-01-01T00:00:00Z\"");
    assertThat(Payloads.decode(payload, Scan.class)).isEqualTo(scan);
  }

  @Test
  void passesBytesThroughUnchanged() {
    byte[] bytes = {0, -1, 2};
    assertThat(Payloads.encode(bytes).getData().toByteArray()).isEqualTo(bytes);
    assertThat(Payloads.decode(Payloads.encode(bytes), byte[].class)).isEqualTo(bytes);
  }

  @Test
  void ignoresUnknownProperties() {
    assertThat(Payloads.decode(createPayload("{\"port\":\"a\",\"added\":1}"), Scan.class))
        .isEqualTo(new Scan("a", null));
  }

  @ParameterizedTest
  @ValueSource(strings = {"{", "{} {}", "[]", "{\"time\":\"soon\"}", " "})
  void throwsOneExceptionTypeForMalformedPayloads(String text) {
    assertThatThrownBy(() -> Payloads.decode(createPayload(text), Scan.class))
        .isInstanceOf(PayloadDecodeException.class);
  }
}
