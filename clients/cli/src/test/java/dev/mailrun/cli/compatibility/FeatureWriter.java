package dev.mailrun.cli.compatibility;

import static dev.mailrun.cli.TestCluster.TIMEOUT;
import static dev.mailrun.cli.compatibility.FixtureWorkflows.AMOUNT;
import static dev.mailrun.cli.compatibility.FixtureWorkflows.NOTE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cli.TestCluster;
import dev.mailrun.sdk.IfUnclaimed;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.ReferenceId;
import dev.mailrun.sdk.ResetOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Adds to a fixture what release 0.4.0 has introduced. {@link FeatureChecks} reads it. */
record FeatureWriter(TestCluster cluster, MailrunClient client) {
  static final Map<String, String> LABELS = Map.of("customer", "acme");

  /** Enough for files with several blocks. */
  private static final int ARCHIVED_RUN_COUNT = 300;

  static final List<String> RUN_IDS =
      List.of(
          "holder",
          "former-holder",
          "subscriber-0",
          "subscriber-1",
          "parent",
          "parent-child",
          "archived-0",
          "archived-299",
          "declined",
          "reset",
          "reset-in-log",
          "erased",
          "erased-in-log");

  static final List<String> EXPORTED_RUN_IDS = List.of("holder", "subscriber-1", "parent", "reset");

  /** Besides the description, the events and the history of each run. */
  static final List<String> REQUEST_TARGETS =
      List.of(
          "/v1/keys/key%2Fholder",
          "/v1/keys/key%2Flater-holder",
          "/v1/keys/container",
          "/v1/runs/holder/events/1/reply",
          "/v1/runs/former-holder/events/1/reply",
          "/v1/runs/erased/events/1/reply",
          "/v1/runs/reset/history?payloads=true&reset=1",
          "/v1/runs?label=customer:acme",
          "/v1/runs?label=amount:5",
          "/v1/run-count?label=batch:b1",
          "/v1/run-count?status=failed");

  void addRuns() throws Exception {
    for (String runId : List.of("holder", "former-holder", "erased", "erased-in-log")) {
      addHolder(runId);
    }
    addSubscribers();
    client.start("parent", "parent", 0);
    cluster.getHttp(0).waitForOpenWait("parent-child");
    for (String runId : List.of("declined", "reset", "reset-in-log")) {
      client.start(runId, "booking", 0, LABELS);
      client.send(runId, AMOUNT, 6);
      cluster.getHttp(0).waitForClose(runId);
    }
    for (String runId : List.of("former-holder", "erased", "erased-in-log")) {
      client.send(runId, AMOUNT, 0);
      cluster.getHttp(0).waitForClose(runId);
    }
  }

  /** A reset and an erasure hide rows of the earlier archive files with tombstones. */
  void addArchiveFiles() throws Exception {
    for (int index = 0; index < ARCHIVED_RUN_COUNT; index++) {
      client.start("archived-" + index, "sleep", 0, Map.of("batch", "b" + index % 3));
    }
    for (int index = 0; index < ARCHIVED_RUN_COUNT; index++) {
      cluster.getHttp(0).waitForClose("archived-" + index);
    }
    writeArchiveFiles();
    Set<String> earlierNames = listArchiveFileNames();
    resetBooking("reset");
    client.erase("erased");
    writeArchiveFiles();
    assertThat(listArchiveFileNames())
        .as("no merge has dropped a tombstone")
        .containsAll(earlierNames);
  }

  void addLogTail() throws Exception {
    resetBooking("reset-in-log");
    client.erase("erased-in-log");
    client
        .withHeaders(Map.of("hop", "2"))
        .sendToKey("key/later-holder", AMOUNT, 8, ReferenceId.of("early"), IfUnclaimed.BUFFER);
    client.start("limited", "limited", 4);
    TestCluster.waitUntil(
        "limited waits for its second permit",
        () ->
            client
                .describe("limited")
                .orElseThrow()
                .limitWait()
                .filter(wait -> wait.step().equals("book"))
                .isPresent());
  }

  private void addHolder(String runId) throws Exception {
    client.withHeaders(Map.of("tenant", "acme")).start(runId, "holder", 0, LABELS);
    cluster.getHttp(0).waitForOpenWait(runId);
    var result =
        client
            .withHeaders(Map.of("hop", "1"))
            .requestToKey(
                "key/" + runId, AMOUNT, 5, ReferenceId.of("first"), String.class, TIMEOUT);
    assertThat(result.reply().value()).isEqualTo("{tenant=acme} 5{hop=1}@key/" + runId);
  }

  /** The second subscriber refuses the note, which becomes a dead letter of the key. */
  private void addSubscribers() throws Exception {
    for (int index = 0; index < 2; index++) {
      client.start("subscriber-" + index, "subscriber", index);
      cluster.getHttp(0).waitForOpenWait("subscriber-" + index);
    }
    client.sendToKey("container", NOTE, "sealed", ReferenceId.of("note"));
    client.sendToKey("container", AMOUNT, 2, ReferenceId.of("scan"));
    TestCluster.waitUntil(
        "the queue is empty",
        () -> client.describeKey("container").orElseThrow().queuedCount() == 0);
  }

  private void resetBooking(String runId) throws Exception {
    FeatureWorkflows.REPAIRED_RUN_IDS.add(runId);
    client.reset(runId, ResetOptions.DEFAULT);
    assertThat(client.awaitResult(runId, Integer.class, TIMEOUT)).isEqualTo(6);
  }

  /** A node writes a small file only at a flush that follows no new row. */
  private void writeArchiveFiles() throws Exception {
    Set<String> earlierNames = listArchiveFileNames();
    TestCluster.waitUntil(
        "the node writes archive files",
        () -> {
          Fixture.flushStore(cluster);
          Set<String> names = listArchiveFileNames();
          names.removeAll(earlierNames);
          return Stream.of(".runs", ".histories")
              .allMatch(suffix -> names.stream().anyMatch(name -> name.endsWith(suffix)));
        });
  }

  private Set<String> listArchiveFileNames() throws IOException {
    // The store creates the directory with its first file.
    Path archive = cluster.getLayout().getDataDirectory(0).resolve("store/archive");
    try (Stream<Path> files = Files.exists(archive) ? Files.list(archive) : Stream.empty()) {
      return files
          .map(file -> "" + file.getFileName())
          .collect(Collectors.toCollection(HashSet::new));
    }
  }
}
