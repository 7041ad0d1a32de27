package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.ReferenceId;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Replies, event deadlines and close policies through HTTP, the command line and the SDK, against
 * real nodes.
 */
class ReplyClusterTest extends SdkTestBase {
  private static final String WAIT = "?replyWaitMs=80000";
  private static final String GATE = "{'op':'wait','name':'gate'}";
  private static final String ANSWER = "{'op':'wait','name':'change','reply':{'ok':true}}";
  private static final String REPLIED = "'replyState':'replied','reply':{'ok':true}}";

  @TempDir static Path directory;
  private static TestHttp http;

  @BeforeAll
  static void startCluster() throws Exception {
    connectClient(TestCluster.start(directory, 3, 1));
    http = cluster.getHttp(0);
  }

  private static void startScript(String runId, String... operations) throws Exception {
    String input = "{'operations':[" + String.join(",", operations) + "]}";
    assertThat(http.startRun(runId, "script", input.replace('\'', '"')).status()).isIn(200, 201);
  }

  private static String format(TestHttp.Reply answer) {
    return answer.status() + " " + answer.text().replace('"', '\'');
  }

  @Test
  void waitingRequestsGetTheReplyOrTheEndOfTheRun() throws Exception {
    startScript("waiting", GATE, ANSWER, GATE);
    String path = "/v1/runs/waiting/events/";
    assertThat(format(http.post(path + "change?referenceId=a&replyWaitMs=20", "1")))
        .contains("'sequence':1,")
        .endsWith("'replyState':'pending','reply':null}");
    http.send("waiting", "other", "b", "1");

    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      var duplicate =
          executor.submit(() -> http.post(path + "change" + WAIT + "&referenceId=a", "1"));
      var read = executor.submit(() -> cluster.getHttp(1).get(path + "1/reply?waitMs=80000"));
      var unanswered = executor.submit(() -> cluster.getHttp(2).get(path + "2/reply?waitMs=80000"));
      http.send("waiting", "gate", "c", "1");

      assertThat(format(duplicate.get()))
          .startsWith("200 {'outcome':'duplicate'")
          .endsWith(REPLIED);
      assertThat(format(read.get())).isEqualTo("200 {" + REPLIED);
      assertThat(unanswered).isNotDone();
      http.send("waiting", "gate", "d", "1");
      assertThat(format(unanswered.get())).isEqualTo("200 {'replyState':'none','reply':null}");
    }
  }

  @Test
  void refusalsAndInvalidWaitsHaveNoReply() throws Exception {
    startScript("invalid", ANSWER);

    assertThat(http.post("/v1/runs/missing/events/change" + WAIT, "1").summary())
        .isEqualTo("404 run_not_found");
    assertThat(http.post("/v1/runs/invalid/events/change?replyWaitMs=-1", "1").status())
        .isEqualTo(400);
    assertThat(http.get("/v1/runs/invalid/events/1/reply?waitMs=80000").summary())
        .isEqualTo("404 event_not_found");
    assertThat(format(http.post("/v1/runs/invalid/events/change" + WAIT, "1")))
        .startsWith("202 {'outcome':'accepted','sequence':1,'referenceId':")
        .endsWith(REPLIED);
  }

  @Test
  void closedNameRefusesARequestAndTheParentsEndTerminatesItsChild() throws Exception {
    startScript(
        "parent",
        "{'op':'closeEventAt','name':'change','time':1000}",
        "{'op':'startChild','runId':'child','input':{'operations':["
            + GATE
            + "]},'parentClosePolicy':'terminate'}",
        GATE);
    http.waitForOpenWait("parent");
    assertThat(http.post("/v1/runs/parent/events/change" + WAIT, "1").summary())
        .isEqualTo("409 event_closed");
    assertThat(cluster.runCommand("history", "parent").output())
        .containsPattern("close_event_at change +1970-01-01T00:00:01Z")
        .contains("script child, terminate at close");

    http.send("parent", "gate", "a", "1");

    assertThat(http.waitForClose("child").at("/failure/message").asText())
        .isEqualTo("The parent run has closed");
  }

  @Test
  void bufferedRequestIsPendingUntilAHolderReplies() throws Exception {
    String target = "/v1/keys/parcel/events/change" + WAIT + "&referenceId=a&buffer=true";
    assertThat(format(http.post(target, "1"))).endsWith("'replyState':'pending','reply':null}");

    startScript("holder", "{'op':'claimKey','key':'parcel'}", ANSWER, GATE);
    http.waitForOpenWait("holder");

    assertThat(format(http.post(target, "1")))
        .contains("'duplicate','runId':'holder'")
        .endsWith(REPLIED);
  }

  @Test
  void commandLineAndSdkGetReplies() throws Exception {
    startScript("tools", ANSWER, ANSWER);

    assertThat(cluster.runCommand("send", "tools", "change", "--reply-wait=80s").output())
        .contains("event 1", "Reply: {\"ok\":true}");
    assertThat(
            cluster.runCommand("reply", "tools", "1", "--json").json().at("/reply/ok").asBoolean())
        .isTrue();
    assertThat(cluster.runCommand("history", "tools").output()).containsPattern("reply change +1");
    var change = EventKey.of("change", Integer.class);
    assertThat(
            client
                .request(
                    "tools", change, 1, ReferenceId.of("r"), JsonNode.class, TestCluster.TIMEOUT)
                .reply()
                .value())
        .hasToString("{\"ok\":true}");
  }
}
