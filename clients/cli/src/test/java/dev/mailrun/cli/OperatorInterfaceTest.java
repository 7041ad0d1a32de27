package dev.mailrun.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.mailrun.cli.TestInstallation.Result;
import dev.mailrun.cli.common.ExitCode;
import dev.mailrun.protocol.HistoryEntry;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The operator's commands, the OpenAPI document and the metrics, against a real node. */
class OperatorInterfaceTest {
  @TempDir static Path directory;
  private static TestCluster cluster;
  private static TestHttp http;

  @BeforeAll
  static void startCluster() throws Exception {
    Path backups = Files.createDirectory(directory.resolve("backups"));
    cluster = TestCluster.start(directory, 1, 1, "--backup-location=" + backups);
    http = cluster.getHttp(0);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void commandsDriveAShipment() throws Exception {
    assertThat(run("start", "cli", "shipment", "{\"paymentTimeoutMs\": 600000}"))
        .isEqualTo("Started cli");
    assertThat(run("start", "cli", "shipment"))
        .startsWith("cli already exists")
        .contains("Conflict");
    http.waitForOpenWait("cli");
    assertThat(run("describe", "cli")).contains("running", "payment until 2");

    assertThat(run("send", "cli", "payment", "{}", "--reference-id=p"))
        .isEqualTo("Accepted as event 1");
    assertThat(run("send", "cli", "payment", "[]", "--reference-id=p"))
        .contains("Duplicate", "differs");
    run("send", "cli", "customs");
    Path file = Files.write(directory.resolve("photo"), new byte[] {0, -1});
    run("send", "cli", "delivered", "--file=" + file, "--content-type=image/png");

    JsonNode run = cluster.runCommand("describe", "cli", "--wait=90s", "--json").json();
    assertThat(run.at("/result/outcome").asText()).isEqualTo("delivered");
    assertThat(run("history", "cli").lines())
        .hasSize(7)
        .anyMatch(line -> line.contains("book-carrier"));
    assertThat(run("events", "cli", "--limit=2"))
        .contains("customs", "--page-token")
        .doesNotContain("delivered");
    assertThat(run("list", "--workflow=shipment", "--status=completed", "--newer-than=1h"))
        .contains("cli");
    assertThat(run("list", "--older-than=1h").lines()).hasSize(1);

    JsonNode export = cluster.runCommand("history", "cli", "--export").json();
    HistoryEntry entry = HistoryEntry.parseFrom(export.at("/entries/4/encoded").binaryValue());
    assertThat(entry.getWait().getEvents(0).getPayload().getData().toByteArray())
        .containsExactly(0, -1);
  }

  @Test
  void commandsLabelFindAndCountRuns() throws Exception {
    String script =
        "{'operations':[{'op':'setLabel','name':'port','value':'nl:rtm'},{'op':'wait','name':'a'}]}";
    run("start", "labelled-1", "script", script.replace('\'', '"'), "--label=customer:acme");
    run("start", "labelled-2", "idle", "--label=customer:acme");
    run("terminate", "labelled-2");
    TestCluster.waitUntil(
        "the script waits", () -> run("describe", "labelled-1").contains("Open wait"));

    assertThat(run("describe", "labelled-1")).contains("customer:acme, port:nl:rtm");
    assertThat(run("list", "--label=customer:acme", "--label=port:nl:rtm", "--waiting-for=a"))
        .contains("labelled-1", "customer:acme, port:nl:rtm")
        .doesNotContain("labelled-2");
    assertThat(run("count", "--label=customer:acme")).isEqualTo("2");
    assertThat(run("count", "--label=customer:acme", "--failure-type=Terminated")).isEqualTo("1");
    assertThat(run("count", "--label=customer:acme", "--closed-newer-than=1h")).isEqualTo("1");
    assertThat(run("count", "--label=customer:acme", "--closed-older-than=1h")).isEqualTo("0");
    assertThat(run("count", "--label=customer:acme", "--retrying-step=a")).isEqualTo("0");
    assertThat(cluster.runCommand("start", "labelled-3", "idle", "--label=acme").exitCode())
        .isEqualTo(ExitCode.USAGE);
  }

  @Test
  void commandsRepairRunsByFilter() throws Exception {
    String filter = "--label=deploy:bad";
    String step = "{'op':'step','name':'book','failUntil':%d}".formatted(Long.MAX_VALUE);
    for (String runId : List.of("bad-1", "bad-2", "bad-3")) {
      String first =
          "{'op':'claimKey','key':'%s'}".formatted(runId)
              + (runId.equals("bad-3") ? ",{'op':'step','name':'charge'}" : "");
      run(
          "start",
          runId,
          "script",
          "{'operations':[%s,%s]}".formatted(first, step).replace('\'', '"'),
          filter);
      run("describe", runId, "--wait=60s");
    }
    JsonNode failed = cluster.runCommand("describe", "bad-1", "--json").json();

    assertThat(run("reset", filter, "--dry-run")).startsWith("Dry run. Runs that would change: 3");
    assertThat(run("reset", "bad-1", "--dry-run")).isEqualTo("Would reset bad-1 to position 1");
    assertThat(run("describe", "bad-1")).doesNotContain("Resets");
    assertThat(cluster.runCommand("reset", filter, "--position=0").output())
        .contains("Reset runs: 0", "Refused: 3", "the claim of key \"bad-1\"; set force");
    Result partial = cluster.runCommand("reset", filter, "--position=1");
    assertThat(partial.exitCode()).isEqualTo(ExitCode.FAILED);
    assertThat(partial.output())
        .contains(
            "Reset runs: 2", "Refused: 1", "the completed step \"charge\"; set force", "bad-3");
    assertThat(run("describe", "bad-1", "--wait=60s")).contains("failed", "1 to position 1");
    assertThat(run("history", "bad-1", "--reset=1")).contains("book").doesNotContain("claim bad-1");
    String stale =
        "{\"instanceId\": %s, \"closedAt\": %s}"
            .formatted(failed.get("instanceId"), failed.get("closedAt"));
    assertThat(http.post("/v1/runs/bad-1/reset", stale).json().toString())
        .contains("reset_refused", "closedAt");
    assertThat(run("reset", "bad-1", "--new-idempotency-keys"))
        .isEqualTo("Reset bad-1 to position 1");
    assertThat(run("reset", "bad-3", "--position=0", "--force"))
        .isEqualTo("Reset bad-3 to position 0");
    assertThat(run("describe", "bad-3", "--wait=60s")).contains("failed", "1 to position 0");
    assertThat(run("history", "bad-3", "--reset=1")).contains("claim bad-3", "charge", "book");

    List<String> shardedIds = new ArrayList<>();
    for (int index = 0; index < 7; index++) {
      shardedIds.addAll(
          http.get("/v1/runs?label=deploy:bad&shard=" + index + "/7")
              .json()
              .findValuesAsText("runId"));
    }
    assertThat(shardedIds).containsExactlyInAnyOrder("bad-1", "bad-2", "bad-3");
    assertThat(http.get("/v1/runs?shard=7/7").status()).isEqualTo(400);

    run("start", "idle-1", "idle", filter);
    run("start", "idle-2", "idle", filter);
    assertThat(run("count", filter, "--workflow=idle", "--lacks-version=a:b:1")).isEqualTo("2");
    assertThat(run("count", filter, "--needs-version-call=a")).isEqualTo("0");
    assertThat(run("timeouts", "hold", filter, "--workflow=idle")).isEqualTo("Held runs: 2");
    assertThat(run("describe", "idle-2")).contains("held for this run");
    assertThat(run("terminate", filter, "--workflow=idle", "--dry-run"))
        .contains("would change: 2");
    assertThat(run("cancel", filter, "--workflow=idle", "--rate=10"))
        .isEqualTo("Cancelling runs: 2");
    assertThat(run("terminate", filter, "--workflow=idle")).isEqualTo("Terminated runs: 2");
    assertThat(run("terminate", filter, "--workflow=idle")).isEqualTo("Terminated runs: 0");
    assertThat(cluster.runCommand("terminate").exitCode()).isEqualTo(ExitCode.USAGE);
    assertThat(cluster.runCommand("terminate", "idle-1", filter).exitCode())
        .isEqualTo(ExitCode.USAGE);
  }

  @Test
  void invalidBatchOfRunsIsRefusedWhole() throws Exception {
    run("start", "spared", "idle");
    String valid = "{'runId':'spared'}";
    for (String runs :
        List.of(
            "[]",
            "null",
            valid,
            "[" + valid + ",1]",
            "[" + valid + ",{}]",
            "[" + valid + ",{'runId':'a','force':true}]",
            Collections.nCopies(1_001, valid).toString())) {
      String body = ("{'runs':" + runs + "}").replace('\'', '"');
      assertThat(http.post("/v1/run-batches/terminate", body).status()).as(runs).isEqualTo(400);
    }
    assertThat(run("terminate", "spared")).isEqualTo("Terminated spared");
  }

  @Test
  void invalidLabelsAndFiltersAreRefused() throws Exception {
    String manyLabels =
        IntStream.range(0, 17).mapToObj("'%d':''"::formatted).collect(joining(",", "{", "}"));
    for (String labels :
        List.of(
            "[]",
            "'a:b'",
            "{'a':1}",
            "{'a':null}",
            "{'a':{}}",
            "{'a:b':'c'}",
            "{'':'c'}",
            "{'a':'1','a':'2'}",
            "{'a':'\\ud800'}",
            "{'a':'" + "v".repeat(513) + "'}",
            manyLabels)) {
      String body = ("{'workflow':'idle','labels':" + labels + "}").replace('\'', '"');
      assertThat(
              http.requestWithRetry("PUT", "/v1/runs/refused", body).json().path("code").asText())
          .as(labels)
          .isEqualTo("invalid_argument");
    }
    for (String query :
        List.of(
            "label=a",
            "label=:b",
            "label=a:b&".repeat(17),
            "waitingFor=",
            "closedAfter=x",
            "waitingFor=a&waitingFor=b")) {
      for (String path : List.of("/v1/runs?", "/v1/run-count?")) {
        assertThat(http.get(path + query).json().path("code").asText())
            .as(path + query)
            .isEqualTo("invalid_argument");
      }
    }
  }

  @Test
  void correctTimeRaisesTheEpochAndLeavesTheClusterServing() throws Exception {
    long epoch =
        cluster.runCommand("cluster", "status", "--json").json().path("timeEpoch").asLong();

    JsonNode status = cluster.runCommand("cluster", "correct-time", "--json").json();

    assertThat(status.path("timeEpoch").asLong()).isEqualTo(epoch + 1);
    assertThat(run("start", "corrected", "wait-sequence", "{\"waits\": []}"))
        .isEqualTo("Started corrected");
  }

  @Test
  void describeAndHistoryShowTheStateOfALoop() throws Exception {
    String scan = "{\"sentAtMicros\": 0, \"delivered\": %s, \"parcels\": []}";
    run("send", "parcel", "scan", scan.formatted(false), "--start-workflow=journey");
    run("send", "parcel", "scan", scan.formatted(true));
    assertThat(run("describe", "parcel", "--wait=90s"))
        .contains("scans after iteration 2: {\"scanCount\":2");
    assertThat(run("history", "parcel").lines())
        .hasSize(7)
        .anyMatch(line -> line.matches("2 +loop +scans after iteration 1 +continued .*"));
    JsonNode history = cluster.runCommand("history", "parcel", "--json", "--payloads").json();
    assertThat(history.at("/entries/2/state/scanCount").asInt()).isEqualTo(1);
    assertThat(run("history", "parcel", "--json")).doesNotContain("scanCount");
  }

  @Test
  void commandsCloseRunsAndHandleDeadLetters() throws Exception {
    run("send", "letters", "a", "1", "--start-workflow=idle");
    run("send", "letters", "a", "2");
    assertThat(run("resume", "letters")).isEqualTo("The run is neither parked nor in a backoff");
    assertThat(run("resume", "--all")).isEqualTo("Resumed runs: 0");
    assertThat(run("terminate", "letters", "--reason=test")).isEqualTo("Terminated letters");
    assertThat(run("dead-letters", "list").lines().filter(line -> line.startsWith("letters")))
        .hasSize(2);
    run("dead-letters", "acknowledge", "letters", "1");
    run("dead-letters", "resend", "letters", "2", "--to=refund", "--start-workflow=idle");
    assertThat(run("dead-letters", "list")).doesNotContain("letters");
    assertThat(run("cancel", "refund")).isEqualTo("Cancelling refund");
    assertThat(run("cluster", "status", "--wait=90s")).contains("node1", "4 of 4 healthy");
  }

  @Test
  void failuresHaveDistinctExitCodes() throws Exception {
    Result refusal = cluster.runCommand("send", "missing", "a", "--json");
    assertThat(refusal.exitCode()).isEqualTo(ExitCode.FAILED);
    assertThat(refusal.json().path("code").asText()).isEqualTo("run_not_found");
    assertThat(refusal.error()).startsWith("mailrun: ").hasLineCount(1);
    assertThat(cluster.runCommand("send", "missing", "a", "{x}").exitCode())
        .isEqualTo(ExitCode.USAGE);
    assertThat(cluster.runCommand("cluster", "init").error()).contains("already_initialized");

    String closedPort = "--url=http://127.0.0.1:" + (cluster.getLayout().basePort() + 9);
    assertThat(TestCluster.runInProcess("send", "missing", "a", closedPort).exitCode())
        .isEqualTo(ExitCode.UNAVAILABLE);
    assertThat(cluster.runCommand("describe", "missing", closedPort).error())
        .contains("run_not_found");
  }

  @Test
  void usersTextCannotControlTheTerminal() throws Exception {
    String runId = "@a\u001b[2J\n\u009b../b";
    assertThat(run("start", runId, "idle", "1234567890.12345678901234567890"))
        .isEqualTo("Started @a\\u001b[2J\\u000a\\u009b../b");
    String json = run("describe", runId, "--json");
    assertThat(json + run("list") + run("describe", runId)).doesNotContain("\u001b", "\u009b");
    assertThat(json).contains("1234567890.12345678901234567890");
    assertThat(cluster.runCommand("describe", runId, "--json").json().path("runId").asText())
        .isEqualTo(runId);
  }

  @Test
  void theLauncherWorksThroughALinkAndKeepsUtf8InTheCLocale() throws Exception {
    Path link =
        Files.createSymbolicLink(
            directory.resolve("a link"), cluster.getInstallation().getLauncher());
    // The shell produces the bytes, which this JVM's own locale might not.
    ProcessBuilder builder =
        cluster
            .getInstallation()
            .createProcess()
            .command("bash", "-c", "\"$0\" start $'\\xe4\\xb8\\x96' idle", link.toString());
    builder
        .environment()
        .putAll(Map.of("LC_ALL", "C", "MAILRUN_URL", cluster.getLayout().getHttpUrl(0)));
    assertThat(TestProcesses.waitForExit(builder.start())).isZero();
    assertThat(http.get(TestHttp.getRunPath("世")).status()).isEqualTo(200);
  }

  @Test
  void theLauncherStartsANodeWithoutTheUsersLocale() throws Exception {
    TestInstallation.Result result =
        cluster
            .getInstallation()
            .run(
                Map.of("LC_ALL", "de_DE.ISO-8859-1"),
                "-J-XshowSettings:properties",
                "server",
                "--help");
    assertThat(result.error())
        .contains("sun.jnu.encoding = UTF-8")
        .doesNotContain("user.language = de");
  }

  @Test
  void everyOperationAnswersAsTheOpenApiDocumentSays() throws Exception {
    TestHttp.Reply document = http.get("/openapi.yaml");
    var contract = new OpenApiContract(document.text());
    contract.check(document, 200);
    contract.check(http.startRun("api", "shipment", "{}"), 201);
    contract.check(http.startRun("api", "shipment", "{}"), 200);
    contract.check(http.send("api", "payment", "r", "not json"), 202);
    contract.check(http.send("api", "payment", "r", "not json"), 200);
    contract.check(http.post("/v1/runs/api/events/unexpected", "{}"), 202);
    contract.check(http.post("/v1/runs/api/events/payment?referenceId=r&replyWaitMs=1", ""), 200);
    contract.check(http.get("/v1/runs/api/events/1/reply"), 200);
    contract.check(http.send("missing", "a", "r", ""), 404);
    String events =
        "{'runId':'api','name':'payment','referenceId':'r'},{'runId':'api','name':'b'},{}";
    contract.check(
        http.post("/v1/events", ("{'events':[" + events + "]}").replace('\'', '"')), 200);
    contract.check(http.post("/v1/webhooks/missing", ""), 404);
    contract.check(http.post("/v1/keys/api/events/scan", "1"), 404);
    contract.check(http.post("/v1/keys/api/events/scan?buffer=true&referenceId=r", "1"), 202);
    contract.check(http.post("/v1/keys/api/events/scan?referenceId=r", "1"), 200);
    contract.check(http.get("/v1/keys/api"), 200);
    http.waitForOpenWait("api");
    for (String path : List.of("", "/events", "/events/1/payload", "/history?export=true")) {
      contract.check(http.get("/v1/runs/api" + path), 200);
    }
    for (String path :
        List.of(
            "/v1/runs/api/timeouts/hold",
            "/v1/runs/api/timeouts/release",
            "/v1/cluster/correct-time",
            "/v1/cluster/confirm-disks",
            "/v1/cluster/timeouts/hold",
            "/v1/cluster/timeouts/release")) {
      contract.check(http.post(path, ""), 200);
    }
    contract.check(http.post("/v1/cluster/settings", "{\"runQuotaBytes\": 2000000000}"), 200);
    contract.check(http.post("/v1/cluster/settings", "{\"historyRetentionMs\": 9000000000}"), 400);
    contract.check(http.post("/v1/cluster/placement", "{\"leaderRegions\": []}"), 200);
    contract.check(http.post("/v1/cluster/placement", "{\"leaderRegions\": [\"a\"]}"), 400);
    contract.check(http.post("/v1/cluster/placement", "{\"leaderRegions\": [1]}"), 400);
    contract.check(http.post("/v1/cluster/placement", "{\"replicationFactor\": 4}"), 400);
    contract.check(http.post("/v1/cluster/placement", "{\"replicationFactor\": 5}"), 409);
    contract.check(http.requestWithRetry("PUT", "/v1/cluster/versions/a", "{}"), 400);
    contract.check(http.requestWithRetry("PUT", "/v1/cluster/versions/a", "{\"version\": 1}"), 409);
    contract.check(http.requestWithRetry("DELETE", "/v1/cluster/versions", ""), 200);
    contract.check(http.post("/v1/runs/api/resume", ""), 202);
    contract.check(http.post("/v1/runs/api/reset", "{\"dryRun\": true}"), 409);
    contract.check(http.requestWithRetry("DELETE", "/v1/runs/api/data", "{\"closedAt\": 1}"), 409);
    contract.check(
        http.post(
            "/v1/run-batches/erase", "{\"runs\": [{\"runId\": \"absent\", \"dryRun\": true}]}"),
        200);
    for (String action :
        List.of("reset", "cancel", "terminate", "resume", "timeouts/hold", "timeouts/release")) {
      contract.check(
          http.post("/v1/run-batches/" + action, "{\"runs\": [{\"runId\": \"absent\"}]}"), 200);
    }
    contract.check(http.post("/v1/runs/api/terminate", "{\"reason\": \"test\"}"), 202);
    contract.check(http.post("/v1/runs/api/cancel", ""), 409);
    for (String path :
        List.of(
            "/v1/runs/api",
            "/v1/runs",
            "/v1/run-count?label=a:b&waitingFor=c",
            "/v1/workflows",
            "/v1/dead-letters",
            "/v1/changes",
            "/v1/cluster",
            "/health/ready",
            "/health/live",
            "/",
            "/console/main.js",
            "/metrics")) {
      contract.check(http.get(path), 200);
    }
    contract.check(
        http.post(
            "/v1/dead-letters/api/2/resend", "{\"runId\": \"api-2\", \"startWorkflow\": \"idle\"}"),
        202);
    contract.check(http.post("/v1/dead-letters/api/2/acknowledge", ""), 200);
    contract.check(http.post("/v1/cluster/init", ""), 409);
    contract.check(http.post("/v1/cluster/nodes/node1/activate", ""), 200);
    contract.check(http.post("/v1/cluster/nodes/node1/drain", ""), 409);
    contract.check(http.post("/v1/cluster/nodes/missing/remove", ""), 404);
    contract.check(http.post("/v1/cluster/partitions/1/recover", ""), 409);
    TestHttp.Reply refusal =
        http.post("/v1/cluster/partitions/1/recover", "{\"acceptDataLoss\": true}");
    contract.check(refusal, 400);
    assertThat(refusal.text()).contains("query parameters [acceptDataLoss, lost]");
    contract.check(http.post("/v1/cluster/timeouts/release", "{\"dryRun\": true}"), 400);
    checkBackupOperations(contract);
    assertThat(contract.getUncheckedOperations()).isEmpty();
  }

  private static void checkBackupOperations(OpenApiContract contract) throws Exception {
    contract.check(http.requestWithRetry("PUT", "/v1/backups/b", ""), 200);
    contract.check(http.post("/v1/backups/b/confirm", ""), 409);
    for (String step : List.of("snapshot", "confirm", "chunks/0")) {
      contract.check(http.post("/v1/backups/b/" + step, ""), 200);
    }
    contract.check(http.requestWithRetry("DELETE", "/v1/backups/b", ""), 200);
    contract.check(http.post("/v1/restores/b/slots/0/abort", ""), 200);
    contract.check(http.post("/v1/restores/b/chunks", "not a chunk"), 400);
    TestCluster.waitUntil(
        "a backup is published",
        () -> http.get("/v1/stored-backups").json().at("/backups/0").isObject());
    TestHttp.Reply listed = http.get("/v1/stored-backups");
    contract.check(listed, 200);
    String backup = "/v1/stored-backups/" + listed.json().at("/backups/0/backupId").asText();
    contract.check(http.get(backup), 200);
    contract.check(http.get("/v1/stored-backups/absent"), 404);
    contract.check(http.post(backup + "/ranges/0?verifyOnly=true", ""), 200);
    contract.check(http.post(backup + "/ranges/99999", ""), 400);
  }

  /** Starts a run whose second step waits for 1,000 s, and returns once its limit counts it. */
  private static void startLimitedRun(String name) throws Exception {
    String step =
        "{'op':'step','name':'book','rateLimit':{'name':'%s','perSecond':0.001}}".formatted(name);
    http.startRun(
        "limited-" + name,
        "script",
        ("{'operations':[" + step + "," + step + "]}").replace('\'', '"'));
    TestCluster.waitUntil(
        "the limit counts the run",
        () -> {
          JsonNode run = http.describeRun("limited-" + name);
          return run.get("historyLength").asInt() == 1
              && run.at("/permitRequest/limits/0/waitingCount").asInt() == 1;
        });
  }

  @Test
  void waitingRunAndMetricsShowTheLimit() throws Exception {
    startLimitedRun("carrier");

    new OpenApiContract(http.get("/openapi.yaml").text())
        .check(http.get("/v1/runs/limited-carrier"), 200);
    assertThat(run("describe", "limited-carrier"))
        .containsPattern("step book needs carrier \\(0.001 a second, \\d used, 1 waiting\\)");
    assertThat(http.get("/metrics").text())
        .contains("mailrun_limit_value{kind=\"rate\",limit=\"carrier\"} 0.001")
        .contains("mailrun_limit_waiting_runs{kind=\"rate\",limit=\"carrier\"} 1");
  }

  @Test
  void everyMetricInTheDocsAlertsAndDashboardExists() throws Exception {
    run("send", "metrics", "a", "--start-workflow=idle");
    startLimitedRun("metrics");
    String metrics = http.get("/metrics").text();
    String documents =
        Files.readString(Path.of("../../docs/operations/monitoring.md"))
            + Files.readString(Path.of("../../docs/operations/alerts.yml"))
            + new ObjectMapper().readTree(Path.of("../../docs/operations/dashboard.json").toFile());
    List<String> names =
        Pattern.compile("\\b(mailrun|process|jvm)_[a-z_]+")
            .matcher(documents)
            .results()
            .map(MatchResult::group)
            .toList();
    assertThat(names)
        .hasSizeGreaterThan(20)
        .allSatisfy(name -> assertThat(metrics).containsPattern("[\n ]" + name + "[ {]"));
  }

  @Test
  void everyMetricHasAHelpText() throws Exception {
    run("send", "help-texts", "a", "--start-workflow=idle");
    String metrics = http.get("/metrics").text();
    assertThat(
            Pattern.compile("(?m)^# TYPE (\\S+) ")
                .matcher(metrics)
                .results()
                .map(match -> match.group(1)))
        .contains("mailrun_sends_total", "mailrun_workflow_closes_total")
        .allSatisfy(name -> assertThat(metrics).containsPattern("# HELP " + name + " +\\S"));
  }

  private static String run(String... arguments) {
    Result result = cluster.runCommand(arguments);
    assertThat(result.exitCode()).as(result.error()).isZero();
    return result.output().strip();
  }
}
