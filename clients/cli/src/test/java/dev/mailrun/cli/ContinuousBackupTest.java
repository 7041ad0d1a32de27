package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mailrun.cli.TestInstallation.Result;
import dev.mailrun.server.objectstore.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Three nodes back up to a real S3 server while it and a node fail, and one node restores the
 * backup of a chosen time.
 */
final class ContinuousBackupTest {
  private static final String PREFIX = "clusters/test";
  private static final int RUN_COUNT = 48;
  private static final int PAYLOAD_BYTES = 96 << 10;

  @TempDir private Path directory;

  @Test
  void backupsContinueThroughFailuresAndRestoreAChosenTime() throws Exception {
    try (var server = new S3Server(directory.resolve("s3"))) {
      List<String> options = new ArrayList<>(server.createNodeOptions(PREFIX));
      options.add("--backup-interval=1s");
      ObjectStore store = server.createStore(PREFIX + "/");
      JsonNode chosen;
      try (var source = TestCluster.start(directory.resolve("source"), 3, 1, null, options)) {
        createRuns(source.getHttp(0));
        waitForBackup(source);
        checkIncrement(source, store);
        failServer(source, server);
        source.getNode(findCoordinatorIndex(source)).kill();
        TestHttp survivor = source.getHttp(source.getNode(0).isAlive() ? 0 : 1);
        assertThat(survivor.send("run-0", "note", "after-failover", "3").status()).isIn(200, 202);
        chosen = waitForBackup(source);
        assertThat(survivor.send("run-0", "note", "too-late", "4").status()).isIn(200, 202);
        waitForBackup(source);
        checkCredentialsAreHidden(source);
      }
      try (var target = TestCluster.start(directory.resolve("target"), 1, 0, null, options)) {
        String time = "--at=" + Instant.ofEpochMilli(chosen.path("windowEnd").asLong());
        List<String> arguments =
            List.of(time, "--source-cluster=" + chosen.path("clusterId").asText());
        checkDamageIsNamed(target, store, chosen, arguments);
        assertThat(restoreBackup(target, List.of("--at=2001-01-01T00:00:00Z")).error())
            .contains("has no backup for --at");
        Result restored = restoreBackup(target, arguments);
        assertThat(restored.exitCode()).as(restored.toString()).isZero();
        assertThat(restored.json().path("backupId")).isEqualTo(chosen.path("backupId"));
        assertThat(restored.json().path("runCount").asInt()).isEqualTo(RUN_COUNT + 1);
        checkRestoredRuns(target.getHttp(0));

        // A repeated restore reads no chunk, so it cannot log the rows of erased runs again.
        store.deleteObjects(
            store.listObjects(
                "data/" + chosen.path("clusterId").asText(), ObjectStore.MAX_BATCH_SIZE));
        Result repeated = restoreBackup(target, arguments);
        assertThat(repeated.exitCode()).as(repeated.toString()).isZero();
      }
    }
  }

  private static String createPayload(int index) {
    byte[] bytes = new byte[PAYLOAD_BYTES];
    new Random(index).nextBytes(bytes);
    return '"' + Base64.getEncoder().encodeToString(bytes) + '"';
  }

  private static void createRuns(TestHttp http) throws Exception {
    for (int index = 0; index < RUN_COUNT; index++) {
      http.startWaits("run-" + index, "{'name': 'never'}");
      assertThat(http.send("run-" + index, "note", "large", createPayload(index)).status())
          .isIn(200, 202);
    }
    http.startWaits("closed", "{'name': 'a'}");
    http.send("closed", "a", "r1", "1");
    http.waitForClose("closed");
  }

  /** Returns the first backup whose window starts after this call. */
  private static JsonNode waitForBackup(TestCluster cluster) throws Exception {
    long nowMillis = System.currentTimeMillis();
    List<JsonNode> later = new ArrayList<>();
    TestCluster.waitUntil(
        "a backup is published",
        () -> {
          Result listed = cluster.runCommand("backups", "--json");
          return later.addAll(
              listed
                  .json()
                  .path("backups")
                  .valueStream()
                  .filter(backup -> backup.path("windowStart").asLong() > nowMillis)
                  .toList());
        });
    return later.getFirst();
  }

  private static void checkIncrement(TestCluster source, ObjectStore store) throws Exception {
    for (int index = 0; index < RUN_COUNT; index++) {
      source.getHttp(0).waitForOpenWait("run-" + index);
    }
    waitForBackup(source);
    assertThat(sumSizes(store, store.listObjects("data", Integer.MAX_VALUE)))
        .isGreaterThan((long) RUN_COUNT * PAYLOAD_BYTES);
    // A full copy follows once the increments outweigh the last one, so one of two may have that.
    long addedBytes = Math.min(backUpSend(source, store, "a"), backUpSend(source, store, "b"));
    assertThat(addedBytes).isBetween(1L, (long) PAYLOAD_BYTES / 10);
  }

  /** Returns the bytes that backups add for one small send. */
  private static long backUpSend(TestCluster source, ObjectStore store, String referenceId)
      throws Exception {
    waitForBackup(source);
    List<String> earlierNames = store.listObjects("data", Integer.MAX_VALUE);
    assertThat(source.getHttp(0).send("run-0", "note", referenceId, "1").status()).isIn(200, 202);
    waitForBackup(source);
    List<String> addedNames = new ArrayList<>(store.listObjects("data", Integer.MAX_VALUE));
    addedNames.removeAll(earlierNames);
    return sumSizes(store, addedNames);
  }

  private static long sumSizes(ObjectStore store, List<String> names) throws IOException {
    long sizeBytes = 0;
    for (String name : names) {
      byte[] object = store.getObject(name);
      sizeBytes += object == null ? 0 : object.length;
    }
    return sizeBytes;
  }

  private static void failServer(TestCluster source, S3Server server) throws Exception {
    TestHttp http = source.getHttp(1);
    server.getProcess().kill();
    TestCluster.waitUntil(
        "the status shows the failure",
        () ->
            source
                .runCommand("cluster", "status")
                .output()
                .matches("(?s).*BEHIND.*failed at s3.*"));
    TestCluster.waitUntil(
        "the metrics show the failure",
        () ->
            http.get("/metrics")
                .text()
                .lines()
                .toList()
                .containsAll(List.of("mailrun_backup_behind 1.0", "mailrun_backup_failing 1.0")));
    assertThat(http.send("run-0", "note", "during-outage", "2").status()).isIn(200, 202);
    server.getProcess().restart();
    waitForBackup(source);
    TestCluster.waitUntil(
        "the alert ends", () -> http.get("/metrics").text().contains("mailrun_backup_behind 0.0"));
  }

  private static int findCoordinatorIndex(TestCluster cluster) throws Exception {
    JsonNode status = cluster.getHttp(0).get("/v1/cluster").json();
    JsonNode leaderId = status.at("/partitions/0/leaderNodeId");
    String address =
        status
            .path("nodes")
            .valueStream()
            .filter(node -> node.path("id").equals(leaderId))
            .map(node -> node.path("httpAddress").asText())
            .findFirst()
            .orElse("");
    return IntStream.range(0, 3)
        .filter(index -> cluster.getLayout().getHttpUrl(index).endsWith(address))
        .findFirst()
        .orElseThrow();
  }

  private static void checkCredentialsAreHidden(TestCluster cluster) throws IOException {
    var text = new StringBuilder(cluster.runCommand("cluster", "status", "--json").output());
    for (int index = 0; index < 3; index++) {
      text.append(Files.readString(cluster.getNode(index).getLogFile()));
    }
    assertThat(text)
        .contains("A backup has failed")
        .doesNotContain(S3Server.ACCESS_KEY_ID, S3Server.SECRET_ACCESS_KEY);
  }

  private static void checkDamageIsNamed(
      TestCluster target, ObjectStore store, JsonNode backup, List<String> selection)
      throws Exception {
    List<String> arguments = new ArrayList<>(selection);
    arguments.add("--verify-only");
    assertThat(restoreBackup(target, arguments).exitCode()).isZero();
    checkManifestIsReadAgain(target, store, backup, arguments);
    checkUnlistedBackupIsNotSkipped(target, store, backup, arguments);
    // The newest chunk up to the chosen backup has a change that the restore needs.
    String clusterDirectory = "data/" + backup.path("clusterId").asText();
    String endName = clusterDirectory + "/" + backup.path("backupId").asText() + "/marker";
    List<String> publishedIds =
        target.runCommand("backups", "--json").json().findValuesAsText("backupId");
    String name =
        store.listObjects(clusterDirectory, Integer.MAX_VALUE).stream()
            .filter(each -> each.compareTo(endName) < 0 && !each.endsWith("/marker"))
            .filter(each -> publishedIds.stream().anyMatch(each::contains))
            .toList()
            .getLast();
    byte[] intact = Objects.requireNonNull(store.getObject(name));
    byte[] corrupt = intact.clone();
    corrupt[corrupt.length / 2] ^= 1;

    store.putObject(name, corrupt);
    Result withCorruption = restoreBackup(target, arguments);
    store.deleteObjects(List.of(name));
    Result withLoss = restoreBackup(target, arguments);
    store.putObject(name, intact);

    assertThat(withCorruption.exitCode()).isEqualTo(1);
    assertThat(withCorruption.error()).contains(name + " is corrupt");
    assertThat(withLoss.exitCode()).isEqualTo(1);
    assertThat(withLoss.error()).contains(name + " is missing");
  }

  private static void checkUnlistedBackupIsNotSkipped(
      TestCluster target, ObjectStore store, JsonNode backup, List<String> arguments)
      throws IOException {
    String name =
        "manifests/%s/%.10s.damaged"
            .formatted(backup.path("clusterId").asText(), backup.path("backupId").asText());

    store.putObject(name, new byte[1]);
    Result result = restoreBackup(target, arguments);
    store.deleteObjects(List.of(name));

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.error()).contains(name + " is corrupt");
  }

  /** The nodes have the manifest in memory, from the verification before. */
  private static void checkManifestIsReadAgain(
      TestCluster target, ObjectStore store, JsonNode backup, List<String> arguments)
      throws IOException {
    String name =
        store
            .listObjects("manifests/" + backup.path("clusterId").asText(), Integer.MAX_VALUE)
            .stream()
            .filter(each -> each.contains(backup.path("backupId").asText()))
            .findFirst()
            .orElseThrow();
    byte[] intact = Objects.requireNonNull(store.getObject(name));

    store.putObject(name, Arrays.copyOf(intact, intact.length / 2));
    Result result = restoreBackup(target, arguments);
    store.putObject(name, intact);

    assertThat(result.error()).contains(name + " is corrupt");
  }

  private static Result restoreBackup(TestCluster target, List<String> options) {
    List<String> arguments = new ArrayList<>(List.of("restore", "--json"));
    arguments.addAll(options);
    return target.runCommand(arguments.toArray(String[]::new));
  }

  private static void checkRestoredRuns(TestHttp http) throws Exception {
    assertThat(http.listEventField("run-0", "referenceId"))
        .containsExactly("large", "a", "b", "during-outage", "after-failover");
    for (int index = 0; index < RUN_COUNT; index++) {
      assertThat(http.get("/v1/runs/run-" + index + "/events/1/payload").text())
          .isEqualTo(createPayload(index));
    }
    assertThat(http.send("closed", "a", "r1", "1").json().path("outcome").asText())
        .isEqualTo("duplicate");
    assertThat(http.readAllPages("/v1/runs/closed/history", "entries")).isNotEmpty();
    assertThat(http.get("/v1/cluster").json().path("timeoutsHeld").asBoolean()).isTrue();
  }
}
