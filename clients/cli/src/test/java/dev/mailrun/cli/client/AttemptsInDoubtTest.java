package dev.mailrun.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.cli.common.ExitCode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A command that repeats a change reports a refusal only if no earlier attempt is in doubt. */
final class AttemptsInDoubtTest extends ScriptedServerTestBase {
  private static final String REFUSAL = formatProblem(409, "failed_precondition");

  private final AtomicInteger listingCount = new AtomicInteger();
  private final AtomicInteger attemptCount = new AtomicInteger();

  @ParameterizedTest
  @CsvSource({
    "outcome_unknown, true, true",
    "outcome_unknown, false, true",
    "unavailable, true, false",
    "unavailable, false, false"
  })
  void bulkOperationKeepsTheDoubt(String firstCode, boolean failsWholeBatch, boolean isUnknown)
      throws Exception {
    server.createContext(
        "/v1/runs",
        exchange -> {
          boolean hasRun = listingCount.getAndIncrement() == 0;
          sendJson(exchange, 200, "{\"runs\": [%s]}".formatted(hasRun ? "{\"runId\": \"r\"}" : ""));
        });
    server.createContext(
        "/v1/run-batches",
        exchange -> {
          boolean isFirst = attemptCount.getAndIncrement() == 0;
          String problem = isFirst ? formatProblem(503, firstCode) : REFUSAL;
          if (isFirst && failsWholeBatch) {
            sendJson(exchange, 503, problem);
          } else {
            sendJson(exchange, 200, "{\"results\": [%s]}".formatted(problem));
          }
        });
    var summary = new BulkSummary(false);
    try (var client = new ApiClient(List.of(url), "", null)) {
      ApiRequest reset = ApiRequest.of("POST", "v1", "run-batches", "reset");
      new BulkOperation(client, reset, _ -> ApiClient.createObject(), 1_000, summary)
          .execute(List.of(ApiRequest.of("GET", "v1", "runs")), _ -> {});
    }

    assertThat(BulkSummary.selectExitCode(summary.toJson()))
        .isEqualTo(isUnknown ? ExitCode.OUTCOME_UNKNOWN : ExitCode.FAILED);
  }

  @ParameterizedTest
  @CsvSource({"outcome_unknown, outcome_unknown", "unavailable, already_initialized"})
  void retriedChangeKeepsTheDoubt(String firstCode, String expectedCode) {
    Polling.Attempt<Boolean> change =
        () -> {
          throw new ApiException(
              ApiClient.parseJson(
                  attemptCount.getAndIncrement() == 0
                      ? formatProblem(503, firstCode)
                      : formatProblem(409, "already_initialized")));
        };

    assertThatThrownBy(() -> Polling.retryChange(Duration.ofMinutes(1), Duration.ZERO, change))
        .isInstanceOfSatisfying(
            ApiException.class, e -> assertThat(e.getCode()).isEqualTo(expectedCode));
  }

  private static String formatProblem(int status, String code) {
    return "{\"status\": %d, \"code\": \"%s\", \"detail\": \"text\"}".formatted(status, code);
  }
}
