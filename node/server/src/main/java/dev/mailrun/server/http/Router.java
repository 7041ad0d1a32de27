package dev.mailrun.server.http;

import dev.mailrun.server.environment.Authorizer;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Selects the route of a request and checks access to it, before any of the body is buffered. */
final class Router {
  private final List<Route> routes;
  private final AccessControl accessControl;

  /** Routes are tried in order, so the busiest one belongs first. */
  Router(List<Route> routes, AccessControl accessControl) {
    this.routes = List.copyOf(routes);
    this.accessControl = accessControl;
  }

  /** Returns the exchange for {@code request}, or throws the {@link Problem} that refuses it. */
  Exchange openExchange(HttpRequest request, Consumer<Response> responder) {
    RequestTarget target = RequestTarget.parse(request.uri());
    Route route = findRoute(request.method(), target.segments());
    var exchange = new Exchange(route, target, request.headers(), responder);
    accessControl.checkAccess(exchange);
    route.checkQueryParameters(target.parameters().keySet());
    route.admission().accept(exchange);
    return exchange;
  }

  Authorizer getAuthorizer() {
    return accessControl.getAuthorizer();
  }

  private Route findRoute(HttpMethod requestMethod, List<String> path) {
    HttpMethod method = requestMethod.equals(HttpMethod.HEAD) ? HttpMethod.GET : requestMethod;
    for (Route route : routes) {
      if (route.method().equals(method) && route.matchesPath(path)) {
        return route;
      }
    }
    String allowedMethods =
        routes.stream()
            .filter(route -> route.matchesPath(path))
            .map(route -> route.method().name())
            .collect(Collectors.joining(", "));
    if (allowedMethods.isEmpty()) {
      throw new Problem(
          HttpResponseStatus.NOT_FOUND,
          "route_not_found",
          "No route has this path. Write a / within an ID or name as %2F.");
    }
    throw new Problem(
            HttpResponseStatus.METHOD_NOT_ALLOWED,
            "method_not_allowed",
            "This path supports " + allowedMethods)
        .withHeader(HttpHeaderNames.ALLOW, allowedMethods);
  }
}
