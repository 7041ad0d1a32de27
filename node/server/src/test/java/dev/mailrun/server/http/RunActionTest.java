package dev.mailrun.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RunActionTest {
  private static long createResetToken(String idempotencyKey, String body) {
    RunAction reset =
        RunAction.ALL.stream()
            .filter(action -> action.path().equals("reset"))
            .findAny()
            .orElseThrow();
    JsonBody fields = JsonBody.parse(body.getBytes(UTF_8), reset.fields());
    return reset
        .createCommand("order-17", fields, reset.createRequestToken(idempotencyKey))
        .getReset()
        .getRequestToken();
  }

  @Test
  void resetsShareATokenOnlyWithEqualIdempotencyKeyAndOptions() {
    assertThat(createResetToken("a", "{}")).isEqualTo(createResetToken("a", "{\"dryRun\": false}"));
    assertThat(
            List.of(
                createResetToken("a", "{}"),
                createResetToken("b", "{}"),
                createResetToken("a", "{\"dryRun\": true}"),
                createResetToken("a", "{\"force\": true}"),
                createResetToken("a", "{\"position\": 0}")))
        .doesNotHaveDuplicates();
  }
}
