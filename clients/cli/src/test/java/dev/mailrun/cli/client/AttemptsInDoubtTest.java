package dev.mailrun.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mailrun.cli.common.ExitCode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A command that repeats a change reports a refusal only if no earlier attempt is in doubt. */
final class AttemptsInDoubtTest extends ScriptedServerTestBase {
  private static final String REFUSAL = formatProblem(409, "failed_precondition");

  private final List<String> idempotencyKeys = new CopyOnWriteArrayList<>();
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
        "/v1/run-batches",
        exchange -> {
          idempotencyKeys.add(exchange.getRequestHeaders().getFirst("Idempotency-Key"));
          boolean isFirst = attemptCount.getAndIncrement() == 0;
          String problem = isFirst ? formatProblem(503, firstCode) : REFUSAL;
          if (isFirst && failsWholeBatch) {
            sendJson(exchange, 503, problem);
          } else {
            sendJson(exchange, 200, "{\"results\": [%s]}".formatted(problem));
          }
        });

    JsonNode summary = resetRuns("{\"runs\": [{\"runId\": \"r\"}]}");

    assertThat(BulkSummary.selectExitCode(summary))
        .isEqualTo(isUnknown ? ExitCode.OUTCOME_UNKNOWN : ExitCode.FAILED);
    assertThat(summary.path("unknownCount").asInt()).isEqualTo(isUnknown ? 1 : 0);
    assertThat(summary.path("refusedCount").asInt()).isEqualTo(isUnknown ? 0 : 1);
    assertThat(idempotencyKeys)
        .hasSize(2)
        .doesNotContainNull()
        .containsOnly(idempotencyKeys.getFirst());
  }

  @ParameterizedTest
  @CsvSource({"reset, outcome_unknown", "unchanged, failed_precondition"})
  void bulkOperationThatStopsAfterAChangeIsUnknown(String outcome, String expectedCode) {
    server.createContext(
        "/v1/run-batches",
        exchange ->
            sendJson(exchange, 200, "{\"results\": [{\"outcome\": \"%s\"}]}".formatted(outcome)));

    assertThatThrownBy(
            () -> resetRuns("{\"runs\": [{\"runId\": \"r\"}], \"nextPageToken\": \"t\"}"))
        .isInstanceOfSatisfying(
            ApiException.class, e -> assertThat(e.getCode()).isEqualTo(expectedCode));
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

  /** One shard lists {@code firstPage}, and a further page is refused. */
  private JsonNode resetRuns(String firstPage) throws Exception {
    server.createContext(
        "/v1/runs",
        exchange -> {
          if (exchange.getRequestURI().toString().contains("pageToken")) {
            sendJson(exchange, 409, REFUSAL);
          } else {
            sendJson(exchange, 200, listingCount.getAndIncrement() == 0 ? firstPage : "{}");
          }
        });
    var summary = new BulkSummary(false);
    try (var client = new ApiClient(List.of(url), "", null)) {
      ApiRequest reset = ApiRequest.of("POST", "v1", "run-batches", "reset");
      new BulkOperation(client, reset, _ -> ApiClient.createObject(), 1_000, summary)
          .execute(ApiRequest.of("GET", "v1", "runs"), _ -> {});
    }
    return summary.toJson();
  }

  private static String formatProblem(int status, String code) {
    return "{\"status\": %d, \"code\": \"%s\", \"detail\": \"text\"}".formatted(status, code);
  }
}
