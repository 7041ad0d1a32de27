package dev.mailrun.verification.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.mailrun.verification.trace.Answer;
import dev.mailrun.verification.trace.Conventions;
import dev.mailrun.verification.trace.Event;
import dev.mailrun.verification.trace.KeySend;
import dev.mailrun.verification.trace.RunView;
import dev.mailrun.verification.trace.Send;
import dev.mailrun.verification.trace.Status;
import dev.mailrun.verification.trace.TraceRecord;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/**
 * Performs requests through the HTTP port of one node, whatever the state of that node.
 *
 * @param timeout bounds a whole exchange, including the response body
 */
record HttpEndpoint(
    HttpClient client, int nodeIndex, String baseUrl, String token, Duration timeout)
    implements Endpoint {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** Longer than most injected pauses, so that a node's first answers after one are recorded. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(6);

  static List<HttpEndpoint> createAll(ClusterAccess access) throws IOException {
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    Path caFile = access.caFile();
    if (caFile != null) {
      builder.sslContext(createSslContext(caFile));
    }
    HttpClient client = builder.build();
    String scheme = caFile == null ? "http://" : "https://";
    String token = access.readToken();
    List<String> addresses = access.httpAddresses();
    return IntStream.range(0, addresses.size())
        .mapToObj(
            index ->
                new HttpEndpoint(
                    client, index, scheme + addresses.get(index), token, REQUEST_TIMEOUT))
        .toList();
  }

  @Override
  public Answer sendEvent(TraceRecord.Builder record, byte[] payload) throws InterruptedException {
    Send.Builder send = record.getSendBuilder();
    Event event = send.getEvent();
    HttpRequest.Builder request =
        createRequest(record.getRunId(), "/events/" + encodeSegment(event.getName()))
            .header("Content-Type", "application/octet-stream")
            .POST(BodyPublishers.ofByteArray(payload));
    if (!Conventions.isAnonymous(event.getName())) {
      request.header("Idempotency-Key", event.getReferenceId());
    }
    return execute(
        request,
        (statusCode, body) -> {
          send.getEventBuilder().setSequence(body.required("sequence").asLong());
          if (statusCode == 202) {
            return Answer.ANSWER_ACCEPTED;
          }
          send.setConflict(body.required("conflict").asBoolean());
          send.setRunStatus(parseStatus(body.required("runStatus")));
          return Answer.ANSWER_DUPLICATE;
        });
  }

  @Override
  public Answer sendToKey(TraceRecord.Builder record) throws InterruptedException {
    KeySend.Builder send = record.getKeySendBuilder();
    String path =
        "/v1/keys/%s/events/%s?buffer=%b"
            .formatted(encodeSegment(record.getRunId()), send.getName(), send.getBuffer());
    return execute(
        createRequest(path)
            .header("Content-Type", "application/octet-stream")
            .header("Idempotency-Key", send.getReferenceId())
            .POST(BodyPublishers.ofString(send.getReferenceId())),
        (_, body) -> {
          send.setRunId(body.path("runId").asText())
              .setSequence(body.path("sequence").asLong())
              .setSubscriberCount(body.path("subscriberCount").asInt())
              .setConflict(body.path("conflict").asBoolean());
          return Answer.valueOf(
              "ANSWER_" + body.required("outcome").asText().toUpperCase(Locale.ROOT));
        });
  }

  @Override
  public Answer readRun(TraceRecord.Builder record) throws InterruptedException {
    return execute(
        createRequest(record.getRunId(), ""),
        (_, body) -> {
          RunView.Builder view =
              record
                  .getReadBuilder()
                  .setStatus(parseStatus(body.required("status")))
                  .setEventCount(body.required("eventCount").asLong())
                  .setHistoryLength(body.required("historyLength").asInt())
                  .setHasFailure(body.hasNonNull("failure"))
                  .setHasOpenWait(body.hasNonNull("openWait"))
                  .setOpenDeadlineMillis(body.path("openWait").path("deadline").asLong());
          if (body.hasNonNull("result")) {
            view.setResult(body.get("result").asLong());
          }
          return Answer.ANSWER_ACCEPTED;
        });
  }

  @Override
  public Answer stopRun(String runId, boolean terminate) throws InterruptedException {
    return execute(
        createRequest(runId, terminate ? "/terminate" : "/cancel").POST(BodyPublishers.noBody()),
        (_, _) -> Answer.ANSWER_ACCEPTED);
  }

  /** Omits the token. */
  @Override
  public String toString() {
    return baseUrl;
  }

  private HttpRequest.Builder createRequest(String runId, String suffix) {
    return createRequest("/v1/runs/" + encodeSegment(runId) + suffix);
  }

  private HttpRequest.Builder createRequest(String path) {
    var request = HttpRequest.newBuilder(URI.create(baseUrl + path)).timeout(timeout);
    return token.isEmpty() ? request : request.header("Authorization", "Bearer " + token);
  }

  private Answer execute(
      HttpRequest.Builder request, BiFunction<Integer, JsonNode, Answer> successParser)
      throws InterruptedException {
    // HttpRequest's own timeout ends when the response headers arrive.
    var exchange = client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    HttpResponse<byte[]> response;
    try {
      response = exchange.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException | TimeoutException e) {
      exchange.cancel(true);
      return Answer.ANSWER_UNKNOWN;
    }
    try {
      JsonNode body = MAPPER.readTree(response.body());
      return response.statusCode() < 300
          ? successParser.apply(response.statusCode(), body)
          : parseProblem(response.statusCode() + " " + body.path("code").asText());
    } catch (IOException | IllegalArgumentException e) {
      return Answer.ANSWER_UNEXPECTED;
    }
  }

  private static Answer parseProblem(String statusAndCode) {
    return switch (statusAndCode) {
      case "404 run_not_found" -> Answer.ANSWER_RUN_NOT_FOUND;
      case "404 key_not_found" -> Answer.ANSWER_KEY_NOT_FOUND;
      case "409 run_closed" -> Answer.ANSWER_RUN_CLOSED;
      case "409 event_closed" -> Answer.ANSWER_EVENT_CLOSED;
      case "413 payload_too_large" -> Answer.ANSWER_PAYLOAD_TOO_LARGE;
      case "429 overloaded", "503 unavailable", "503 disk_full" -> Answer.ANSWER_RETRY_LATER;
      case "503 outcome_unknown" -> Answer.ANSWER_UNKNOWN;
      default -> Answer.ANSWER_UNEXPECTED;
    };
  }

  private static Status parseStatus(JsonNode status) {
    return Status.valueOf("STATUS_" + status.asText().toUpperCase(Locale.ROOT));
  }

  private static String encodeSegment(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  private static SSLContext createSslContext(Path caFile) throws IOException {
    try (InputStream input = Files.newInputStream(caFile)) {
      KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      trusted.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(input));
      var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(trusted);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, factory.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("Cannot use the CA file " + caFile, e);
    }
  }
}
