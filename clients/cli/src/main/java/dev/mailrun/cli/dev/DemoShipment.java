package dev.mailrun.cli.dev;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mailrun.cli.client.ApiClient;
import dev.mailrun.cli.client.ApiException;
import dev.mailrun.cli.client.ApiRequest;
import dev.mailrun.cli.client.Polling;
import dev.mailrun.cli.common.CommandException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** One shipment of the demo. It remembers what was acknowledged, and checks the run against it. */
final class DemoShipment {
  static final Duration PAYMENT_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

  /** What the customer does. */
  enum Scenario {
    PAID("paid", true),
    RETRIED("paid, every send retried", true),
    UNPAID("unpaid and cancelled", false),
    LATE("paid too late and refused", false);

    final String description;
    final boolean paysInTime;

    Scenario(String description, boolean paysInTime) {
      this.description = description;
      this.paysInTime = paysInTime;
    }
  }

  private final String runId;
  private final Scenario scenario;
  private final List<String> storedReferenceIds = new ArrayList<>();
  private int duplicateCount;
  private int refusalCount;

  DemoShipment(String runId, Scenario scenario) {
    this.runId = runId;
    this.scenario = scenario;
  }

  Scenario getScenario() {
    return scenario;
  }

  int getEventCount() {
    return storedReferenceIds.size();
  }

  int getDuplicateCount() {
    return duplicateCount;
  }

  int getRefusalCount() {
    return refusalCount;
  }

  void start(ApiClient client) throws IOException, InterruptedException {
    ObjectNode body = ApiClient.createObject().put("workflow", "shipment");
    if (!scenario.paysInTime) {
      body.putObject("input").put("paymentTimeoutMs", PAYMENT_TIMEOUT.toMillis());
    }
    call(client, ApiRequest.of("PUT", "v1", "runs", runId).withJson(body));
  }

  /** Sends an event; a retrying sender then repeats it through {@code otherNode}. */
  void sendEvent(String name, ApiClient client, ApiClient otherNode)
      throws IOException, InterruptedException {
    long sequence = call(client, createSend(name)).path("sequence").asLong();
    storedReferenceIds.add(getReferenceId(name));
    checkEqual("the sequence of " + name, sequence, (long) storedReferenceIds.size());
    if (scenario == Scenario.RETRIED) {
      JsonNode retry = call(otherNode, createSend(name));
      checkEqual("the answer to a retry", retry.path("outcome").asText(), "duplicate");
      checkEqual("the sequence of a retry", retry.path("sequence").asLong(), sequence);
      duplicateCount++;
    }
  }

  void sendLatePayment(ApiClient client) throws IOException, InterruptedException {
    String answer;
    try {
      answer = call(client, createSend("payment")).path("outcome").asText();
    } catch (ApiException e) {
      answer = e.getCode();
    }
    checkEqual("the answer to a late payment", answer, "run_closed");
    refusalCount++;
  }

  JsonNode waitForClose(ApiClient client) throws IOException, InterruptedException {
    JsonNode run = call(client, ApiRequest.of("GET", "v1", "runs", runId).withWait(RETRY_TIMEOUT));
    checkEqual("the status", run.path("status").asText(), "completed");
    return run;
  }

  /** Checks that the mailbox holds, and the handler saw, exactly the acknowledged events. */
  void verify(ApiClient client) throws IOException, InterruptedException {
    JsonNode result = waitForClose(client).path("result");
    JsonNode events = call(client, ApiRequest.of("GET", "v1", "runs", runId, "events"));
    JsonNode history = call(client, ApiRequest.of("GET", "v1", "runs", runId, "history"));
    checkEqual(
        "the outcome",
        result.path("outcome").asText(),
        scenario.paysInTime ? "delivered" : "unpaid");
    checkEqual("the mailbox", events.findValuesAsText("referenceId"), storedReferenceIds);
    checkEqual(
        "what the handler saw",
        result.findValues("referenceId").stream()
            .filter(JsonNode::isTextual)
            .map(JsonNode::asText)
            .toList(),
        storedReferenceIds);
    checkEqual(
        "the steps",
        history
            .path("entries")
            .valueStream()
            .filter(entry -> entry.path("type").asText().equals("step"))
            .map(step -> step.path("name").asText())
            .toList(),
        scenario.paysInTime
            ? List.of("book-carrier", "release-freight", "send-invoice")
            : List.of("cancel-order"));
  }

  private ApiRequest createSend(String name) {
    return ApiRequest.of("POST", "v1", "runs", runId, "events", name)
        .withParameter("referenceId", getReferenceId(name))
        .withBody("text/plain", (name + " of " + runId).getBytes(UTF_8));
  }

  private String getReferenceId(String name) {
    return name + "-" + runId;
  }

  private void checkEqual(String subject, Object actual, Object expected) {
    if (!actual.equals(expected)) {
      throw new CommandException(
          "Wrong answer for %s: %s is %s, expected %s".formatted(runId, subject, actual, expected));
    }
  }

  private static JsonNode call(ApiClient client, ApiRequest request)
      throws IOException, InterruptedException {
    return Polling.retryCall(RETRY_TIMEOUT, RETRY_INTERVAL, () -> client.call(request));
  }
}
