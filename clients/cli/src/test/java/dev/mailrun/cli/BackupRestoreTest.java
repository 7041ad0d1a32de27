package dev.mailrun.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mailrun.cli.common.ExitCode;
import dev.mailrun.protocol.Slots;
import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.ReferenceId;
import dev.mailrun.sdk.RunFilter;
import dev.mailrun.sdk.RunInfo;
import dev.mailrun.sdk.SendResult;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.TimedOut;
import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Backs up three nodes while runs send each other events and a client sends too, and restores the
 * file into one node. The first restore is interrupted by a crash of that node.
 */
final class BackupRestoreTest {
  private static final EventKey<Integer> NUMBER = EventKey.of("number", Integer.class);
  private static final EventKey<Integer> STOP = EventKey.of("stop", Integer.class);
  private static final int PAIR_COUNT = 100;
  private static final int CLIENT_SEND_COUNT = 20;
  private static final String LARGE_PAYLOAD = '"' + "x".repeat((1 << 20) - 2) + '"';
  private static final String UNUSUAL_RUN_ID = "a/b %2F ü";

  /** However long the backup takes, one of these sleeps is open in it and ends soon after. */
  private static final List<Integer> SLEEP_SECONDS = List.of(5, 15, 45, 90);

  private static final List<AutoCloseable> resources = new ArrayList<>();
  private static TestCluster source;
  private static TestCluster target;
  private static MailrunClient sourceClient;
  private static MailrunClient targetClient;
  private static Path file;
  private static int acknowledgedBeforeBackup;
  private static JsonNode waitBeforeBackup;
  private static TestHttp.Reply replyDuringRestore;
  private static List<TestHttp.Reply> repliesBeforeRestore;

  @BeforeAll
  static void backUpAndRestore(@TempDir Path directory) throws Exception {
    file = directory.resolve("backup.zip");
    source = register(TestCluster.start(directory.resolve("source"), 3, 1));
    target = register(TestCluster.start(directory.resolve("target"), 1, 0));
    sourceClient = register(connect(source));
    formClusterForRestore();
    targetClient = register(connect(target));
    assertThat(
            source
                .runCommand("cluster", "settings", "--run-retention=90d", "--erasure-timeout=2h")
                .exitCode())
        .isZero();
    createIdleRuns(source.getHttp(0));
    JsonNode manifest = backUpUnderLoad();

    repliesBeforeRestore =
        List.of(
            target.getHttp(0).request("POST", "/v1/runs/inbox/events/number", "1".getBytes(UTF_8)),
            target.getHttp(0).request("GET", "/v1/runs/inbox", new byte[0]));
    String step = "/v1/restores/" + manifest.path("backupId").asText() + "/slots/";
    for (int slot = 0; slot < Slots.COUNT; ) {
      slot = target.getHttp(0).post(step + slot + "/begin", "").json().required("endSlot").asInt();
    }
    target.getNode(0).kill();
    target.getNode(0).restart();
    target.waitUntilReady(0);
    replyDuringRestore =
        target.getHttp(0).request("POST", "/v1/runs/inbox/events/number", "1".getBytes(UTF_8));
    TestInstallation.Result restored = target.runCommand("restore", file.toString());
    assertThat(restored.exitCode()).as(restored.toString()).isZero();
  }

  @AfterAll
  static void closeResources() throws Exception {
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
  }

  private static void formClusterForRestore() throws Exception {
    target.getNode(0).kill();
    target.emptyDataDirectory(0);
    target.getNode(0).restart();
    TestCluster.waitUntil(
        "the target is initialized",
        () -> target.runCommand("cluster", "init", "--nodes=1", "--for-restore").exitCode() == 0);
    target.waitUntilReady(0);
  }

  private static void createIdleRuns(TestHttp http) throws Exception {
    http.startWaits(UNUSUAL_RUN_ID, "{'name': 'never', 'timeoutMs': 86400000}");
    waitBeforeBackup = http.waitForOpenWait(UNUSUAL_RUN_ID);
    for (int index = 0; index < 3; index++) {
      assertThat(http.send(UNUSUAL_RUN_ID, "large", "r" + index, LARGE_PAYLOAD).status())
          .isEqualTo(202);
    }
    http.startWaits("closed", "{'name': 'a'}");
    http.send("closed", "unread", "r1", "1");
    http.send("closed", "a", "r2", "2");
    http.waitForClose("closed");
  }

  private static JsonNode backUpUnderLoad() throws Exception {
    var sending = new AtomicBoolean(true);
    var acknowledged = new AtomicInteger();
    sourceClient.start("inbox", "consumer", 0);
    try (Worker _ = startWorker(source)) {
      for (int pair = 0; pair < PAIR_COUNT; pair++) {
        sourceClient.start("consumer-" + pair, "consumer", pair);
      }
      for (int pair = 0; pair < PAIR_COUNT; pair++) {
        sourceClient.start("producer-" + pair, "producer", pair);
      }
      var sender = CompletableFuture.runAsync(() -> sendNumbers(sending, acknowledged));
      String lastConsumer = "consumer-" + (PAIR_COUNT - 1);
      TestCluster.waitUntil(
          "the load has started",
          () -> acknowledged.get() > 20 && countEvents(sourceClient, lastConsumer) > 3);
      for (int seconds : SLEEP_SECONDS) {
        String runId = "sleeper-" + seconds;
        sourceClient.start(runId, "sleeper", seconds);
        source.getHttp(0).waitForOpenWait(runId);
      }
      acknowledgedBeforeBackup = acknowledged.get();
      TestInstallation.Result result = source.runCommand("backup", file.toString(), "--json");
      sending.set(false);
      sender.join();
      assertThat(result.exitCode()).as(result.toString()).isZero();
      return result.json();
    }
  }

  private static void sendNumbers(AtomicBoolean sending, AtomicInteger acknowledged) {
    while (sending.get()) {
      assertThat(sendNumber(sourceClient, acknowledged.get() + 1))
          .isNotInstanceOf(SendResult.Refused.class);
      acknowledged.incrementAndGet();
    }
  }

  @Test
  void eachSendBetweenRunsArrivesExactlyOnce() throws Exception {
    // Without a worker, only the deliveries that were pending in the backup can change anything.
    for (int pair = 0; pair < PAIR_COUNT; pair++) {
      String consumer = "consumer-" + pair;
      long sendCount =
          target
              .getHttp(0)
              .readAllPages("/v1/runs/producer-" + pair + "/history", "entries")
              .stream()
              .filter(entry -> entry.path("type").asText().equals("send_event"))
              .count();
      TestCluster.waitUntil(
          consumer + " has " + sendCount + " events",
          () -> countEvents(targetClient, consumer) >= sendCount);
      assertThat(countEvents(targetClient, consumer)).as(consumer).isEqualTo(sendCount);
    }
    try (Worker _ = startWorker(target)) {
      for (int pair = 0; pair < PAIR_COUNT; pair++) {
        targetClient.send("producer-" + pair, STOP, 0);
      }
      for (int pair = 0; pair < PAIR_COUNT; pair++) {
        int sendCount = awaitResult("producer-" + pair, Integer.class);
        assertThat(awaitResult("consumer-" + pair, int[].class))
            .containsExactly(IntStream.rangeClosed(1, sendCount).toArray());
      }
    }
  }

  @Test
  void referenceIdsOfSendsBeforeTheBackupAreKept() {
    for (int number = 1; number <= acknowledgedBeforeBackup; number++) {
      assertThat(sendNumber(targetClient, number)).isInstanceOf(SendResult.Duplicate.class);
    }
    int firstMissing = (int) countEvents(targetClient, "inbox") + 1;
    assertThat(sendNumber(targetClient, firstMissing)).isInstanceOf(SendResult.Accepted.class);
  }

  @Test
  void timerFiresWithoutAnyRequestForItsRun() throws Exception {
    TestCluster.waitUntil(
        "the node has recorded a timeout",
        () ->
            target
                .getHttp(0)
                .get("/metrics")
                .text()
                .lines()
                .anyMatch(line -> line.matches("mailrun_timer_lateness_seconds_count [1-9].*")));
  }

  @Test
  void idleRunsAreRestoredWithTheirIndexes() throws Exception {
    TestHttp http = target.getHttp(0);
    String path = TestHttp.getRunPath(UNUSUAL_RUN_ID);
    assertThat((Object) http.waitForOpenWait(UNUSUAL_RUN_ID)).isEqualTo(waitBeforeBackup);
    assertThat(http.get(path + "/events/3/payload").text()).isEqualTo(LARGE_PAYLOAD);
    assertThat((Object) http.describeRun("closed"))
        .isEqualTo(source.getHttp(0).describeRun("closed"));
    assertThat(http.readAllPages("/v1/dead-letters", "deadLetters"))
        .extracting(letter -> letter.path("runId").asText())
        .containsExactly("closed");
    assertThat(http.readAllPages("/v1/runs?workflow=producer", "runs")).hasSize(PAIR_COUNT);
  }

  @Test
  void timeoutsAreHeldUntilTheOperatorReleasesThem() throws Exception {
    TestHttp http = target.getHttp(0);
    WaitOptions overdue = WaitOptions.deadline(Instant.EPOCH).closeOnTimeout();
    Workflow<Integer, Boolean> order =
        (context, _) ->
            context.waitFor(EventKey.of("payment", byte[].class), overdue) instanceof TimedOut;
    try (Worker _ =
        Worker.builder(ConnectionOptions.of(target.getClientAddresses()))
            .register(WorkflowDefinition.of("order", Integer.class, order))
            .start()) {
      for (String runId : List.of("paid", "unpaid", "disputed")) {
        targetClient.start(runId, "order", 0);
        http.waitForOpenWait(runId);
      }
    }
    assertThat(http.send("paid", "payment", "r1", "{}").status()).isEqualTo(202);
    assertThat(http.get("/metrics").text()).contains("mailrun_timeouts_held 1");
    assertThat(target.runCommand("list", "--overdue", "--json").json().findValuesAsText("runId"))
        .containsExactlyInAnyOrder("unpaid", "disputed");

    targetClient.holdTimeouts("disputed");
    assertThat(target.runCommand("timeouts", "release", "--cluster").exitCode()).isZero();
    assertThat(http.send("unpaid", "payment", "r1", "{}").status()).isEqualTo(409);
    assertThat(targetClient.listRuns(RunFilter.ALL.withOverdueWait()))
        .extracting(RunInfo::runId)
        .containsExactly("disputed");
    assertThat(target.runCommand("describe", "disputed").output()).contains("held for this run");

    targetClient.releaseTimeouts("disputed");
    assertThat(http.send("disputed", "payment", "r1", "{}").status()).isEqualTo(409);
  }

  @Test
  void theRestoredClusterKeepsTheLongerRetentionAndShorterErasureTimeoutOfTheBackup() {
    assertThat(target.runCommand("cluster", "settings").output())
        .containsPattern("Run retention +90d")
        .containsPattern("Erasure timeout +2h");
  }

  @Test
  void clusterIsUnavailableUntilTheRestoreFinishes() {
    assertThat(replyDuringRestore.status()).as(replyDuringRestore.text()).isEqualTo(503);
  }

  @Test
  void clusterIsUnavailableBeforeTheRestoreBegins() {
    assertThat(repliesBeforeRestore).extracting(TestHttp.Reply::status).containsOnly(503);
  }

  @Test
  void repeatedRestoreKeepsSettingsThatWereLoweredSince() {
    assertThat(target.runCommand("cluster", "settings", "--run-quota=100MiB").exitCode()).isZero();
    String expected = target.runCommand("cluster", "settings").output();

    assertThat(target.runCommand("restore", file.toString()).exitCode()).isZero();

    assertThat(target.runCommand("cluster", "settings").output()).isEqualTo(expected);
  }

  @Test
  void repeatedRestoreChangesNothing() throws Exception {
    int sequence =
        target.getHttp(0).send(UNUSUAL_RUN_ID, "b", "new", "1").json().required("sequence").asInt();
    TestInstallation.Result result = target.runCommand("restore", file.toString());
    assertThat(result.exitCode()).isZero();
    assertThat(result.error()).as("rows would enter the logs again").doesNotContain("Loading");
    assertThat(countEvents(targetClient, UNUSUAL_RUN_ID)).isEqualTo(sequence);
  }

  @Test
  void clusterWithRunsRefusesARestoreAndStaysAvailable() throws Exception {
    TestInstallation.Result result = source.runCommand("restore", file.toString());
    assertThat(result.exitCode()).isEqualTo(ExitCode.FAILED);
    assertThat(result.error()).contains("restore into a newly formed cluster");
    assertThat(source.getHttp(0).readAllPages("/v1/runs", "runs")).isNotEmpty();
  }

  @Test
  void truncatedBackupIsRefused(@TempDir Path directory) throws Exception {
    byte[] content = Files.readAllBytes(file);
    Path truncated =
        Files.write(directory.resolve("half.zip"), Arrays.copyOf(content, content.length / 2));
    TestInstallation.Result result = target.runCommand("restore", truncated.toString());
    assertThat(result.exitCode()).isEqualTo(ExitCode.FAILED);
    assertThat(result.error()).contains("is incomplete or corrupt");
  }

  @Test
  void deliveriesWaitForTheConfirmationAndClientsDoNot() throws Exception {
    TestHttp http = target.getHttp(0);
    String path = "/v1/backups/b0";
    targetClient.start("receiver", "absent", 0);
    Workflow<Integer, Long> sender = (context, number) -> context.send("receiver", NUMBER, number);
    try (Worker worker =
        Worker.builder(ConnectionOptions.of(target.getClientAddresses()))
            .register(WorkflowDefinition.of("sender", Integer.class, sender))
            .start()) {
      assertThat(worker.awaitAttached(TestCluster.TIMEOUT)).isTrue();
      assertThat(http.requestWithRetry("PUT", path, "").status()).isEqualTo(200);
      targetClient.start("sender", "sender", 1);
      TestCluster.waitUntil(
          "the send is committed",
          () -> !http.get("/v1/runs/sender/history").json().path("entries").isEmpty());
      for (int index = 0; index < CLIENT_SEND_COUNT; index++) {
        assertThat(targetClient.send("receiver", NUMBER, 0))
            .isInstanceOf(SendResult.Accepted.class);
      }
      assertThat(http.post(path + "/snapshot", "").status()).isEqualTo(200);
      assertThat(http.post(path + "/confirm", "").status()).isEqualTo(200);
      assertThat(awaitResult("sender", Long.class)).isEqualTo(CLIENT_SEND_COUNT + 1);
    }
  }

  @Test
  void snapshotIsNotConfirmedAfterALeaderChange() throws Exception {
    TestHttp http = source.getHttp(2);
    TestCluster.waitUntil(
        "the node leads a partition",
        () -> {
          http.requestWithRetry("DELETE", "/v1/backups/b1", "");
          JsonNode session = http.requestWithRetry("PUT", "/v1/backups/b1", "").json();
          return !session.path("slotRanges").isEmpty()
              && http.post("/v1/backups/b1/snapshot", "").status() == 200;
        });
    assertThat(http.requestWithRetry("PUT", "/v1/backups/b2", "").summary())
        .isEqualTo("409 backup_in_progress");
    TestCluster.pause(source.getNode(2));
    try {
      // The listing needs a leader for every partition.
      assertThat(source.getHttp(0).readAllPages("/v1/runs", "runs")).isNotEmpty();
    } finally {
      TestCluster.resume(source.getNode(2));
    }
    assertThat(http.post("/v1/backups/b1/confirm", "").summary())
        .isEqualTo("409 backup_interrupted");
  }

  /** Sends 1, 2, 3... to its consumer until it is stopped, and returns the last number. */
  private static int produce(WorkflowContext context, int pair) {
    int number = 0;
    do {
      context.send("consumer-" + pair, NUMBER, ++number);
    } while (context.waitFor(STOP, WaitOptions.timeout(Duration.ZERO)) instanceof TimedOut);
    context.send("consumer-" + pair, STOP, 0);
    return number;
  }

  private static List<Integer> consume(WorkflowContext context, int unusedPair) {
    context.waitFor(STOP);
    return context.closeMailbox().stream().map(event -> event.payloadAs(Integer.class)).toList();
  }

  private static int sleep(WorkflowContext context, int seconds) {
    context.sleep(Duration.ofSeconds(seconds));
    return seconds;
  }

  private static Worker startWorker(TestCluster cluster) {
    return Worker.builder(ConnectionOptions.of(cluster.getClientAddresses()))
        .register(WorkflowDefinition.of("producer", Integer.class, BackupRestoreTest::produce))
        .register(WorkflowDefinition.of("consumer", Integer.class, BackupRestoreTest::consume))
        .register(WorkflowDefinition.of("sleeper", Integer.class, BackupRestoreTest::sleep))
        .start();
  }

  private static SendResult sendNumber(MailrunClient client, int number) {
    return client.send("inbox", NUMBER, number, ReferenceId.of("r" + number));
  }

  private static long countEvents(MailrunClient client, String runId) {
    return client.describe(runId).orElseThrow().eventCount();
  }

  private static <T> T awaitResult(String runId, Class<T> type) throws Exception {
    return targetClient.awaitResult(runId, type, TestCluster.TIMEOUT);
  }

  private static MailrunClient connect(TestCluster cluster) {
    return MailrunClient.builder(ConnectionOptions.of(cluster.getClientAddresses()))
        .requestTimeout(TestCluster.TIMEOUT)
        .build();
  }

  private static <T extends AutoCloseable> T register(T resource) {
    resources.add(resource);
    return resource;
  }
}
