package dev.mailrun.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mailrun.cli.client.ApiClient;
import dev.mailrun.cli.client.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Calls one node as an outside system does. The run helpers retry after 429 and 503. */
public final class TestHttp {
  private static final HttpClient PLAIN_CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** One answer. */
  public record Reply(HttpResponse<byte[]> response) {
    public int status() {
      return response.statusCode();
    }

    public String text() {
      return new String(response.body(), UTF_8);
    }

    public JsonNode json() {
      try {
        return ApiClient.parseJson(response.body());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    /** Returns the status with the problem code or the outcome, as in "409 run_closed". */
    public String summary() {
      return (status() + " " + json().path(status() < 300 ? "outcome" : "code").asText()).strip();
    }

    boolean isRetryable() {
      return status() == 429 || status() == 503;
    }
  }

  private final HttpClient client;
  private final String url;
  private final String token;

  public TestHttp(String url) {
    this(PLAIN_CLIENT, url);
  }

  public TestHttp(HttpClient client, String url) {
    this(client, url, "");
  }

  /** Presents {@code token} with every request, unless it is empty. */
  public TestHttp(HttpClient client, String url, String token) {
    this.token = token;
    this.client = client;
    this.url = url;
  }

  /** Sends one request; {@code headers} alternates names and values. */
  public Reply request(String method, String target, byte[] body, String... headers)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url + target))
            .timeout(TestCluster.TIMEOUT)
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
    if (!token.isEmpty()) {
      request.header("Authorization", "Bearer " + token);
    }
    if (headers.length > 0) {
      request.headers(headers);
    }
    return new Reply(client.send(request.build(), HttpResponse.BodyHandlers.ofByteArray()));
  }

  public Reply requestWithRetry(String method, String target, String body, String... headers)
      throws IOException, InterruptedException {
    var replies = new ArrayList<Reply>();
    Polling.waitUntil(
        TestCluster.TIMEOUT,
        Duration.ofMillis(100),
        () -> {
          replies.add(request(method, target, body.getBytes(UTF_8), headers));
          return !replies.getLast().isRetryable();
        });
    return replies.getLast();
  }

  public Reply get(String target) throws IOException, InterruptedException {
    return requestWithRetry("GET", target, "");
  }

  public Reply post(String target, String body) throws IOException, InterruptedException {
    return requestWithRetry("POST", target, body);
  }

  public Reply startRun(String runId, String workflow, String input)
      throws IOException, InterruptedException {
    String body = "{\"workflow\": \"" + workflow + "\", \"input\": " + input + "}";
    return requestWithRetry("PUT", getRunPath(runId), body);
  }

  /** Starts a wait-sequence run; each wait is a JSON object written with single quotes. */
  public void startWaits(String runId, String... waits) throws IOException, InterruptedException {
    String input = "{'waits': [" + String.join(",", waits) + "]}";
    assertThat(startRun(runId, "wait-sequence", input.replace('\'', '"')).status()).isIn(200, 201);
  }

  public Reply send(String runId, String name, String referenceId, String payload)
      throws IOException, InterruptedException {
    String target = getRunPath(runId) + "/events/" + encode(name);
    return requestWithRetry("POST", target, payload, "Idempotency-Key", referenceId);
  }

  public JsonNode describeRun(String runId) throws IOException, InterruptedException {
    return get(getRunPath(runId)).json();
  }

  public JsonNode waitForOpenWait(String runId) throws IOException, InterruptedException {
    TestCluster.waitUntil(runId + " waits", () -> describeRun(runId).hasNonNull("openWait"));
    return describeRun(runId).path("openWait");
  }

  public JsonNode waitForClose(String runId) throws IOException, InterruptedException {
    String target = getRunPath(runId) + "?waitMs=10000";
    TestCluster.waitUntil(runId + " closes", () -> get(target).json().hasNonNull("closedAt"));
    return describeRun(runId);
  }

  /** Waits for a wait-sequence run, and returns each wait's reference ID or "timeout". */
  public List<String> waitForOutcomes(String runId) throws IOException, InterruptedException {
    JsonNode run = waitForClose(runId);
    assertThat(run.path("status").asText()).as(run.toString()).isEqualTo("completed");
    return run.at("/result/outcomes")
        .valueStream()
        .map(outcome -> outcome.path("referenceId").asText(outcome.path("type").asText()))
        .toList();
  }

  /** Returns the items of all pages of a list. */
  public List<JsonNode> readAllPages(String target, String field)
      throws IOException, InterruptedException {
    var items = new ArrayList<JsonNode>();
    String token = "";
    while (token != null) {
      Reply page = get(target + (target.contains("?") ? "&" : "?") + "pageToken=" + token);
      assertThat(page.status()).as(page.text()).isEqualTo(200);
      page.json().path(field).forEach(items::add);
      token = page.json().path("nextPageToken").textValue();
    }
    return items;
  }

  /** Returns one field of each event of a run. */
  public List<String> listEventField(String runId, String field)
      throws IOException, InterruptedException {
    return readAllPages(getRunPath(runId) + "/events", "events").stream()
        .map(event -> event.path(field).asText())
        .toList();
  }

  public static String getRunPath(String runId) {
    return "/v1/runs/" + encode(runId);
  }

  public static String encode(String segment) {
    return URLEncoder.encode(segment, UTF_8).replace("+", "%20");
  }
}
