package dev.mailrun.server.http;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.server.environment.Grant;
import dev.mailrun.server.security.NodeSecurity;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AccessControlTest {
  private static final String SEND = "POST /v1/runs/r/events/a";

  /** Each token is a list of its permissions, as in "SEND,READ". A final "/" confines it. */
  private static final NodeSecurity WITH_TOKENS =
      new NodeSecurity(
          null,
          null,
          null,
          token ->
              new Grant(
                  "",
                  Stream.of(Permission.values())
                      .filter(permission -> token.contains(permission.name()))
                      .collect(toSet()),
                  token.endsWith("/") ? "eu/" : ""),
          "",
          Map::of,
          null,
          List.of());

  @Test
  void everyRouteNeedsExactlyThePermissionThatOpenApiDocuments() throws Exception {
    try (var harness = new HttpHarness(HttpSettings.DEFAULTS, WITH_TOKENS)) {
      Map<String, String> documented = readDocumentedPermissions(harness);
      assertThat(documented.keySet())
          .containsExactlyInAnyOrderElementsOf(
              harness.routes.stream()
                  .map(route -> route.method() + " " + route.getPattern())
                  .toList());

      for (Map.Entry<String, String> operation : documented.entrySet()) {
        String requestLine = operation.getKey().replaceAll("\\{\\w+}", "1");
        boolean open = operation.getValue().isEmpty();
        assertThat(harness.request(requestLine, "").status() != 401)
            .as(requestLine)
            .isEqualTo(open);
        for (Permission permission : Permission.values()) {
          int status =
              harness.request(requestLine, "", "Authorization: bearer " + permission).status();
          assertThat(status != 403)
              .as("%s with %s", requestLine, permission)
              .isEqualTo(open || permission.name().equalsIgnoreCase(operation.getValue()));
        }
      }
    }
  }

  @Test
  void noRoutePassesOnANameOutsideThePrefix() throws Exception {
    try (var harness = new HttpHarness(HttpSettings.DEFAULTS, WITH_TOKENS)) {
      List<Query> queries = new CopyOnWriteArrayList<>();
      harness.queryResults =
          query -> {
            queries.add(query);
            return QueryResult.newBuilder().setCode(ResultCode.RESULT_CODE_UNAVAILABLE).build();
          };
      for (Route route :
          harness.routes.stream().filter(route -> route.permission() != null).toList()) {
        String pattern = route.getPattern();
        String requestLine = route.method() + " " + pattern.replaceAll("\\{\\w+}", "1");
        String body =
            pattern.endsWith("/resend")
                ? "{\"runId\": \"eu/1\"}"
                : requestLine.equals("PUT /v1/runs/1") ? "{\"workflow\": \"eu/a\"}" : "";

        int status =
            harness
                .request(requestLine, body, "Authorization: Bearer " + route.permission() + "/")
                .status();

        if (!route.supportsPrefix() || pattern.contains("{")) {
          assertThat(status).as(requestLine).isEqualTo(403);
        }
      }
      assertThat(harness.commands).isEmpty();
      assertThat(queries)
          .isNotEmpty()
          .allMatch(
              query ->
                  query.getSearchRuns().getPrefix().equals("eu/")
                      || query.getSearchDeadLetters().getPrefix().equals("eu/")
                      || (query.hasReadChanges() && !query.getReadChanges().hasRange()));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "?token=SEND, A: b, 202 accepted",
    "?token=SEND-READ, A: b, 403 permission_denied",
    "?token=unknown, A: b, 401 unauthenticated",
    "?a=b, Authorization: Bearer unknown, 401 unauthenticated",
    "?a=b, Authorization: Basic SEND, 401 unauthenticated"
  })
  void onlyASendOnlyTokenMayBeInTheUrl(String query, String header, String expected)
      throws Exception {
    try (var harness = new HttpHarness(HttpSettings.DEFAULTS, WITH_TOKENS)) {
      assertThat(harness.request(SEND + query, "", header).summary()).isEqualTo(expected);
      assertThat(harness.commands).hasSize(expected.startsWith("202") ? 1 : 0);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "localhost:7420, Origin: http://localhost:7420, 202 accepted",
    "127.0.0.1:7420, A: b, 202 accepted",
    "[::1]:7420, A: b, 202 accepted",
    "Proxy.test, Origin: https://Proxy.test, 202 accepted",
    "localhost:7420, Origin: http://localhost:8000, 403 origin_not_allowed",
    "localhost:7420, Origin: https://site.test, 403 origin_not_allowed",
    "localhost:7420, Origin: null, 403 origin_not_allowed",
    "site.test:7420, Origin: http://site.test:7420, 403 host_not_allowed",
    "127.0.0.1.site.test, A: b, 403 host_not_allowed"
  })
  void aNodeWithoutTokensRefusesOtherSites(String host, String header, String expected)
      throws Exception {
    HttpSettings defaults = HttpSettings.DEFAULTS;
    var settings =
        new HttpSettings(
            defaults.maxConnections(),
            defaults.maxBufferedBytes(),
            defaults.idleTimeout(),
            defaults.transferTimeout(),
            defaults.requestTimeout(),
            Set.of("proxy.test"));
    try (var harness = new HttpHarness(settings, NodeSecurity.NONE)) {
      assertThat(harness.request(SEND, "", "Host: " + host, header).summary()).isEqualTo(expected);
      assertThat(harness.commands).hasSize(expected.startsWith("202") ? 1 : 0);
    }
  }

  private static Map<String, String> readDocumentedPermissions(HttpHarness harness)
      throws Exception {
    JsonNode document = new YAMLMapper().readTree(harness.request("GET /openapi.yaml", "").body());
    var permissions = new HashMap<String, String>();
    for (Map.Entry<String, JsonNode> path : document.path("paths").properties()) {
      for (Map.Entry<String, JsonNode> operation : path.getValue().properties()) {
        permissions.put(
            operation.getKey().toUpperCase(Locale.ROOT) + " " + path.getKey(),
            operation.getValue().path("x-right").asText());
      }
    }
    return permissions;
  }
}
