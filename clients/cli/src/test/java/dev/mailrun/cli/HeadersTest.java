package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.mailrun.sdk.IfUnclaimed;
import dev.mailrun.sdk.ReferenceId;
import dev.mailrun.sdk.ResendOptions;
import dev.mailrun.sdk.StartResult;
import dev.mailrun.sdk.TypeToken;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Headers on every path from a sender to a step, against a real node. */
class HeadersTest extends HandlerTestBase {
  private static final String TRACE_PARENT =
      "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";
  private static final Map<String, String> ACME = Map.of("tenant", "acme");

  @Test
  void httpPassesHeadersAndTheTraceContext() throws Exception {
    startWorker(
        "build",
        (context, _) -> {
          List<Map<String, String>> headers = new ArrayList<>(List.of(context.headers()));
          for (int count = 0; count < 5; count++) {
            headers.add(context.waitFor(GO).headers());
          }
          return headers;
        });
    TestHttp http = cluster.getHttp(0);
    String path = "/v1/runs/" + name;
    String[] trace = {"traceparent", TRACE_PARENT, "tracestate", "a=b"};
    http.requestWithRetry(
        "PUT", path, quote("{'workflow':'%s','headers':{'tenant':'acme'}}"), trace);
    assertThat(http.describeRun(name).at("/headers/tenant").asText()).isEqualTo("acme");
    assertThat(client.describe(name).orElseThrow().input()).isEmpty();
    assertThat(client.start(name, name, null)).isEqualTo(StartResult.ALREADY_EXISTS);

    http.requestWithRetry("POST", path + "/events/go?referenceId=r&header=port:nl:rtm", "1");
    assertThat(
            http.requestWithRetry("POST", path + "/events/go?referenceId=r", "1", trace)
                .json()
                .path("conflict")
                .asBoolean(true))
        .isFalse();
    http.requestWithRetry(
        "POST",
        path + "/events/go",
        "2",
        "traceparent",
        TRACE_PARENT,
        "tracestate",
        "a".repeat(2_000));
    String events =
        "{'runId':'%1$s','name':'go','headers':{'a b':''}},{'runId':'%1$s','name':'go','headers':{'traceparent':'own'}},{'runId':'%1$s','name':'go'}";
    assertThat(
            http.requestWithRetry("POST", "/v1/events", quote("{'events':[" + events + "]}"), trace)
                .json()
                .findValuesAsText("status"))
        .containsExactly("400", "202", "202");
    cluster.runCommand("send", name, "go", "5", "--header=tenant:m\u00fcller");

    assertThat(
            client.awaitResult(
                name, new TypeToken<List<Map<String, String>>>() {}, TestCluster.TIMEOUT))
        .containsExactly(
            Map.of("tenant", "acme", "traceparent", TRACE_PARENT, "tracestate", "a=b"),
            Map.of("port", "nl:rtm"),
            Map.of("traceparent", TRACE_PARENT),
            Map.of("traceparent", "own"),
            Map.of("traceparent", TRACE_PARENT, "tracestate", "a=b"),
            Map.of("tenant", "m\u00fcller"));
    assertThat(
            http.get(path + "/history?payloads=true")
                .json()
                .at("/entries/0/events/0/headers/port")
                .asText())
        .isEqualTo("nl:rtm");
  }

  @Test
  void invalidHeadersAreRefused() throws Exception {
    String tooMany =
        IntStream.range(0, 17).mapToObj("%d:v"::formatted).collect(Collectors.joining("&header="));
    for (String header :
        List.of("a", ":b", "a:1&header=a:2", "a:%0a", "a:" + "v".repeat(1_024), tooMany)) {
      assertThat(
              cluster.getHttp(0).post("/v1/runs/absent/events/go?header=" + header, "1").status())
          .as(header)
          .isEqualTo(400);
    }
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.withHeaders(Map.of("a", "\ud800")));
  }

  @Test
  void headersPassThroughKeysSendsChildrenAndContinuations() throws Exception {
    startWorker(
        "build",
        (context, _) -> {
          if (context.runId().endsWith("-child")) {
            context.step("report", step -> effects.add("child " + step.headers()));
            context.send(name, GO, 2);
            return null;
          }
          if (context.step("check", Boolean.class, _ -> effects.contains("continuing"))) {
            return context.headers();
          }
          context.claimKey(name);
          // Later tasks skip the scope, and with it the event.
          context.scope("read", Integer.class, () -> context.waitFor(GO).payload());
          context.sleep(Duration.ofMillis(1));
          context.startChild(name + "-child", name, null, Void.class);
          Map<String, String> returned = context.waitFor(GO).headers();
          context.step("report", _ -> effects.addAll(List.of("parent " + returned, "continuing")));
          return context.continueAsNew(null);
        });
    client.withHeaders(ACME).sendToKey(name, GO, 1, ReferenceId.of("r"), IfUnclaimed.BUFFER);
    client.withHeaders(Map.of("origin", "start")).start(name, name, null);

    assertThat(
            client.awaitResult(name, new TypeToken<Map<String, String>>() {}, TestCluster.TIMEOUT))
        .isEqualTo(Map.of("origin", "start"));
    assertThat(effects).containsExactly("child " + ACME, "parent " + ACME, "continuing");
  }

  @Test
  void aResentDeadLetterKeepsItsHeaders() {
    client.withHeaders(ACME).sendWithStart(name, GO, 1, ReferenceId.of("r"), "unhosted", null);
    client.terminate(name, "test");
    client.start(name + "-target", "unhosted", null);
    client.resendDeadLetter(name, 1, ResendOptions.to(name + "-target"));
    assertThat(client.getEvent(name + "-target", 1).headers()).isEqualTo(ACME);
  }

  private String quote(String json) {
    return json.formatted(name).replace('\'', '"');
  }
}
