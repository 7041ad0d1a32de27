package dev.mailrun.cli.client;

import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamWriteConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mailrun.protocol.Limits;
import dev.mailrun.sdk.internal.codec.JsonFactories;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * Calls the HTTP API of the first node that answers. A change that may have reached a node is never
 * repeated, so that a lost answer is reported as unknown and not as a later refusal.
 */
public final class ApiClient implements AutoCloseable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(40);

  /** What a node's other ports send first. The HTTP client quotes it as an invalid status line. */
  private static final String CLIENT_PORT_PREAMBLE = "MRUN\0";

  /** Above the node's limit for a payload, which a response nests a few levels deeper. */
  private static final int MAX_JSON_DEPTH = 1_100;

  /** Keeps every digit of users' numbers. */
  private static final ObjectMapper JSON =
      JsonMapper.builder(
              JsonFactories.createBuilder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxNumberLength(Limits.MAX_PAYLOAD_BYTES)
                          .maxNameLength(Limits.MAX_PAYLOAD_BYTES)
                          .maxNestingDepth(MAX_JSON_DEPTH)
                          .build())
                  .streamWriteConstraints(
                      StreamWriteConstraints.builder().maxNestingDepth(MAX_JSON_DEPTH).build())
                  .build())
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  private final HttpClient http;
  private final List<String> urls;
  private final String token;
  private final Duration responseTimeout;
  private @Nullable List<String> orderedUrls;
  private volatile boolean hasSentChange;

  /** {@code token} may be empty. Without {@code caFile}, HTTPS trusts the system's CAs. */
  public ApiClient(List<String> urls, String token, @Nullable Path caFile) throws IOException {
    this(
        createHttpClient(caFile),
        urls.stream().map(ApiClient::checkUrl).toList(),
        token,
        RESPONSE_TIMEOUT);
  }

  ApiClient(HttpClient http, List<String> urls, String token, Duration responseTimeout) {
    this.http = http;
    this.urls = urls;
    this.token = token;
    this.responseTimeout = responseTimeout;
  }

  /** Returns a client for the URL at {@code index} alone. */
  public ApiClient selectNode(int index) {
    return new ApiClient(http, List.of(urls.get(index)), token, responseTimeout);
  }

  /** Returns a client for the node at {@code host:port}, with the scheme of the first URL. */
  ApiClient selectAddress(String address) {
    String scheme = URI.create(urls.getFirst()).getScheme();
    return new ApiClient(http, List.of(checkUrl(scheme + "://" + address)), token, responseTimeout);
  }

  ApiClient withTimeout(Duration newResponseTimeout) {
    return new ApiClient(http, urls, token, newResponseTimeout);
  }

  /** Returns the JSON body of a successful answer, or throws an {@link ApiException}. */
  public JsonNode call(ApiRequest request) throws IOException, InterruptedException {
    return parseJson(callForBytes(request));
  }

  public byte[] callForBytes(ApiRequest request) throws InterruptedException {
    var failures = new ArrayList<String>();
    var messages = new ArrayList<String>();
    boolean isRead = request.method().equals("GET");
    if (!isRead) {
      hasSentChange = true;
    }
    for (String url : orderUrls()) {
      try {
        return checkResponse(sendRequest(url, request, responseTimeout.plus(request.serverWait())));
      } catch (ConnectException | HttpConnectTimeoutException e) {
        failures.add(url);
      } catch (SSLHandshakeException e) {
        failures.add(url + " (TLS: " + e.getMessage() + "; check --ca-file and the host name)");
      } catch (IOException e) {
        if (String.valueOf(e.getMessage()).contains(CLIENT_PORT_PREAMBLE)) {
          failures.add(
              url
                  + " (it is a port for the SDK or for peers; use the node's HTTP port, 7420 by default)");
          continue;
        }
        forgetOrder();
        String hint = url.startsWith("http:") ? " If the node uses TLS, use https." : "";
        String message = "No answer from " + url + ": " + e.getMessage() + "." + hint;
        if (!isRead) {
          throw new ApiException(ApiException.OUTCOME_UNKNOWN, message);
        }
        messages.add(message);
      }
    }
    if (!failures.isEmpty()) {
      messages.add("Cannot connect to " + String.join(", ", failures));
    }
    throw new ApiException(ApiException.UNREACHABLE, String.join(" ", messages));
  }

  /** Returns whether a request other than a read was attempted. */
  boolean hasSentChange() {
    return hasSentChange;
  }

  /**
   * Returns the URLs, starting with the first node that answered a health check. The kernel accepts
   * connections for a process that hangs, so a connection alone shows nothing.
   */
  private synchronized List<String> orderUrls() throws InterruptedException {
    if (orderedUrls == null) {
      var rotated = new ArrayList<>(urls);
      for (int count = 1; count < urls.size() && !isResponsive(rotated.getFirst()); count++) {
        Collections.rotate(rotated, -1);
      }
      orderedUrls = rotated;
    }
    return orderedUrls;
  }

  /** A command that goes on, such as a follower of the feed, must not stay on a node that hangs. */
  private synchronized void forgetOrder() {
    orderedUrls = null;
  }

  private boolean isResponsive(String url) throws InterruptedException {
    try {
      sendRequest(url, ApiRequest.of("GET", "health", "live"), PROBE_TIMEOUT);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** Also closes the clients from {@link #selectNode}. An open client delays the JVM's exit. */
  @Override
  public void close() {
    http.shutdownNow();
  }

  public static ObjectNode createObject() {
    return JSON.createObjectNode();
  }

  public static JsonNode parseJson(byte[] document) throws IOException {
    return JSON.readTree(document);
  }

  static JsonNode parseJson(String document) throws IOException {
    return JSON.readTree(document);
  }

  public static String formatJson(JsonNode json) {
    try {
      return JSON.writeValueAsString(json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** {@link HttpRequest#timeout} is not used, because it ends when the response's head arrives. */
  private HttpResponse<byte[]> sendRequest(String url, ApiRequest request, Duration timeout)
      throws IOException, InterruptedException {
    Future<HttpResponse<byte[]>> response =
        http.sendAsync(createRequest(url, request), HttpResponse.BodyHandlers.ofByteArray());
    try {
      return response.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException e) {
      throw new HttpTimeoutException("timed out after " + timeout.toSeconds() + " s");
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } finally {
      response.cancel(true);
    }
  }

  private HttpRequest createRequest(String url, ApiRequest request) {
    HttpRequest.Builder builder =
        HttpRequest.newBuilder(URI.create(url + request.target()))
            .method(request.method(), request.body())
            .header("Content-Type", request.contentType());
    if (request.idempotencyKey() != null) {
      builder.header("Idempotency-Key", request.idempotencyKey());
    }
    if (!token.isEmpty()) {
      builder.header("Authorization", "Bearer " + token);
    }
    return builder.build();
  }

  private byte[] checkResponse(HttpResponse<byte[]> response) throws IOException {
    if (response.statusCode() / 100 == 2) {
      return response.body();
    }
    if (response.statusCode() == 401 && token.isEmpty()) {
      throw new ApiException(
          createObject()
              .put("status", 401)
              .put("code", "unauthenticated")
              .put(
                  "detail",
                  "The cluster needs an access token; set --token-file, MAILRUN_TOKEN_FILE or MAILRUN_TOKEN"));
    }
    if (response.headers().allValues("Content-Type").contains("application/problem+json")) {
      throw new ApiException(parseJson(response.body()));
    }
    throw new ApiException(
        response.statusCode() >= 500 ? ApiException.OUTCOME_UNKNOWN : "unexpected_response",
        "The answer has status " + response.statusCode() + " and is not from a Mailrun node");
  }

  private static String checkUrl(String url) {
    if (!url.matches("https?://[^/?#\\s]+(/[^?#\\s]*)?")) {
      throw new IllegalArgumentException("'" + url + "' is not a URL like http://127.0.0.1:7420");
    }
    return url.endsWith("/") ? url.substring(0, url.length() - 1) : url;
  }

  private static HttpClient createHttpClient(@Nullable Path caFile) throws IOException {
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(CONNECT_TIMEOUT);
    if (caFile != null) {
      builder.sslContext(createTlsContext(caFile));
    }
    return builder.build();
  }

  /** Returns a context that trusts only the certificates in {@code caFile}. */
  public static SSLContext createTlsContext(Path caFile) throws IOException {
    try (InputStream input = Files.newInputStream(caFile)) {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (Certificate authority :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        store.setCertificateEntry("ca-" + store.size(), authority);
      }
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException(caFile + " is not a PEM certificate: " + e.getMessage(), e);
    }
  }
}
