package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.mailrun.protocol.SendEvent;
import dev.mailrun.sdk.ResetOptions;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.simulator.erasure.MarkedRun;
import dev.mailrun.simulator.erasure.Marker;
import dev.mailrun.simulator.erasure.MarkerSearch;
import dev.mailrun.simulator.erasure.MarkerSearch.Finding;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Erases runs on real nodes, and searches every file of each for their bytes. */
class ErasureClusterTest extends SdkTestBase {
  private static final int NODE_COUNT = 3;

  /** The events of the last have pages and keys of their own. */
  private static final List<MarkedRun> ERASED_RUNS =
      List.of(new MarkedRun(0, 1, false), new MarkedRun(1, 3, true), new MarkedRun(2, 70, false));

  private static final MarkedRun KEPT_RUN = new MarkedRun(3, 3, false);

  @TempDir static Path directory;
  private static TestHttp http;

  @BeforeAll
  static void startCluster() throws Exception {
    connectClient(TestCluster.start(directory, NODE_COUNT, 0, "--erasure-timeout=1h"));
    http = cluster.getHttp(0);
  }

  @Test
  void erasedBytesLeaveEveryNodeEvenOneThatWasDown() throws Exception {
    executeRuns();
    for (int index = 0; index < NODE_COUNT; index++) {
      assertThat(searchFiles(index, ERASED_RUNS))
          .extracting(Finding::marker)
          .contains(Marker.values());
    }
    cluster.getNode(2).kill();

    eraseRuns();
    assertErasedAnswers();
    cluster.getNode(2).restart();
    cluster.waitUntilReady(2);
    for (int index = 0; index < NODE_COUNT; index++) {
      int nodeIndex = index;
      TestCluster.waitUntil("the node knows of the erasure", () -> isErasurePending(nodeIndex));
      assertThat(searchFiles(index, ERASED_RUNS)).isNotEmpty();
    }

    assertThat(cluster.runCommand("cluster", "settings", "--erasure-timeout=4s").output())
        .containsPattern("Erasure timeout:? +4s");
    for (int index = 0; index < NODE_COUNT; index++) {
      int nodeIndex = index;
      TestCluster.waitUntil("the node has scrubbed its disk", () -> !isErasurePending(nodeIndex));
      assertThat(searchFiles(index, ERASED_RUNS)).isEmpty();
      assertThat(searchFiles(index, List.of(KEPT_RUN)))
          .extracting(Finding::marker)
          .contains(Marker.RESULT, Marker.PAYLOAD, Marker.LABEL);
    }
    assertThat(awaitResult(KEPT_RUN.getId(), String.class))
        .isEqualTo(Marker.RESULT.format(KEPT_RUN.getId()));
  }

  private static void executeRuns() throws Exception {
    try (var _ = Worker.builder(createConnection()).register(MarkedRun.WORKFLOW).start()) {
      for (MarkedRun run : Stream.concat(ERASED_RUNS.stream(), Stream.of(KEPT_RUN)).toList()) {
        String id = run.getId();
        String start =
            "{'workflow':'marked','input':'%s','labels':{'draft':'%s','erase':'%s'},'headers':{'customer':'%s'}}"
                .formatted(
                    Marker.INPUT.format(id),
                    Marker.REMOVED_LABEL.format(id),
                    !run.equals(KEPT_RUN),
                    Marker.START_HEADER.format(id));
        http.requestWithRetry("PUT", TestHttp.getRunPath(id), start.replace('\'', '"'));
        http.waitForOpenWait(id);
        assertThat(erase(run, "").summary()).isEqualTo("409 erase_refused");
        for (int number = 0; number < run.eventCount(); number++) {
          assertThat(send(run, number).status()).isIn(200, 202);
        }
        http.waitForClose(id);
      }
      client.reset(ERASED_RUNS.get(1).getId(), ResetOptions.DEFAULT);
      http.waitForClose(ERASED_RUNS.get(1).getId());
    }
  }

  private static void eraseRuns() throws Exception {
    MarkedRun failed = ERASED_RUNS.get(1);
    assertThat(erase(failed, "").text()).contains("erase_refused", "dead letters");
    client.acknowledgeDeadLetter(failed.getId(), failed.eventCount());
    assertThat(erase(failed, "{\"instanceId\": \"0000000000000001\"}").text())
        .contains("erase_refused", "instanceId");
    assertThat(cluster.runCommand("erase", "--label=erase:true", "--dry-run").output())
        .contains("would change: 3");
    assertThat(cluster.runCommand("erase", failed.getId()).output())
        .contains("Erased " + failed.getId());
    assertThat(cluster.runCommand("erase", "--label=erase:true").output())
        .contains("Erased runs: 2");
    assertThat(erase(failed, "").json().path("outcome").asText()).isEqualTo("erased");
  }

  private static void assertErasedAnswers() throws Exception {
    MarkedRun run = ERASED_RUNS.getLast();
    String path = TestHttp.getRunPath(run.getId());
    var search = new MarkerSearch(ERASED_RUNS.stream().map(MarkedRun::getId).toList());
    for (String target :
        List.of(path, path + "/history", path + "/events", "/v1/runs", "/v1/changes")) {
      TestHttp.Reply answer = http.get(target);
      assertThat(answer.status()).isEqualTo(200);
      search.searchBytes(target, answer.response().body());
    }
    assertThat(search.getFindings()).isEmpty();
    assertThat(http.get(path + "/events/1/payload").status()).isEqualTo(410);
    assertThat(http.describeRun(run.getId()).path("status").asText()).isEqualTo("completed");
    assertThat(http.get(path + "/events/1/reply").text()).contains("expired");
    assertThat(send(run, 40).text())
        .contains("duplicate", "\"sequence\":41", "\"conflict\":false,\"conflictUnknown\":true");
    assertThat(http.get("/v1/changes?types=operation").json().findValuesAsText("action"))
        .filteredOn("erase"::equals)
        .hasSize(3);
    assertThatIllegalStateException().isThrownBy(() -> awaitResult(run.getId(), String.class));
  }

  private static TestHttp.Reply send(MarkedRun run, int number) throws Exception {
    SendEvent send = run.createSend(number).getSend();
    String target =
        "/v1/keys/%s/events/scan?referenceId=%s&header=customer:%s"
            .formatted(
                send.getKey().getKey(),
                send.getReferenceId(),
                Marker.EVENT_HEADER.format(run.getId()));
    return http.post(target, send.getPayload().getData().toStringUtf8());
  }

  private static TestHttp.Reply erase(MarkedRun run, String body) throws Exception {
    return http.requestWithRetry("DELETE", TestHttp.getRunPath(run.getId()) + "/data", body);
  }

  private static boolean isErasurePending(int nodeIndex) throws IOException, InterruptedException {
    return !cluster
        .getHttp(nodeIndex)
        .get("/metrics")
        .text()
        .contains("\nmailrun_erasure_pending_seconds 0.0\n");
  }

  private static Set<Finding> searchFiles(int nodeIndex, List<MarkedRun> runs) throws IOException {
    var search = new MarkerSearch(runs.stream().map(MarkedRun::getId).toList());
    Files.walkFileTree(
        cluster.getLayout().getDataDirectory(nodeIndex),
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            try {
              search.searchBytes(file.toString(), Files.readAllBytes(file));
              return FileVisitResult.CONTINUE;
            } catch (IOException e) {
              return visitFileFailed(file, e);
            }
          }

          // The node deletes files meanwhile.
          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure) {
            assertThat(failure).isInstanceOf(NoSuchFileException.class);
            return FileVisitResult.CONTINUE;
          }
        });
    return search.getFindings();
  }
}
