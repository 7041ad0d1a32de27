package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs wait in a backup, and then pass a change in the source with version 1. The restored cluster
 * executes them with that build, with one that keeps the version, and with one that raises it.
 */
final class RestoredVersionsTest {
  private static final String CHANGE_ID = "carrier/air";
  private static final EventKey<Integer> RELEASE = EventKey.of("release", Integer.class);
  private static final List<String> SHIPPED_IDS = List.of("same-build", "same-version", "chosen");

  private final Map<String, Set<Integer>> branchesByRunId = new ConcurrentHashMap<>();

  @Test
  void restoredRunRecordsOnlyACertainOrChosenVersion(@TempDir Path directory) throws Exception {
    String file = directory.resolve("backup.zip").toString();
    try (TestCluster source = TestCluster.start(directory.resolve("source"), 1, 0)) {
      backUpAndShip(source, file);
    }
    try (TestCluster target = TestCluster.start(directory.resolve("target"), 1, 0);
        MailrunClient client = connect(target)) {
      assertThat(target.runCommand("versions", "set", CHANGE_ID, "1").error())
          .contains("only between a restore and");
      TestInstallation.Result restored = target.runCommand("restore", file);
      assertThat(restored.output()).as(restored.toString()).containsPattern("Last builds +first");

      try (Worker _ = startWorker(target, "first", 1)) {
        releaseAndAwait(client, "same-build");
      }
      try (Worker _ = startWorker(target, "second", 1)) {
        releaseAndAwait(client, "same-version");
      }
      try (Worker _ = startWorker(target, "third", 2)) {
        chooseVersionForParkedRun(target, client);
        client.start("new", "order", 0);
        releaseAndAwait(client, "new");
        assertThat(target.runCommand("versions", "end", "--json").json().toString())
            .isEqualTo("{\"restored\":false,\"chosenVersions\":{}}");
        releaseAndAwait(client, "after-end");
      }
    }

    assertThat(branchesByRunId)
        .containsExactlyInAnyOrderEntriesOf(
            Map.of(
                "before-backup", Set.of(1),
                "same-build", Set.of(1),
                "same-version", Set.of(1),
                "chosen", Set.of(1),
                "new", Set.of(2),
                "after-end", Set.of(2)));
  }

  @Test
  void backupNamesABuildThatHasHadNoTask(@TempDir Path directory) throws Exception {
    try (TestCluster source = TestCluster.start(directory, 1, 0);
        MailrunClient client = connect(source)) {
      try (Worker _ = startWorker(source, "first", 1)) {
        client.start("waiting", "order", 0);
        source.getHttp(0).waitForOpenWait("waiting");
      }
      try (Worker idle = startWorker(source, "second", 2)) {
        assertThat(idle.awaitAttached(TestCluster.TIMEOUT)).isTrue();

        TestInstallation.Result backup =
            source.runCommand("backup", directory.resolve("backup.zip").toString());

        assertThat(backup.output()).containsPattern("Last builds .*second");
      }
    }
  }

  private void backUpAndShip(TestCluster source, String file) throws Exception {
    try (MailrunClient client = connect(source);
        Worker _ = startWorker(source, "first", 1)) {
      for (String runId :
          List.of("before-backup", "same-build", "same-version", "chosen", "after-end")) {
        client.start(runId, "order", 0);
        source.getHttp(0).waitForOpenWait(runId);
      }
      releaseAndAwait(client, "before-backup");
      assertThat(source.runCommand("backup", file).exitCode()).isZero();
      for (String runId : SHIPPED_IDS) {
        releaseAndAwait(client, runId);
      }
    }
  }

  private static void chooseVersionForParkedRun(TestCluster target, MailrunClient client)
      throws Exception {
    client.send("chosen", RELEASE, 0);
    waitUntilParked(target, "mailrun versions set");
    assertThat(target.runCommand("versions", "set", CHANGE_ID, "3").exitCode()).isZero();
    waitUntilParked(target, "Version 3");

    assertThat(target.runCommand("versions", "set", CHANGE_ID, "1").exitCode()).isZero();

    assertThat(client.awaitResult("chosen", Integer.class, TestCluster.TIMEOUT)).isEqualTo(1);
    assertThat(target.runCommand("versions", "list").output()).containsPattern("carrier/air +1");
  }

  private static void waitUntilParked(TestCluster target, String expectedText) throws Exception {
    TestCluster.waitUntil(
        "the run is parked with " + expectedText,
        () -> target.getHttp(0).describeRun("chosen").toString().contains(expectedText));
  }

  private static void releaseAndAwait(MailrunClient client, String runId) throws Exception {
    client.send(runId, RELEASE, 0);
    client.awaitResult(runId, Integer.class, TestCluster.TIMEOUT);
  }

  private int ship(WorkflowContext context, int latestVersion) {
    context.waitFor(RELEASE);
    int version = context.getVersion(CHANGE_ID, latestVersion);
    Set<Integer> branches =
        branchesByRunId.computeIfAbsent(context.runId(), _ -> ConcurrentHashMap.newKeySet());
    context.step("ship-" + version, _ -> branches.add(version));
    return version;
  }

  private Worker startWorker(TestCluster cluster, String buildId, int latestVersion) {
    return Worker.builder(ConnectionOptions.of(cluster.getClientAddresses()))
        .buildId(buildId)
        .register(
            WorkflowDefinition.of(
                "order", Integer.class, (context, _) -> ship(context, latestVersion)))
        .start();
  }

  private static MailrunClient connect(TestCluster cluster) {
    return MailrunClient.builder(ConnectionOptions.of(cluster.getClientAddresses()))
        .requestTimeout(TestCluster.TIMEOUT)
        .build();
  }
}
