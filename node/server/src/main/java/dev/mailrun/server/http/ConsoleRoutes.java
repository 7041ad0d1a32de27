package dev.mailrun.server.http;

import static io.netty.handler.codec.http.HttpMethod.GET;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The files of the web console. It gets all data from the API, with the token of its user. */
final class ConsoleRoutes {
  private static final List<String> SCRIPT_NAMES =
      List.of(
          "actions",
          "api",
          "bulk",
          "bulk-operation",
          "bulk-summary",
          "chart",
          "cluster",
          "dead-letter-detail",
          "dead-letters",
          "dialog",
          "dom",
          "erase",
          "format",
          "health",
          "key",
          "loading",
          "main",
          "metrics",
          "paged-table",
          "payload",
          "position",
          "reset",
          "run",
          "run-filter",
          "runs",
          "timeline",
          "workflows");

  private final Map<String, Route> routesByFileName = new HashMap<>();

  ConsoleRoutes() {
    addFile("console.css", "text/css; charset=utf-8");
    addFile("icon.svg", "image/svg+xml");
    SCRIPT_NAMES.forEach(name -> addFile(name + ".js", "text/javascript; charset=utf-8"));
  }

  List<Route> getRoutes() {
    return List.of(
        StaticResources.createRoute("/", "console/index.html", "text/html; charset=utf-8"),
        Route.of(GET, "/console/{file}", null, this::serveFile));
  }

  private void addFile(String name, String contentType) {
    routesByFileName.put(
        name, StaticResources.createRoute("/console/" + name, "console/" + name, contentType));
  }

  private void serveFile(Exchange exchange) {
    Route route = routesByFileName.get(exchange.getPathParameter("{file}"));
    if (route == null) {
      throw new Problem(HttpResponseStatus.NOT_FOUND, "not_found", "The console has no such file");
    }
    route.handler().accept(exchange);
  }
}
