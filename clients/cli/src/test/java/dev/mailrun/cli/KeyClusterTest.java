package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.IfUnclaimed;
import dev.mailrun.sdk.KeySendResult;
import dev.mailrun.sdk.ReferenceId;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Keys through HTTP, the command line and the SDK, against real nodes. */
class KeyClusterTest extends SdkTestBase {
  private static final String WAIT = "{'op':'wait','name':'scan'}";
  private static final EventKey<Integer> SCAN = EventKey.of("scan", Integer.class);

  @TempDir static Path directory;
  private static TestHttp http;

  @BeforeAll
  static void startCluster() throws Exception {
    connectClient(TestCluster.start(directory, 3, 1, "--key-buffer-timeout=1h"));
    http = cluster.getHttp(0);
  }

  private static void startScript(String runId, String operation, String key, String rest)
      throws Exception {
    String input = "{'operations':[{'op':'%s','key':'%s'},%s]}".formatted(operation, key, rest);
    assertThat(http.startRun(runId, "script", input.replace('\'', '"')).status()).isIn(200, 201);
  }

  private static String format(TestHttp.Reply answer) {
    return answer.status() + " " + answer.text().replace('"', '\'');
  }

  private static TestHttp.Reply send(String key, String parameters) throws Exception {
    return http.post("/v1/keys/" + TestHttp.encode(key) + "/events/scan?" + parameters, "1");
  }

  @Test
  void keyPassesFromABufferThroughTwoHolders() throws Exception {
    String key = "dhl/00340 4";
    String path = "/v1/keys/" + TestHttp.encode(key);
    assertThat(send(key, "referenceId=a").summary()).isEqualTo("404 key_not_found");
    assertThat(http.get(path).summary()).isEqualTo("404 key_not_found");
    assertThat(format(send(key, "referenceId=a&buffer=true")))
        .isEqualTo("202 {'outcome':'queued','subscriberCount':0}");
    assertThat(format(http.get(path)))
        .isEqualTo("200 {'holder':null,'subscriberCount':0,'queuedCount':1}");

    startScript("first", "claimKey", key, WAIT + ",{'op':'wait','name':'scan','reply':7}");
    http.waitForOpenWait("first");
    assertThat(http.describeRun("first").at("/keys/0/key").asText()).isEqualTo(key);
    assertThat(format(http.get(path)))
        .isEqualTo("200 {'holder':'first','subscriberCount':0,'queuedCount':0}");
    assertThat(format(send(key, "referenceId=b&replyWaitMs=80000")))
        .isEqualTo(
            "202 {'outcome':'accepted','runId':'first','sequence':2,'replyState':'replied','reply':7}");
    http.waitForClose("first");
    assertThat(http.get(path).summary()).isEqualTo("404 key_not_found");

    startScript("second", "claimKey", key, WAIT);
    http.waitForOpenWait("second");
    assertThat(format(send(key, "referenceId=b")))
        .isEqualTo(
            "200 {'outcome':'duplicate','runId':'first','sequence':2,'conflict':false,'runStatus':'completed'}");
    assertThat(cluster.runCommand("key", key).output()).containsPattern("Holder:? +second");
    assertThat(cluster.runCommand("describe", "second").output()).contains(key);
    assertThat(cluster.runCommand("history", "second").output()).contains("claim " + key);
    assertThat(cluster.runCommand("send", "--key", key, "scan").output())
        .contains("Accepted as event 1 of run second");
    assertThat(http.listEventField("first", "referenceId")).containsExactly("a", "b");
  }

  @Test
  void everySubscriberGetsPipelinedEventsInOrder() throws Exception {
    List<String> runIds = IntStream.range(0, 20).mapToObj(index -> "subscriber-" + index).toList();
    for (String runId : runIds) {
      startScript(runId, "subscribe", "container", "{'op':'wait','name':'never'}");
    }
    for (String runId : runIds) {
      http.waitForOpenWait(runId);
    }
    List<String> referenceIds = IntStream.range(0, 300).mapToObj(Integer::toString).toList();

    List<CompletableFuture<KeySendResult>> results =
        referenceIds.stream()
            .map(
                id ->
                    client.sendToKeyAsync(
                        "container", SCAN, 1, ReferenceId.of(id), IfUnclaimed.REFUSE))
            .toList();

    assertThat(results)
        .map(CompletableFuture::join)
        .noneMatch(KeySendResult.Refused.class::isInstance);
    TestCluster.waitUntil(
        "the queue is empty",
        () -> client.describeKey("container").orElseThrow().queuedCount() == 0);
    for (String runId : runIds) {
      assertThat(http.listEventField(runId, "referenceId")).isEqualTo(referenceIds);
    }
  }

  @Test
  void bufferTimeoutIsAClusterSetting() throws Exception {
    assertThat(cluster.runCommand("cluster", "settings").output())
        .containsPattern("Key buffer timeout:? +1h");
    cluster.runCommand("cluster", "settings", "--key-buffer-timeout=50ms");
    String key = "k".repeat(512);
    send(key, "referenceId=a&buffer=true");
    cluster.runCommand("cluster", "settings", "--key-buffer-timeout=1h");

    TestCluster.waitUntil(
        "the event is a dead letter",
        () -> http.get("/v1/dead-letters").text().contains("\"key\":\"" + key));
    String runId = "mailrun:key:" + key;
    assertThat(http.get(TestHttp.getRunPath(runId) + "/events/1/payload").text()).isEqualTo("1");
    assertThat(cluster.runCommand("dead-letters", "acknowledge", runId, "1").output())
        .contains("Acknowledged");
    assertThat(send(key + "k", "").status()).isEqualTo(400);
    assertThat(http.startRun("mailrun:key:a", "script", "{}").status()).isEqualTo(400);
  }
}
