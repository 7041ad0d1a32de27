package dev.mailrun.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.cli.client.ApiClient;
import dev.mailrun.sdk.ChangeOptions;
import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.ReferenceId;
import dev.mailrun.sdk.ResendOptions;
import dev.mailrun.sdk.RunFilter;
import dev.mailrun.sdk.RunState;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.StepOptions;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.server.security.CredentialsDirectory;
import java.io.IOException;
import java.net.ConnectException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import javax.net.ssl.SSLSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two business units share three nodes and a gateway. Every token is added after their start. */
class SharedClusterTest {
  private static final EventKey<String> GO = EventKey.of("go", String.class);
  private static final String SECRET = "the-first-secret-of-the-shop";

  @TempDir static Path directory;
  private static CredentialsDirectory credentials;
  private static TestCluster cluster;
  private static Process gateway;
  private static HttpClient httpClient;

  /** Those of the nodes, and then that of the gateway. */
  private static final List<String> URLS = new ArrayList<>();

  @BeforeAll
  static void startCluster() throws Exception {
    credentials = new CredentialsDirectory(directory.resolve("credentials"));
    credentials.generate(List.of(), CredentialsDirectory.DEFAULT_VALIDITY);
    String webhooks = "--webhooks=" + writeWebhooks(SECRET);
    cluster = TestCluster.start(directory, 3, 0, credentials, List.of(webhooks));
    int port = TestPorts.findFreePorts(1);
    gateway =
        cluster
            .getInstallation()
            .createProcess(
                "gateway",
                "--port=" + port,
                webhooks,
                "--credentials=" + credentials.getNodeDirectory(),
                "--addresses=" + String.join(",", cluster.getClientAddresses()))
            .redirectError(directory.resolve("gateway.log").toFile())
            .start();
    IntStream.range(0, 3).forEach(index -> URLS.add(cluster.getLayout().getHttpUrl(index)));
    URLS.add("https://127.0.0.1:" + port);
    httpClient = createHttpClient();
    addToken("eu", "--rights=send,read,worker,operate", "--prefix=eu/");
    addToken("us", "--rights=send,read,worker,operate", "--prefix=us/");
    addToken("revoked", "--rights=send,read,worker");
    addToken("scraper", "--rights=metrics");
    waitOnEveryServer(
        "scraper",
        http -> http.get("/metrics").status() == 200 && http.get("/health/ready").status() == 200);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    gateway.destroyForcibly().waitFor();
    httpClient.shutdownNow();
    cluster.close();
  }

  @Test
  void eachUnitsWorkerExecutesOnlyItsRuns() throws Exception {
    Set<String> executedIds = ConcurrentHashMap.newKeySet();
    Workflow<Void, Boolean> handler = (context, _) -> executedIds.add(context.runId());
    try (MailrunClient admin = createClient("admin");
        MailrunClient eu = createClient("eu");
        Worker _ = startWorker("eu", "eu/ship", handler);
        Worker otherWorker = startWorker("us", "eu/ship", (_, _) -> executedIds.add("on us"))) {
      for (int index = 0; index < 20; index++) {
        admin.start("us/ship-" + index, "eu/ship", null);
        eu.start("eu/ship-" + index, "eu/ship", null);
      }
      for (int index = 0; index < 20; index++) {
        eu.awaitResult("eu/ship-" + index, Boolean.class, TestCluster.TIMEOUT);
      }

      assertThat(executedIds).hasSize(20).allMatch(id -> id.startsWith("eu/"));
      assertThat(otherWorker.awaitAttached(Duration.ZERO)).isFalse();
      assertThat(eu.countRuns(RunFilter.ALL.withWorkflow("eu/ship"))).isEqualTo(20);
      try (Worker _ = startWorker("worker", "eu/ship", handler)) {
        assertThat(admin.awaitResult("us/ship-0", Boolean.class, TestCluster.TIMEOUT)).isTrue();
      }
    }
  }

  @Test
  void aHandlerThatLeavesItsPrefixParks() throws Exception {
    Map<String, Consumer<WorkflowContext>> actions =
        Map.of(
            "eu/child", context -> context.startChild("us/child", "eu/leave", null, Void.class),
            "eu/send", context -> context.send("us/receiver", GO, ""),
            "eu/key", context -> context.claimKey("us/key"),
            "eu/limit",
                context ->
                    context.step("a", StepOptions.DEFAULT.withRateLimit("us/limit", 1), _ -> {}));
    try (MailrunClient eu = createClient("eu");
        MailrunClient us = createClient("us");
        Worker _ =
            startWorker(
                "eu",
                "eu/leave",
                (context, _) -> {
                  actions.get(context.runId()).accept(context);
                  return true;
                })) {
      us.start("us/receiver", "us/idle", null);
      for (String runId : actions.keySet()) {
        eu.start(runId, "eu/leave", null);
        TestCluster.waitUntil(
            runId + " parks", () -> eu.describe(runId).orElseThrow().state() == RunState.PARKED);
        assertThat(eu.describe(runId).orElseThrow().toString()).contains("cannot use \"us/");
      }
      assertThat(us.describe("us/child")).isEmpty();
      assertThat(us.listEvents("us/receiver")).isEmpty();
      assertThat(us.describeKey("us/key")).isEmpty();
    }
  }

  @Test
  void requestsAndListsStayInThePrefix() throws Exception {
    try (MailrunClient eu = createClient("eu");
        MailrunClient us = createClient("us")) {
      for (String runId : List.of("eu/lost", "us/lost")) {
        MailrunClient client = runId.startsWith("eu/") ? eu : us;
        client.start(runId, runId, null);
        client.send(runId, GO, "");
        client.terminate(runId, "");
      }
      assertThatThrownBy(() -> eu.describe("us/lost")).hasMessageContaining("prefix");
      assertThatThrownBy(() -> eu.start("eu/other", "us/lost", null))
          .hasMessageContaining("prefix");
      assertThat(eu.resendDeadLetter("eu/lost", 1, ResendOptions.to("us/lost")).toString())
          .contains("PERMISSION_DENIED");
      assertThat(
              List.of(
                  eu.listRuns(RunFilter.ALL).toList(),
                  eu.listDeadLetters().toList(),
                  eu.readChanges(null, ChangeOptions.ALL).changes()))
          .allSatisfy(
              list -> assertThat(list.toString()).contains("eu/lost").doesNotContain("us/lost"));
    }
    for (String url : List.of(URLS.getFirst(), URLS.getLast())) {
      TestHttp http = createHttp(url, "eu");
      for (String target : List.of("runs", "workflows", "dead-letters", "changes")) {
        assertThat(http.get("/v1/" + target).text()).contains("eu/lost").doesNotContain("us/lost");
      }
      for (String target :
          List.of(
              "/v1/runs/us%2Flost",
              "/v1/runs?workflow=us/lost", "/v1/run-count?workflow=us/lost", "/metrics")) {
        assertThat(http.get(target).summary()).as(target).isEqualTo("403 permission_denied");
      }
      String events =
          "{'events': [{'runId': 'us/lost', 'name': 'a'}, {'runId': 'eu/lost', 'name': 'a'}, {'key': 'us/key', 'name': 'a'}, {'key': 'eu/free', 'name': 'a'}]}";
      assertThat(postBatch(http, "/v1/events", events)).containsExactly("403", "409", "403", "404");
      assertThat(
              postBatch(
                  http,
                  "/v1/run-batches/cancel",
                  "{'runs': [{'runId': 'eu/none'}, {'runId': 'us/none'}]}"))
          .containsExactly("404", "403");
      assertThat(createHttp(url, "scraper").get("/v1/runs").status()).isEqualTo(403);
    }
    assertThat(runCommand("us", "list").output()).contains("us/lost").doesNotContain("eu/");
    assertThat(runCommand("us", "cancel", "eu/lost").error()).contains("permission_denied");
  }

  @Test
  void aKeyDoesNotLeadOutOfThePrefix() throws Exception {
    try (MailrunClient admin = createClient("admin");
        MailrunClient eu = createClient("eu");
        Worker _ =
            startWorker(
                "worker",
                "hold",
                (context, _) -> {
                  context.claimKey("eu/held-by-" + context.runId().charAt(0));
                  context.sleep(Duration.ofDays(1));
                  return true;
                })) {
      admin.start("us/holder", "hold", null);
      admin.start("eu/holder", "hold", null);
      for (String runId : List.of("us/holder", "eu/holder")) {
        TestCluster.waitUntil(runId + " sleeps", () -> admin.readHistory(runId).count() == 2);
      }

      assertThatThrownBy(() -> eu.describeKey("eu/held-by-u")).hasMessageContaining("prefix");
      assertThat(eu.sendToKey("eu/held-by-u", GO, "", ReferenceId.of("a")).toString())
          .contains("PERMISSION_DENIED")
          .doesNotContain("us/");
      assertThat(eu.sendToKey("eu/held-by-e", GO, "", ReferenceId.of("a")).toString())
          .contains("eu/holder");
      TestHttp http = createHttp(URLS.getLast(), "eu");
      assertThat(
              List.of(
                  http.get("/v1/keys/eu%2Fheld-by-u"),
                  http.post("/v1/keys/eu%2Fheld-by-u/events/a", "")))
          .allMatch(reply -> reply.status() == 403 && !reply.text().contains("us/"));
      assertThat(http.post("/v1/keys/eu%2Fheld-by-e/events/a", "").status()).isEqualTo(202);
      assertThat(admin.listEvents("us/holder")).isEmpty();
      assertThat(admin.listEvents("eu/holder")).hasSize(2);
    }
  }

  @Test
  void revocationSecretAndCertificateTakeEffectWithoutARestart() throws Exception {
    assertThat(postWebhook(createHttp(URLS.getLast(), "send"), SECRET, "us/order")).isEqualTo(403);
    assertThat(postWebhook(createHttp(URLS.getLast(), "send"), SECRET, "eu/order")).isEqualTo(202);
    try (MailrunClient client = createClient("revoked");
        Worker worker = startWorker("revoked", "revoked", (_, _) -> true);
        ExecutorService executor = Executors.newCachedThreadPool()) {
      assertThat(worker.awaitAttached(TestCluster.TIMEOUT)).isTrue();
      client.start("open", "idle", null);
      List<Future<?>> waits = new ArrayList<>();
      waits.add(executor.submit(() -> client.awaitResult("open", Void.class, TestCluster.TIMEOUT)));
      for (String url : URLS) {
        waits.add(
            executor.submit(
                () ->
                    createHttp(url, "revoked")
                        .requestWithRetry("GET", "/v1/runs/open?waitMs=30000", "")
                        .status()));
      }

      Path table = credentials.getNodeDirectory().resolve("tokens.conf");
      Files.writeString(table, Files.readString(table).replaceAll("revoked = .*", ""));
      writeWebhooks(SECRET + "-2");
      credentials.renewCertificate(List.of("renewed.test"), CredentialsDirectory.DEFAULT_VALIDITY);

      assertThatThrownBy(() -> waits.getFirst().get()).hasMessageContaining("token");
      for (Future<?> wait : waits.subList(1, waits.size())) {
        assertThat(wait.get()).isEqualTo(401);
      }
      for (String url : URLS.subList(0, 3)) {
        TestCluster.waitUntil(
            url + " has no worker",
            () -> createHttp(url, "scraper").get("/metrics").text().contains("mailrun_workers 0"));
      }
    }
    waitOnEveryServer(
        "send",
        http ->
            postWebhook(http, SECRET, "eu/order") == 403
                && postWebhook(http, SECRET + "-2", "eu/order") == 200);
    for (String url : URLS) {
      TestCluster.waitUntil(
          url + " has the new certificate",
          () -> {
            try (HttpClient client = createHttpClient()) {
              SSLSession session =
                  new TestHttp(client, url)
                      .get("/health/live")
                      .response()
                      .sslSession()
                      .orElseThrow();
              return session.getPeerCertificates()[0].toString().contains("renewed.test");
            }
          });
    }

    writeWebhooks("short");
    waitOnEveryServer(
        "scraper", http -> http.get("/metrics").text().contains("mailrun_credentials_invalid 1"));
    assertThat(postWebhook(createHttp(URLS.getLast(), "send"), SECRET + "-2", "eu/order"))
        .isEqualTo(200);
    assertThat(directory.resolve("gateway.log")).content().contains("Cannot reload the webhooks");
  }

  private interface HttpCondition {
    boolean isMet(TestHttp http) throws IOException, InterruptedException;
  }

  private static void waitOnEveryServer(String tokenName, HttpCondition condition)
      throws Exception {
    for (String url : URLS) {
      TestCluster.waitUntil(
          url + " has reloaded",
          () -> {
            try {
              return condition.isMet(createHttp(url, tokenName));
            } catch (ConnectException notListening) {
              return false;
            }
          });
    }
  }

  private static List<String> postBatch(TestHttp http, String target, String body)
      throws Exception {
    return http.post(target, body.replace('\'', '"')).json().findValuesAsText("status");
  }

  private static int postWebhook(TestHttp http, String secret, String runId)
      throws IOException, InterruptedException {
    byte[] body =
        "{\"order\": \"%s\", \"type\": \"a\", \"id\": 1}".formatted(runId).getBytes(UTF_8);
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(secret.getBytes(UTF_8), "HmacSHA256"));
      return http.request(
              "POST",
              "/v1/webhooks/shop",
              body,
              "X-Signature",
              HexFormat.of().formatHex(mac.doFinal(body)))
          .status();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Path writeWebhooks(String secret) throws IOException {
    return Files.writeString(
        directory.resolve("webhooks.conf"),
        """
      shop.secret = %s
      shop.prefix = eu/
      shop.signature-header = X-Signature
      shop.signature-format = hex
      shop.run-id-pointer = /order
      shop.event-name-pointer = /type
      shop.reference-pointer = /id
      shop.start-workflow = eu/idle
      """
            .formatted(secret));
  }

  private static void addToken(String name, String... options) {
    Stream<String> command =
        Stream.of("credentials", "add-token", directory.resolve("credentials").toString(), name);
    assertThat(
            TestCluster.runInProcess(
                    Stream.concat(command, Stream.of(options)).toArray(String[]::new))
                .exitCode())
        .isZero();
  }

  private static TestInstallation.Result runCommand(String tokenName, String... arguments) {
    Stream<String> options =
        Stream.of(
            "--ca-file=" + credentials.getCaFile(),
            "--token-file=" + credentials.getTokenFile(tokenName));
    return cluster.runCommand(Stream.concat(Stream.of(arguments), options).toArray(String[]::new));
  }

  private static Worker startWorker(
      String tokenName, String workflow, Workflow<Void, Boolean> handler) throws IOException {
    return Worker.builder(createOptions(tokenName))
        .buildId("test")
        .register(WorkflowDefinition.of(workflow, Void.class, handler))
        .start();
  }

  private static MailrunClient createClient(String tokenName) throws IOException {
    return MailrunClient.builder(createOptions(tokenName)).build();
  }

  private static ConnectionOptions createOptions(String tokenName) throws IOException {
    return ConnectionOptions.of(cluster.getClientAddresses())
        .withCaFile(credentials.getCaFile())
        .withAccessToken(readToken(tokenName));
  }

  private static HttpClient createHttpClient() throws IOException {
    return HttpClient.newBuilder()
        .sslContext(ApiClient.createTlsContext(credentials.getCaFile()))
        .build();
  }

  private static TestHttp createHttp(String url, String tokenName) throws IOException {
    return new TestHttp(httpClient, url, readToken(tokenName));
  }

  private static String readToken(String name) throws IOException {
    return Files.readString(credentials.getTokenFile(name)).strip();
  }
}
