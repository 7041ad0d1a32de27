package dev.mailrun.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URLEncoder;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A request to the HTTP API, for any node.
 *
 * @param target the encoded path and query
 * @param serverWait how long the node was asked to delay its answer
 * @param idempotencyKey the header of that name, or null
 */
public record ApiRequest(
    String method,
    String target,
    String contentType,
    BodyPublisher body,
    Duration serverWait,
    @Nullable String idempotencyKey) {
  private static final String JSON_TYPE = "application/json";

  /** Creates a request for the path that consists of {@code segments}, which may be any text. */
  public static ApiRequest of(String method, Object... segments) {
    var path = new StringBuilder();
    for (Object segment : segments) {
      path.append('/').append(encode(segment.toString()));
    }
    return new ApiRequest(
        method, path.toString(), JSON_TYPE, BodyPublishers.noBody(), Duration.ZERO, null);
  }

  /** Adds a query parameter, unless {@code value} is null. */
  public ApiRequest withParameter(String name, @Nullable Object value) {
    if (value == null) {
      return this;
    }
    String parameter = (target.contains("?") ? "&" : "?") + name + "=" + encode(value.toString());
    return new ApiRequest(
        method, target + parameter, contentType, body, serverWait, idempotencyKey);
  }

  public ApiRequest withBody(String type, byte[] bytes) {
    return new ApiRequest(
        method, target, type, BodyPublishers.ofByteArray(bytes), serverWait, idempotencyKey);
  }

  /** Lets the cluster recognize the repetitions of the returned request, and delayed attempts. */
  ApiRequest withNewIdempotencyKey() {
    return new ApiRequest(
        method, target, contentType, body, serverWait, UUID.randomUUID().toString());
  }

  public ApiRequest withJson(JsonNode json) {
    return withBody(JSON_TYPE, ApiClient.formatJson(json).getBytes(UTF_8));
  }

  /** Asks the node to wait up to {@code wait} for the run to close, or for a reply. */
  public ApiRequest withWait(Duration wait) {
    return withWait("waitMs", wait);
  }

  /** Adds {@code wait} as {@code parameter}, unless it is null. */
  public ApiRequest withWait(String parameter, @Nullable Duration wait) {
    return wait == null
        ? this
        : new ApiRequest(method, target, contentType, body, wait, idempotencyKey)
            .withParameter(parameter, wait.toMillis());
  }

  /** Periods are encoded too, so that no proxy takes the IDs "." and ".." for path steps. */
  private static String encode(String text) {
    String encoded = URLEncoder.encode(text, UTF_8).replace("+", "%20");
    return text.equals(".") || text.equals("..") ? encoded.replace(".", "%2E") : encoded;
  }
}
