package dev.mailrun.cli.compatibility;

import static dev.mailrun.cli.compatibility.Fixture.OPEN_ORDER_ID;
import static dev.mailrun.cli.compatibility.FixtureWorkflows.AMOUNT;
import static dev.mailrun.cli.compatibility.FixtureWorkflows.PAYMENT;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mailrun.cli.TestCluster;
import dev.mailrun.cli.TestHttp;
import dev.mailrun.cli.TestInstallation;
import dev.mailrun.cli.client.ApiClient;
import dev.mailrun.cli.compatibility.FixtureWorkflows.OrderResult;
import dev.mailrun.cli.process.ForkCommand;
import dev.mailrun.cluster.wire.MembershipRecord;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.replication.proto.StateFileLineage;
import dev.mailrun.replication.proto.SyncMark;
import dev.mailrun.sdk.DeadLetterInfo;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.ReferenceId;
import dev.mailrun.sdk.SendResult;
import dev.mailrun.sdk.workflow.ReplayAssumption;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.storage.directory.DataDirectory;
import dev.mailrun.storage.directory.StateDirectory;
import dev.mailrun.storage.directory.StateFile;
import dev.mailrun.storage.disk.FileSystemDisk;
import dev.mailrun.testkit.HistoryReplayer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

/** This release must open, answer for and continue whatever an earlier one has stored. */
final class CompatibilityTest {
  private static final String FIXTURES = "dev.mailrun.cli.compatibility.Fixture#listAll";
  private static final String VERSION_4_FIXTURES =
      "dev.mailrun.cli.compatibility.Fixture#listFromVersion4";

  private static final List<String> SOURCE_OPTIONS =
      List.of(
          "--run-retention=" + Fixture.CENTURY.toDays() + "d",
          "--history-retention=20d",
          "--run-quota=3GiB",
          "--accept-new-keys");

  private TestHttp http;
  private MailrunClient client;

  @ParameterizedTest
  @MethodSource(FIXTURES)
  void exportedHistoriesReplay(Fixture fixture) throws Exception {
    var replayer =
        new HistoryReplayer(
            Stream.concat(
                    FixtureWorkflows.LATER_BUILD.stream(), FeatureWorkflows.LATER_BUILD.stream())
                .toArray(WorkflowDefinition<?>[]::new));
    assertThat(fixture.listHistories()).isNotEmpty();
    for (Path export : fixture.listHistories()) {
      replayer.replay(export);
    }
  }

  @ParameterizedTest
  @MethodSource(FIXTURES)
  void exportedHistoryRejectsOtherCode(Fixture fixture) {
    var replayer =
        new HistoryReplayer(
            WorkflowDefinition.of("order", Integer.class, FixtureWorkflows.SUM.handler()));

    assertThatThrownBy(() -> replayer.replay(fixture.getHistoryDirectory().resolve("open.json")))
        .isInstanceOf(AssertionError.class);
  }

  @ParameterizedTest
  @MethodSource(FIXTURES)
  void storedRunsGiveTheSameAnswersAndContinue(Fixture fixture, @TempDir Path directory)
      throws Exception {
    fixture.extractArchive(directory);
    try (TestCluster cluster = Fixture.startCluster(directory)) {
      if (fixture.hasVersion4()) {
        checkChangeFeedAndPendingErasure(cluster, directory);
      }
      checkStoredRuns(fixture, cluster, directory, /* needsAssumption= */ false);
    }
  }

  @ParameterizedTest
  @MethodSource(FIXTURES)
  void restoredRunsGiveTheSameAnswersAndContinue(Fixture fixture, @TempDir Path directory)
      throws Exception {
    fixture.extractArchive(directory);
    try (TestCluster cluster = Fixture.startCluster(directory.resolve("restored"))) {
      TestInstallation.Result restore =
          restoreBackup(
              cluster, fixture, fixture.release().equals("0.1.0") ? SOURCE_OPTIONS : List.of());
      assertThat(restore.exitCode()).as(restore.error()).isZero();
      assertThat(cluster.runCommand("timeouts", "release", "--cluster").exitCode()).isZero();
      checkStoredRuns(fixture, cluster, directory, fixture.release().startsWith("0.2.0"));
    }
  }

  @ParameterizedTest
  @MethodSource(VERSION_4_FIXTURES)
  void continuousBackupRestores(Fixture fixture, @TempDir Path directory) throws Exception {
    fixture.extractArchive(directory);
    Path backupDirectory = directory.resolve("backups");
    fixture.extractBackupDirectory(backupDirectory);
    try (TestCluster cluster =
        Fixture.startCluster(
            directory.resolve("restored"), "--backup-location=" + backupDirectory)) {
      TestInstallation.Result restore = cluster.runCommand("restore", "--at=latest");
      assertThat(restore.exitCode()).as(restore.error()).isZero();
      assertThat(cluster.runCommand("timeouts", "release", "--cluster").exitCode()).isZero();
      checkStoredRuns(fixture, cluster, directory, /* needsAssumption= */ false);
    }
  }

  /** A node ignores a state file that it cannot read, and would then miss a rollback. */
  @ParameterizedTest
  @MethodSource(VERSION_4_FIXTURES)
  void stateFileHasItsMarkAndLineage(Fixture fixture, @TempDir Path directory) throws Exception {
    fixture.extractArchive(directory);
    Path clusterDirectory = Fixture.getClusterDirectory(directory);
    Path nodeDirectory = clusterDirectory.resolve("node1");

    List<StateFile.Contents> files =
        StateDirectory.open(clusterDirectory.resolve(Fixture.STATE_DIRECTORY), nodeDirectory)
            .openFile(readMap(nodeDirectory).getClusterId(), 1)
            .listInitialContents();

    assertThat(files).hasSize(1);
    StateFile.Mark mark = files.getFirst().mark();
    SyncMark start =
        StateFileLineage.parseFrom(files.getFirst().lineage()).getIncarnationsList().getLast();
    assertThat(mark.incarnationId()).isEqualTo(start.getIncarnationId());
    assertThat(mark.generation()).isEqualTo(start.getGeneration());
    assertThat(mark.position()).isGreaterThan(start.getPosition());
  }

  @Test
  void backupOf010NeedsItsSettingsAndAcceptanceOfNewKeys(@TempDir Path directory) throws Exception {
    var fixture = new Fixture("0.1.0");
    try (TestCluster cluster = TestCluster.start(directory, 1, 0)) {
      for (String omitted : SOURCE_OPTIONS) {
        List<String> options = SOURCE_OPTIONS.stream().filter(not(omitted::equals)).toList();
        TestInstallation.Result refusal = restoreBackup(cluster, fixture, options);
        assertThat(refusal.exitCode()).isNotZero();
        assertThat(refusal.error()).contains(omitted.replaceAll("=.*", ""));
      }
      assertThat(restoreBackup(cluster, new Fixture("0.2.0"), SOURCE_OPTIONS).error())
          .contains("holds its settings");
      assertThat(cluster.getHttp(0).get("/v1/runs/long").status()).isEqualTo(404);

      assertThat(restoreBackup(cluster, fixture, SOURCE_OPTIONS).exitCode()).isZero();

      JsonNode settings = cluster.getHttp(0).get("/v1/cluster").json().required("settings");
      assertThat(settings.required("runRetentionMs").asLong())
          .isEqualTo(Fixture.CENTURY.toMillis());
      assertThat(settings.required("historyRetentionMs").asLong()).isEqualTo(DAYS.toMillis(20));
      assertThat(settings.required("runQuotaBytes").asLong()).isEqualTo(3L << 30);
    }
  }

  /** The backups of 0.2.0 and 0.3.0 without such runs need no option. */
  @Test
  void backupOf020WithRunsOfWorkersOf010NeedsAcceptanceOfNewKeys(@TempDir Path directory)
      throws Exception {
    Path backup = writeBackupAtVersion2(new Fixture("0.1.0"), directory.resolve("backup.zip"));
    try (TestCluster cluster = TestCluster.start(directory.resolve("restored"), 1, 0)) {
      TestInstallation.Result refusal = cluster.runCommand("restore", backup.toString());
      assertThat(refusal.exitCode()).isNotZero();
      assertThat(refusal.error()).contains("--accept-new-keys");
      assertThat(cluster.getHttp(0).get("/v1/runs/long").status()).isEqualTo(404);

      assertThat(cluster.runCommand("restore", backup.toString(), "--accept-new-keys").exitCode())
          .isZero();

      assertThat(cluster.getHttp(0).get("/v1/runs/long").status()).isEqualTo(200);
    }
  }

  @ParameterizedTest
  @MethodSource(FIXTURES)
  void forkFromBeforeVersion3NeedsAcceptanceOfDataLoss(Fixture fixture, @TempDir Path directory)
      throws Exception {
    fixture.extractArchive(directory);
    Path nodeDirectory = Fixture.getClusterDirectory(directory).resolve("node1");

    String errors = forkDirectory(nodeDirectory, "--copied-after-upgrade");

    boolean isVerifiable = fixture.release().compareTo("0.3.0") >= 0;
    assertThat(errors.isEmpty()).isEqualTo(isVerifiable);
    assertThat(errors.contains("--accept-data-loss")).isEqualTo(!isVerifiable);
    assertThat(readMap(nodeDirectory).getClusterId().startsWith("fork-drill"))
        .isEqualTo(isVerifiable);
  }

  /** The map is at version 3 before its partitions are, and their deliveries record nothing. */
  @ParameterizedTest
  @CsvSource({
    "0.1.0, 3, --copied-after-upgrade",
    "0.2.0, 3, --copied-after-upgrade",
    "0.2.0, 3, --accept-data-loss",
    "0.2.0, 4,",
    "0.3.0, 3,"
  })
  void forkAtVersion3NeedsAnOptionIfTheNodeJoinedEarlier(
      String release, int mapVersion, @Nullable String option, @TempDir Path directory)
      throws Exception {
    new Fixture(release).extractArchive(directory);
    Path nodeDirectory = Fixture.getClusterDirectory(directory).resolve("node1");
    try (DataDirectory data = DataDirectory.open(new FileSystemDisk(nodeDirectory))) {
      var membership = MembershipRecord.parseFrom(data.read("membership")).toBuilder();
      membership.getMapBuilder().setStateMachineVersion(mapVersion);
      data.write("membership", membership.build().toByteString());
    }

    if (option == null) {
      assertThat(forkDirectory(nodeDirectory)).isEmpty();
    } else {
      assertThat(forkDirectory(nodeDirectory)).contains(option);
      assertThat(readMap(nodeDirectory).getClusterId()).doesNotStartWith("fork-drill");
      assertThat(forkDirectory(nodeDirectory, option)).isEmpty();
    }

    ClusterMap map = readMap(nodeDirectory);
    assertThat(map.getClusterId()).matches("fork-drill-of-[0-9a-f]{8}");
    assertThat(map.getSettings().getForkAcceptsDataLoss())
        .isEqualTo("--accept-data-loss".equals(option));
  }

  /** The descendants of a run get other idempotency keys if its partition passes version 2. */
  @ParameterizedTest
  @MethodSource(FIXTURES)
  void forkPassesNoIntermediateVersion(Fixture fixture, @TempDir Path directory) throws Exception {
    fixture.extractArchive(directory);
    Path nodeDirectory = Fixture.getClusterDirectory(directory).resolve("node1");

    assertThat(forkDirectory(nodeDirectory, "--accept-data-loss")).isEmpty();

    assertThat(readMap(nodeDirectory).getStateMachineVersion())
        .isEqualTo(PartitionEngine.STATE_MACHINE_VERSION);
  }

  /** Writes the backup of a cluster that has switched to version 2, and changed no run since. */
  private static Path writeBackupAtVersion2(Fixture fixture, Path file) throws IOException {
    try (var source = new ZipInputStream(Files.newInputStream(fixture.getBackup()));
        var target = new ZipOutputStream(Files.newOutputStream(file))) {
      for (ZipEntry entry = source.getNextEntry(); entry != null; entry = source.getNextEntry()) {
        byte[] content = source.readAllBytes();
        if (entry.getName().equals("manifest.json")) {
          var mapper = new ObjectMapper();
          var manifest = (ObjectNode) mapper.readTree(content);
          manifest
              .put("stateMachineVersion", 2)
              .putObject("settings")
              .put("runRetentionMs", Fixture.CENTURY.toMillis());
          content = mapper.writeValueAsBytes(manifest);
        }
        target.putNextEntry(new ZipEntry(entry.getName()));
        target.write(content);
      }
    }
    return file;
  }

  /** Returns the error output, which is empty exactly if the command has succeeded. */
  private static String forkDirectory(Path nodeDirectory, String... options) {
    List<String> arguments = new ArrayList<>(List.of(options));
    arguments.addAll(List.of("drill", "--data-dir=" + nodeDirectory, "--nodes=1=127.0.0.1:7100"));
    var errors = new StringWriter();
    int exitCode =
        new CommandLine(new ForkCommand())
            .setErr(new PrintWriter(errors))
            .execute(arguments.toArray(String[]::new));
    assertThat(exitCode == 0).isEqualTo(errors.toString().isEmpty());
    return errors.toString();
  }

  private static ClusterMap readMap(Path nodeDirectory) throws IOException {
    try (DataDirectory data = DataDirectory.open(new FileSystemDisk(nodeDirectory))) {
      return MembershipRecord.parseFrom(data.read("membership")).getMap();
    }
  }

  private static TestInstallation.Result restoreBackup(
      TestCluster cluster, Fixture fixture, List<String> options) throws Exception {
    List<String> arguments = new ArrayList<>(List.of("restore", fixture.getBackup().toString()));
    arguments.addAll(options);
    return cluster.runCommand(arguments.toArray(String[]::new));
  }

  /** A backup has neither of the two. */
  private static void checkChangeFeedAndPendingErasure(TestCluster cluster, Path archiveDirectory)
      throws Exception {
    TestHttp node = cluster.getHttp(0);
    Path file = Fixture.getClusterDirectory(archiveDirectory).resolve(Fixture.CHANGES_FILE);
    JsonNode stored = ApiClient.parseJson(Files.readAllBytes(file));
    // The overdue timer changes its run only once a worker is attached.
    assertThat(stored.path("changes")).isNotEmpty();
    assertContains(
        "changes", Fixture.readChanges(node, null).path("changes"), stored.path("changes"));

    assertThat(node.startRun("after-cursor", "unhosted", "0").status()).isIn(200, 201);
    assertThat(
            Fixture.readChanges(node, stored.required("cursor").asText()).findValuesAsText("runId"))
        .containsExactly("after-cursor");

    assertThat(node.get("/metrics").text())
        .containsPattern("\nmailrun_erasure_pending_seconds [1-9]");
  }

  /** With {@code needsAssumption}, the runs without a history must park for their first worker. */
  private void checkStoredRuns(
      Fixture fixture, TestCluster cluster, Path archiveDirectory, boolean needsAssumption)
      throws Exception {
    Path answers = Fixture.getClusterDirectory(archiveDirectory).resolve(Fixture.ANSWERS_FILE);
    try (MailrunClient startedClient = Fixture.createClient(cluster)) {
      http = cluster.getHttp(0);
      client = startedClient;
      checkAnswers(ApiClient.parseJson(Files.readAllBytes(answers)));
      if (fixture.hasVersion4()) {
        new FeatureChecks(cluster, client).checkAndFinishRuns();
      }
      checkReferenceIdsAndClosedNames();
      checkDeadLetters();
      try (var _ = Fixture.startWorker(cluster, "later", FixtureWorkflows.LATER_BUILD)) {
        checkOrderCompletes(OPEN_ORDER_ID);
        checkOrderCompletes("tail");
        checkSum("long", Fixture.LONG_RUN_EVENT_COUNT + 1);
        checkSum("continued", 5);
        if (needsAssumption) {
          checkParksForAssumption("parked");
          checkParksForAssumption("backlog");
        } else {
          checkRunsWithoutHistory();
        }
        checkOverdueTimerFires();
      }
      if (needsAssumption) {
        List<WorkflowDefinition<?>> definitions =
            FixtureWorkflows.LATER_BUILD.stream()
                .<WorkflowDefinition<?>>map(
                    definition ->
                        definition.withAssumption(
                            ReplayAssumption.LAST_WORKER_WAS_0_2_0, _ -> true))
                .toList();
        try (var _ = Fixture.startWorker(cluster, "assuming", definitions)) {
          checkRunsWithoutHistory();
        }
      }
    }
  }

  private void checkRunsWithoutHistory() throws Exception {
    checkSum("parked", 4);
    checkSum("backlog", 3);
  }

  private void checkAnswers(JsonNode answers) throws Exception {
    assertThat(answers).isNotEmpty();
    for (Map.Entry<String, JsonNode> answer : answers.properties()) {
      assertContains(answer.getKey(), http.get(answer.getKey()).json(), answer.getValue());
    }
  }

  /** A later release may add fields to an object, but changes nothing else. */
  private static void assertContains(String path, JsonNode actual, JsonNode expected) {
    if (expected.isObject()) {
      expected.forEachEntry(
          (name, value) -> assertContains(path + " " + name, actual.path(name), value));
    } else if (expected.isArray()) {
      assertThat(actual.size()).as(path).isEqualTo(expected.size());
      for (int index = 0; index < expected.size(); index++) {
        assertContains(path + " " + index, actual.path(index), expected.path(index));
      }
    } else {
      assertThat(actual.toString()).as(path).isEqualTo(expected.toString());
    }
  }

  private void checkReferenceIdsAndClosedNames() {
    assertThat(client.send("long", AMOUNT, 1, ReferenceId.of("long-0")))
        .isInstanceOfSatisfying(
            SendResult.Duplicate.class, duplicate -> assertThat(duplicate.conflict()).isFalse());
    assertThat(client.send("completed", AMOUNT, 8, ReferenceId.of("last")))
        .isInstanceOfSatisfying(
            SendResult.Duplicate.class, duplicate -> assertThat(duplicate.conflict()).isTrue());
    assertThat(client.send(OPEN_ORDER_ID, PAYMENT, 1)).isInstanceOf(SendResult.Refused.class);
  }

  private void checkDeadLetters() {
    List<DeadLetterInfo> deadLetters = client.listDeadLetters().toList();
    assertThat(deadLetters).extracting(DeadLetterInfo::runId).containsExactly("terminated");
    client.acknowledgeDeadLetter("terminated", 1);
    assertThat(client.listDeadLetters()).isEmpty();
  }

  /** The replay must derive the same time, UUID and random number as the earlier release. */
  private void checkOrderCompletes(String runId) throws Exception {
    String recordedValues = http.describeRun(runId).path("statusValue").asText();
    client.send(runId, AMOUNT, 9);
    assertThat(client.awaitResult(runId, OrderResult.class, TestCluster.TIMEOUT))
        .isEqualTo(new OrderResult(9, recordedValues));
  }

  private void checkSum(String runId, int expectedTotal) throws Exception {
    client.send(runId, AMOUNT, 0);
    assertThat(client.awaitResult(runId, Integer.class, TestCluster.TIMEOUT))
        .as(runId)
        .isEqualTo(expectedTotal);
  }

  private void checkParksForAssumption(String runId) throws Exception {
    TestCluster.waitUntil(
        runId + " parks for an assumption",
        () -> http.describeRun(runId).toString().contains("LAST_WORKER_WAS_0_2_0"));
  }

  private void checkOverdueTimerFires() throws Exception {
    long startedAt = http.describeRun("overdue").path("startedAt").asLong();
    assumeTrue(startedAt < System.currentTimeMillis(), "the clock is before the fixture's date");
    assertThat(http.waitForClose("overdue").path("status").asText()).isEqualTo("completed");
  }
}
