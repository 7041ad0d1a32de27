package dev.mailrun.server.http;

import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.Limits;
import dev.mailrun.server.environment.Grant;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One request and the means to answer it. It is confined to one loop. The getters throw a {@link
 * Problem} for invalid input.
 */
public final class Exchange {
  private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);

  private final Route route;
  private final RequestTarget target;
  private final HttpHeaders headers;
  private final Consumer<Response> responder;
  private byte[] body = {};
  private IntPredicate answerMemory = _ -> false;
  private Runnable cancellation = () -> {};
  private int maxBodyBytes;
  private boolean answered;
  private String token = "";
  private Grant grant = Grant.NONE;

  Exchange(Route route, RequestTarget target, HttpHeaders headers, Consumer<Response> responder) {
    this.route = route;
    this.target = target;
    this.headers = headers;
    this.responder = responder;
    this.maxBodyBytes = route.maxBodyBytes();
  }

  Route getRoute() {
    return route;
  }

  /** Returns the caller's token, or "" for a public route and without credentials. */
  String getToken() {
    return token;
  }

  Grant getGrant() {
    return grant;
  }

  String getTokenName() {
    return grant.name();
  }

  String getPrefix() {
    return grant.prefix();
  }

  void setCaller(String newToken, Grant newGrant) {
    token = newToken;
    grant = newGrant;
  }

  int getMaxBodyBytes() {
    return maxBodyBytes;
  }

  /** Returns the Content-Length, or 0 if the request has none that is an int. */
  int getDeclaredBodyBytes() {
    return headers.getInt(HttpHeaderNames.CONTENT_LENGTH, 0);
  }

  /** Replaces the route's limit for this request. It has an effect only during the admission. */
  void setMaxBodyBytes(int byteCount) {
    maxBodyBytes = byteCount;
  }

  /** Reserves memory for a part of the answer, until the answer is sent. */
  boolean tryReserveBytes(int byteCount) {
    return answerMemory.test(byteCount);
  }

  /** Runs the route's handler. The exchange takes ownership of the bytes of {@code requestBody}. */
  void dispatch(RequestBody requestBody) {
    body = requestBody.toByteArray();
    answerMemory = requestBody::tryReserveForAnswer;
    runGuarded(route.handler(), this);
  }

  /**
   * Runs {@code handler} on {@code handlerLoop}, with a copy of this exchange that cannot be
   * cancelled. Its answer returns to {@code ownLoop}.
   */
  void dispatchOn(Executor handlerLoop, Executor ownLoop, Consumer<Exchange> handler) {
    var copy =
        new Exchange(route, target, headers, response -> ownLoop.execute(() -> respond(response)));
    copy.body = body;
    handlerLoop.execute(() -> copy.runGuarded(handler, copy));
  }

  /** Returns the ID or name in the segment that the route's pattern calls {@code placeholder}. */
  public String getPathParameter(String placeholder) {
    String value = target.segments().get(route.segments().indexOf(placeholder));
    // The dead letters of a key are under the ID of its record, which is longer than the key.
    Utf8.checkName(placeholder.equals("{runId}") ? Keys.removePrefix(value) : value, placeholder);
    return value;
  }

  public long getPathNumber(String placeholder) {
    return parseNumber(getPathParameter(placeholder), placeholder);
  }

  /** Returns a query parameter that may appear once. */
  public @Nullable String getQueryParameter(String name) {
    List<String> values = getQueryValues(name);
    if (values.size() > 1) {
      throw Problem.invalidArgument("The query parameter " + name + " appears twice");
    }
    return values.isEmpty() ? null : values.getFirst();
  }

  /** Returns each value of a query parameter that may be repeated. */
  List<String> getQueryValues(String name) {
    return target.parameters().getOrDefault(name, List.of());
  }

  /** Returns a query parameter that must be a non-negative integer. */
  public long getQueryNumber(String name, long defaultValue) {
    String text = getQueryParameter(name);
    return text == null ? defaultValue : parseNumber(text, name);
  }

  public boolean getQueryFlag(String name) {
    String text = getQueryParameter(name);
    if (text != null && !text.equals("true") && !text.equals("false")) {
      throw Problem.invalidArgument(name + " must be true or false, but is \"" + text + "\"");
    }
    return "true".equals(text);
  }

  /** Returns a header that may appear once, with one char for each byte of its value. */
  public @Nullable String getRawHeader(CharSequence name) {
    Iterator<String> values = headers.valueStringIterator(name);
    String value = values.hasNext() ? values.next() : null;
    if (values.hasNext()) {
      throw Problem.invalidArgument("The header " + name + " appears twice");
    }
    return value;
  }

  /** Returns the values of a header that may be repeated, joined by commas, or null. */
  @Nullable String joinRawHeaders(CharSequence name) {
    return headers.contains(name) ? String.join(",", headers.getAll(name)) : null;
  }

  public byte[] getBody() {
    return body;
  }

  public JsonBody parseJsonBody(String... allowedFields) {
    Payloads.checkEncoding(this);
    return JsonBody.parse(body, List.of(allowedFields));
  }

  /** Accepts no body, or a JSON object without fields. */
  void checkEmptyBody() {
    try {
      parseJsonBody();
    } catch (Problem e) {
      throw Problem.invalidArgument(
          "This route takes no body"
              + (route.queryParameters().isEmpty()
                  ? ""
                  : "; it has the query parameters " + route.queryParameters()));
    }
  }

  boolean isLongPoll() {
    return getWaitMillis(route.method().equals(HttpMethod.GET) ? "waitMs" : ReplyWaits.PARAMETER)
        > 0;
  }

  /** Returns the query parameter {@code name} as the wait of a long poll, or 0 if it is absent. */
  int getWaitMillis(String name) {
    return (int) Math.min(getQueryNumber(name, 0), Limits.MAX_WAIT_MILLIS);
  }

  /** Sets the action that ends the work for this request, and answers it, if its client leaves. */
  void setCancellation(Runnable action) {
    cancellation = action;
  }

  void cancel() {
    cancellation.run();
  }

  /** Sends the answer. Later calls have no effect. */
  public void respond(Response response) {
    if (!answered) {
      answered = true;
      responder.accept(response);
    }
  }

  /**
   * Wraps the callback of an asynchronous operation, so that an exception answers this request
   * instead of reaching the loop.
   */
  public <T> Consumer<T> guard(Consumer<T> callback) {
    return value -> runGuarded(callback, value);
  }

  private <T> void runGuarded(Consumer<T> action, T argument) {
    try {
      action.accept(argument);
    } catch (Problem problem) {
      respond(problem.toResponse());
    } catch (RuntimeException e) {
      // The pattern is logged instead of the URL, which can contain a token.
      LOG.error("{} {} failed", route.method(), route.getPattern(), e);
      String detail = "The node failed to answer, and the request may have taken effect";
      respond(
          new Problem(HttpResponseStatus.INTERNAL_SERVER_ERROR, "internal_error", detail)
              .toResponse());
    }
  }

  private static long parseNumber(String text, String name) {
    try {
      long value = Long.parseLong(text);
      if (value >= 0) {
        return value;
      }
    } catch (NumberFormatException e) {
      // Reported below, like a negative value.
    }
    throw Problem.invalidArgument(
        name + " must be a non-negative integer, but is \"" + text + "\"");
  }
}
