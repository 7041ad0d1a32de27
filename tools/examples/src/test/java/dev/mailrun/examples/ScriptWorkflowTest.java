package dev.mailrun.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.ReferenceId;
import dev.mailrun.sdk.Reply;
import dev.mailrun.sdk.RunState;
import dev.mailrun.testkit.TestEnvironment;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScriptWorkflowTest {
  private static final EventKey<byte[]> SCAN = EventKey.of("scan", byte[].class);

  private final TestEnvironment environment =
      new TestEnvironment().register(ExampleWorkflows.SCRIPT);
  private final MailrunClient client = environment.getClient();

  private void startScript(String runId, String operations) {
    client.start(runId, "script", encodeJson("{'operations':[" + operations + "]}"));
  }

  private static byte[] encodeJson(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }

  private String getResults(String runId) throws Exception {
    return client
        .awaitResult(runId, JsonNode.class, Duration.ZERO)
        .get("results")
        .toString()
        .replace('"', '\'');
  }

  @Test
  void waitsReturnEventsAndTimeouts() throws Exception {
    String wait = "{'op':'wait','name':'scan'},";
    startScript("a", wait.repeat(3) + "{'op':'wait','name':'scan','timeoutMs':50}");

    client.send("a", SCAN, encodeJson("{'weight':1.5}"), ReferenceId.of("1"));
    client.send("a", SCAN, encodeJson("not JSON"), ReferenceId.of("2"));
    client.send("a", SCAN, new byte[0], ReferenceId.of("3"));
    environment.advanceTime(Duration.ofMillis(50));

    assertThat(getResults("a"))
        .isEqualTo(
            "[{'type':'event','sequence':1,'payload':{'weight':1.5}},"
                + "{'type':'event','sequence':2,'payload':'not JSON'},"
                + "{'type':'event','sequence':3,'payload':''},{'type':'timeout'}]");
  }

  @Test
  void waitRepliesOnlyIfItHasAReply() {
    String waits = "{'op':'wait','name':'scan','reply':{'ok':true}},{'op':'wait','name':'scan'}";
    startScript("a", "{'op':'startChild','runId':'b','input':{'operations':[" + waits + "]}}");
    client.send("b", SCAN, new byte[0]);
    client.send("b", SCAN, new byte[0]);

    assertThat(client.awaitReply("b", 1, JsonNode.class, Duration.ZERO).value())
        .hasToString("{\"ok\":true}");
    assertThat(client.awaitReply("b", 2, JsonNode.class, Duration.ZERO).state())
        .isEqualTo(Reply.State.NONE);
  }

  @Test
  void closeEventAtEndsAWaitWithoutATimeout() throws Exception {
    long time = environment.getTime().toEpochMilli() + 50;
    startScript(
        "a", "{'op':'closeEventAt','name':'scan','time':" + time + "},{'op':'wait','name':'scan'}");
    environment.advanceTime(Duration.ofMillis(50));

    assertThat(getResults("a")).isEqualTo("[{},{'type':'timeout'}]");
  }

  @ParameterizedTest
  @CsvSource({"abandon, RUNNING", "CANCEL, CANCELLED", "terminate, CANCELLED"})
  void parentClosePolicyActsOnAWaitingChild(String policy, RunState expected) {
    String input = "{'operations':[{'op':'wait','name':'scan'}]}";
    startScript(
        "a",
        "{'op':'startChild','runId':'b','input':"
            + input
            + ",'parentClosePolicy':'"
            + policy
            + "'}");

    assertThat(client.describe("b").orElseThrow().state()).isEqualTo(expected);
  }

  @Test
  void childExecutesItsOwnScript() throws Exception {
    startScript(
        "a", "{'op':'startChild','runId':'b','input':{'operations':[{'op':'step','name':'s'}]}}");

    assertThat(getResults("a")).isEqualTo("[{}]");
    assertThat(getResults("b")).matches("\\[\\{'idempotencyKey':'.{36}','startedAt':\\d+}]");
  }

  @Test
  void setLabelLabelsTheRun() throws Exception {
    startScript("a", "{'op':'setLabel','name':'customer','value':'acme'}");

    assertThat(getResults("a")).isEqualTo("[{}]");
    assertThat(client.describe("a").orElseThrow().labels()).containsEntry("customer", "acme");
  }

  @Test
  void stepFailsTheRunBeforeFailUntil() {
    startScript("a", "{'op':'step','name':'s','failUntil':" + Long.MAX_VALUE + "}");

    assertThat(client.describe("a").orElseThrow().state()).isEqualTo(RunState.FAILED);
  }
}
