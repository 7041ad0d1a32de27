package dev.mailrun.cli.compatibility;

import static dev.mailrun.cli.compatibility.Fixture.OPEN_ORDER_ID;
import static dev.mailrun.cli.compatibility.FixtureWorkflows.AMOUNT;
import static dev.mailrun.cli.compatibility.FixtureWorkflows.NOTE;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mailrun.cli.TestCluster;
import dev.mailrun.cli.TestHttp;
import dev.mailrun.cli.TestInstallation;
import dev.mailrun.cli.client.ApiClient;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.ReferenceId;
import dev.mailrun.sdk.RunInfo;
import dev.mailrun.sdk.RunState;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes the fixture that the system property {@code release} names. It is not run by default. */
final class FixtureWriter {
  /** The sleep is open when the node is killed, and overdue when a later release starts. */
  private static final int SLEEP_MILLIS = 30_000;

  private static final List<String> RUN_IDS =
      List.of(
          OPEN_ORDER_ID,
          "completed",
          "completed-child",
          "failed",
          "cancelled",
          "terminated",
          "parked",
          "backlog",
          "long",
          "continued",
          "tail");
  private static final Map<String, String> EXPORTED_RUN_IDS =
      Map.of(
          "open", OPEN_ORDER_ID,
          "completed", "completed",
          "failed", "failed",
          "cancelled", "cancelled",
          "terminated", "terminated",
          "continued", "continued");

  @TempDir Path directory;
  private TestCluster cluster;
  private MailrunClient client;

  @Test
  void writeFixture() throws Exception {
    var fixture =
        new Fixture(Objects.requireNonNull(System.getProperty("release"), "set -Drelease=VERSION"));
    assertThat(fixture.getHistoryDirectory()).as("a fixture is never replaced").doesNotExist();
    Path backupDirectory = Files.createDirectory(directory.resolve("backups"));
    Path stateDirectory = Fixture.getClusterDirectory(directory).resolve(Fixture.STATE_DIRECTORY);
    try (var startedCluster =
            Fixture.startCluster(
                directory,
                "--backup-location=" + backupDirectory,
                "--backup-interval=3s",
                "--state-dir=" + stateDirectory);
        var startedClient = Fixture.createClient(startedCluster)) {
      cluster = startedCluster;
      client = startedClient;
      try (var _ = Fixture.startWorker(cluster, "writer", FixtureWorkflows.WRITER_BUILD);
          var _ = Fixture.startWorker(cluster, "writer", FeatureWorkflows.WRITER_BUILD)) {
        var features = new FeatureWriter(cluster, client);
        addOpenRuns();
        addClosedRuns();
        features.addRuns();
        features.addArchiveFiles();
        features.addLogTail();
        addLogTail();
      }
      writeAnswers();
      writeHistories(fixture);
      waitForContinuousBackup();
      TestInstallation.Result backup = cluster.runCommand("backup", fixture.getBackup().toString());
      assertThat(backup.exitCode()).as(backup.error()).isZero();
      assertThat(client.describe("overdue").orElseThrow().openWait()).isPresent();
    }
    fixture.writeArchive(directory);
    fixture.writeBackupDirectory(backupDirectory);
  }

  private void addOpenRuns() throws Exception {
    client.start(OPEN_ORDER_ID, "order", 1);
    waitUntil(OPEN_ORDER_ID, FixtureWriter::isWaitingForAmount);

    client.start("long", "sum", 0);
    for (int index = 0; index < Fixture.LONG_RUN_EVENT_COUNT; index++) {
      client.send("long", AMOUNT, 1, ReferenceId.of("long-" + index));
    }
    waitUntil("long", run -> run.unreadCount() == 0 && isWaitingForAmount(run));

    // More event names, and a larger payload, than the run's record holds inline.
    client.start("backlog", "backlog", 0);
    for (int index = 0; index < 20; index++) {
      client.send("backlog", EventKey.of("name-" + index, Integer.class), index);
    }
    client.send("backlog", NOTE, "note ".repeat(4_000));
    client.send("backlog", AMOUNT, 3);
  }

  private void addClosedRuns() throws Exception {
    client.start("completed", "order", 1);
    client.send("completed", AMOUNT, 7, ReferenceId.of("last"));
    client.start("failed", "fail", 0);
    client.start("cancelled", "sum", 0);
    waitUntil("cancelled", FixtureWriter::isWaitingForAmount);
    client.cancel("cancelled", "order withdrawn");
    client.start("terminated", "sum", 0);
    waitUntil("terminated", FixtureWriter::isWaitingForAmount);
    client.send("terminated", NOTE, "unread");
    client.terminate("terminated", "operator");
    for (String runId : List.of("completed", "failed", "cancelled")) {
      cluster.getHttp(0).waitForClose(runId);
    }
  }

  private void addLogTail() throws Exception {
    client.start("parked", "repaired", 0);
    client.send("parked", AMOUNT, 4);
    client.start("continued", "sum", 0);
    List.of(2, -1, 3).forEach(amount -> client.send("continued", AMOUNT, amount));
    client.start("tail", "order", 1);
    client.send("long", AMOUNT, 1);
    waitUntil("parked", run -> run.state() == RunState.PARKED);
    for (String runId : List.of("continued", "tail", "long")) {
      waitUntil(runId, run -> run.unreadCount() == 0 && isWaitingForAmount(run));
    }
    client.start("overdue", "sleep", SLEEP_MILLIS);
    waitUntil("overdue", run -> run.openWait().isPresent());
  }

  private void writeAnswers() throws Exception {
    TestHttp http = cluster.getHttp(0);
    ObjectNode answers = ApiClient.createObject();
    for (String runId : Stream.concat(RUN_IDS.stream(), FeatureWriter.RUN_IDS.stream()).toList()) {
      for (String suffix :
          List.of("", "/events?pageSize=1000", "/history?payloads=true&pageSize=1000")) {
        addAnswer(answers, http, TestHttp.getRunPath(runId) + suffix);
      }
    }
    addAnswer(answers, http, "/v1/runs/backlog/events/21/payload");
    addAnswer(answers, http, "/v1/runs?status=parked");
    addAnswer(answers, http, "/v1/dead-letters");
    for (String target : FeatureWriter.REQUEST_TARGETS) {
      addAnswer(answers, http, target);
    }
    Files.writeString(
        Fixture.getClusterDirectory(directory).resolve(Fixture.CHANGES_FILE),
        Fixture.readChanges(http, null).toPrettyString());
    Files.writeString(
        Fixture.getClusterDirectory(directory).resolve(Fixture.ANSWERS_FILE),
        answers.toPrettyString());
  }

  private static void addAnswer(ObjectNode answers, TestHttp http, String target) throws Exception {
    TestHttp.Reply reply = http.get(target);
    assertThat(reply.status()).as(reply.text()).isEqualTo(200);
    JsonNode answer = reply.json();
    // It depends on how long the node has run, and on no stored data.
    answer.findParents("noWorker").forEach(run -> ((ObjectNode) run).remove("noWorker"));
    answers.set(target, answer);
  }

  private void writeHistories(Fixture fixture) throws Exception {
    Path histories = Files.createDirectories(fixture.getHistoryDirectory());
    Map<String, String> runIdsByName = new HashMap<>(EXPORTED_RUN_IDS);
    FeatureWriter.EXPORTED_RUN_IDS.forEach(runId -> runIdsByName.put(runId, runId));
    for (Map.Entry<String, String> entry : runIdsByName.entrySet()) {
      TestInstallation.Result export = cluster.runCommand("history", entry.getValue(), "--export");
      assertThat(export.exitCode()).as(export.error()).isZero();
      Files.writeString(histories.resolve(entry.getKey() + ".json"), export.output());
    }
  }

  private void waitForContinuousBackup() throws Exception {
    long nowMillis = System.currentTimeMillis();
    TestCluster.waitUntil(
        "a backup has all runs",
        () ->
            cluster
                .runCommand("backups", "--json")
                .json()
                .path("backups")
                .valueStream()
                .anyMatch(backup -> backup.path("windowStart").asLong() > nowMillis));
  }

  private void waitUntil(String runId, Predicate<RunInfo> condition) throws Exception {
    TestCluster.waitUntil(runId, () -> condition.test(client.describe(runId).orElseThrow()));
  }

  private static boolean isWaitingForAmount(RunInfo run) {
    return run.openWait().filter(wait -> wait.names().contains(AMOUNT.name())).isPresent();
  }
}
