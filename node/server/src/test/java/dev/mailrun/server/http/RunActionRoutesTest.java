package dev.mailrun.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunActionRoutesTest {
  private static final String BATCH = "{\"runs\": [{\"runId\": \"a\"}]}";

  @Test
  void attemptsWithOneIdempotencyKeyHaveOneRequestToken() throws Exception {
    try (var harness = new HttpHarness()) {
      harness.request("POST /v1/run-batches/timeouts/release", BATCH, "Idempotency-Key: 1");
      harness.request("POST /v1/runs/a/timeouts/release", "", "Idempotency-Key: 1");
      harness.request("POST /v1/runs/a/timeouts/release", "", "Idempotency-Key: 2");
      harness.request("POST /v1/runs/a/timeouts/hold", "", "Idempotency-Key: 1");
      harness.request("POST /v1/runs/a/timeouts/hold", "");
      harness.request("POST /v1/runs/a/timeouts/hold", "");

      List<Long> tokens =
          harness.commands.stream()
              .map(command -> command.getSetTimeoutHold().getRequestToken())
              .toList();
      assertThat(tokens.get(0)).isEqualTo(tokens.get(1));
      assertThat(tokens.subList(1, 6)).doesNotHaveDuplicates();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "runs/a/timeouts/hold",
        "runs/a/timeouts/release",
        "runs/a/resume",
        "dead-letters/a/1/acknowledge"
      })
  void routeWithoutADryRunRefusesOne(String path) throws Exception {
    try (var harness = new HttpHarness()) {
      assertThat(harness.request("POST /v1/" + path, "{\"dryRun\": true}").status()).isEqualTo(400);
      assertThat(harness.commands).isEmpty();
    }
  }
}
