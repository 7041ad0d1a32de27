package dev.mailrun.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A request that could be read in two ways is refused, and stores nothing. */
class AmbiguousRequestTest {
  private static final String SEND = "POST /v1/runs/r/events/a";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"id\": \"Müller-1\"}",
        "{\"id\": \"t1\", \"id\": \"t2\"}",
        "{\"id\": \"t1\", \"data\": {\"cents\": 1, \"cents\": 2}}",
        "{\"id\": \"t1\", \"x\":",
        "{\"id\": 12",
        "{\"id\": \"t1\"} {\"id\": \"t2\"}"
      })
  void aPointerNeedsOneUtf8ValueWithDistinctKeys(String latin1Body) throws Exception {
    String request =
        SEND
            + "?referencePointer=/id HTTP/1.1\r\nHost: localhost\r\nContent-Length: "
            + latin1Body.length()
            + "\r\n\r\n"
            + latin1Body;
    try (var harness = new HttpHarness()) {
      assertThat(harness.connect().write(request.getBytes(ISO_8859_1)).readReply().summary())
          .isEqualTo("400 invalid_argument");
      assertThat(harness.commands).isEmpty();
    }
  }

  @Test
  void aPointerReadsUtf8AfterAByteOrderMark() throws Exception {
    try (var harness = new HttpHarness()) {
      harness.request(SEND + "?referencePointer=/id", "\uFEFF{\"id\": \"Müller-1\"}\n");
      assertThat(harness.commands.getFirst().getSend().getReferenceId()).isEqualTo("Müller-1");
    }
  }

  @Test
  void anInputWithARepeatedKeyIsRefused() throws Exception {
    try (var harness = new HttpHarness()) {
      String body = "{\"workflow\": \"w\", \"input\": {\"cents\": 1, \"cents\": 2}}";
      assertThat(harness.request("PUT /v1/runs/r", body).summary())
          .isEqualTo("400 invalid_argument");
      assertThat(harness.commands).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({
    SEND + ", referenceID",
    SEND + ", startworkflow",
    "GET /v1/runs, state",
    "GET /v1/runs/r, wait",
    "GET /v1/runs/r/events, waitMs",
    "POST /v1/runs/r/terminate, dryRun",
    "POST /v1/cluster/init, replicationFactor"
  })
  void anUnknownQueryParameterIsRefusedByName(String requestLine, String name) throws Exception {
    try (var harness = new HttpHarness()) {
      RawClient.Reply reply = harness.request(requestLine + "?" + name + "=5", "");
      assertThat(reply.summary()).isEqualTo("400 invalid_argument");
      assertThat(reply.body()).contains(name);
      assertThat(harness.commands).isEmpty();
    }
  }

  @Test
  void aCompressedBodyIsRefusedBeforeItIsParsed() throws Exception {
    try (var harness = new HttpHarness()) {
      assertThat(
              harness
                  .request(SEND + "?referencePointer=/id", "x", "Content-Encoding: gzip")
                  .summary())
          .isEqualTo("415 unsupported_encoding");
    }
  }
}
