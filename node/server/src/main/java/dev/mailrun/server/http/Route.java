package dev.mailrun.server.http;

import dev.mailrun.engine.command.Permission;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One entry of the route table.
 *
 * @param segments the path pattern, in which a segment in braces matches any text
 * @param permission the permission that the caller's token must have, or null for a public route
 * @param supportsPrefix whether a token with a prefix may call it, which requires that the handler
 *     uses only {@link RunAccess}
 * @param admission throws a {@link Problem} to refuse an exchange before its body is read
 * @param handler answers the exchange now or later, or throws a {@link Problem}
 */
public record Route(
    HttpMethod method,
    List<String> segments,
    @Nullable Permission permission,
    boolean supportsPrefix,
    int maxBodyBytes,
    List<String> queryParameters,
    Consumer<Exchange> admission,
    Consumer<Exchange> handler) {
  private static final int DEFAULT_MAX_BODY_BYTES = 64 << 10;

  public static Route of(
      HttpMethod method,
      String pattern,
      @Nullable Permission permission,
      Consumer<Exchange> handler) {
    List<String> segments = List.of(pattern.substring(1).split("/", -1));
    return new Route(
        method, segments, permission, false, DEFAULT_MAX_BODY_BYTES, List.of(), _ -> {}, handler);
  }

  public Route withMaxBodyBytes(int byteCount) {
    return new Route(
        method,
        segments,
        permission,
        supportsPrefix,
        byteCount,
        queryParameters,
        admission,
        handler);
  }

  public Route withQueryParameters(String... names) {
    List<String> allNames = Stream.concat(queryParameters.stream(), Stream.of(names)).toList();
    return new Route(
        method, segments, permission, supportsPrefix, maxBodyBytes, allNames, admission, handler);
  }

  Route withPrefixSupport() {
    return new Route(
        method, segments, permission, true, maxBodyBytes, queryParameters, admission, handler);
  }

  /** Refuses a field in the body, which the handler would not read. */
  Route withoutBody() {
    Consumer<Exchange> checkedHandler =
        exchange -> {
          exchange.checkEmptyBody();
          handler.accept(exchange);
        };
    return new Route(
        method,
        segments,
        permission,
        supportsPrefix,
        maxBodyBytes,
        queryParameters,
        admission,
        checkedHandler);
  }

  Route withAdmission(Consumer<Exchange> check) {
    return new Route(
        method,
        segments,
        permission,
        supportsPrefix,
        maxBodyBytes,
        queryParameters,
        check,
        handler);
  }

  /** Returns this route for {@code connectionLoop}, with its handler on {@code handlerLoop}. */
  Route withHandlerOn(Executor handlerLoop, Executor connectionLoop) {
    return new Route(
        method,
        segments,
        permission,
        supportsPrefix,
        maxBodyBytes,
        queryParameters,
        admission,
        exchange -> exchange.dispatchOn(handlerLoop, connectionLoop, handler));
  }

  /** Adds the query parameters of a list. */
  public Route withPaging() {
    return withQueryParameters("pageSize", "pageToken");
  }

  /**
   * Refuses a parameter that the handler would not read. A public route ignores its query, to which
   * browsers, probes and webhook providers add parameters of their own.
   */
  void checkQueryParameters(Set<String> names) {
    for (String name : names) {
      if (permission != null && !name.equals("token") && !queryParameters.contains(name)) {
        throw Problem.invalidArgument(
            "Unknown query parameter \""
                + name
                + "\"; this route has "
                + (queryParameters.isEmpty() ? "none" : queryParameters));
      }
    }
  }

  public String getPattern() {
    return "/" + String.join("/", segments);
  }

  boolean matchesPath(List<String> path) {
    if (path.size() != segments.size()) {
      return false;
    }
    for (int index = 0; index < path.size(); index++) {
      String segment = segments.get(index);
      if (!segment.startsWith("{") && !segment.equals(path.get(index))) {
        return false;
      }
    }
    return true;
  }
}
