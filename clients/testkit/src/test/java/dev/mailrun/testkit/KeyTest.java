package dev.mailrun.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.sdk.DeadLetterInfo;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.IfUnclaimed;
import dev.mailrun.sdk.KeyInfo;
import dev.mailrun.sdk.KeySendResult;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.ReferenceId;
import dev.mailrun.sdk.ResendOptions;
import dev.mailrun.sdk.SendResult;
import dev.mailrun.sdk.workflow.Received;
import dev.mailrun.sdk.workflow.SendRefusedException;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class KeyTest {
  private static final EventKey<String> SCAN = EventKey.of("scan", String.class);
  private static final WorkflowDefinition<String> HOLDER =
      WorkflowDefinition.of(
          "holder",
          String.class,
          (context, key) -> {
            context.claimKey(key);
            Received<String> scan = context.waitFor(SCAN);
            return scan.key().orElseThrow() + " " + scan.payload();
          });
  private static final WorkflowDefinition<String> SUBSCRIBER =
      WorkflowDefinition.of(
          "subscriber",
          String.class,
          (context, key) -> {
            context.subscribe(key);
            String scan = context.waitFor(SCAN).payload();
            context.releaseKey(key);
            return scan;
          });
  private static final WorkflowDefinition<String> SENDER =
      WorkflowDefinition.of(
          "sender",
          String.class,
          (context, key) -> {
            try {
              context.sendToKey(key, SCAN, "from a run");
              return "sent";
            } catch (SendRefusedException e) {
              context.sendToKey(key, SCAN, "buffered", IfUnclaimed.BUFFER);
              return e.code();
            }
          });

  private final TestEnvironment environment =
      new TestEnvironment().register(HOLDER, SUBSCRIBER, SENDER);
  private final MailrunClient client = environment.getClient();

  private KeySendResult send(String key, String referenceId, IfUnclaimed ifUnclaimed) {
    return client.sendToKey(
        key, SCAN, "at " + referenceId, ReferenceId.of(referenceId), ifUnclaimed);
  }

  private String getResult(String runId) throws Exception {
    return client.awaitResult(runId, String.class, Duration.ZERO);
  }

  @Test
  void holderGetsTheEventAndItsRetryIsADuplicate() throws Exception {
    client.start("a", "holder", "k");
    client.start("rival", "holder", "k");
    assertThat(client.describe("rival").orElseThrow().failure().orElseThrow().type())
        .endsWith("KeyInUseException");
    assertThat(client.describeKey("k")).contains(new KeyInfo(Optional.of("a"), 0, 0));
    new HistoryReplayer(HOLDER).replayJson(environment.exportHistory("a"));

    assertThat(send("k", "1", IfUnclaimed.REFUSE)).isEqualTo(new KeySendResult.Accepted("a", 1));

    assertThat(getResult("a")).isEqualTo("k at 1");
    assertThat(client.describeKey("k")).isEmpty();
    client.start("b", "holder", "k");
    assertThat(send("k", "1", IfUnclaimed.REFUSE))
        .isEqualTo(new KeySendResult.Duplicate(Optional.of("a"), 1, false));
  }

  @Test
  void subscribersGetEachEvent() throws Exception {
    List.of("a", "b", "c").forEach(runId -> client.start(runId, "subscriber", "k"));

    assertThat(send("k", "1", IfUnclaimed.REFUSE)).isEqualTo(new KeySendResult.Queued(3));

    assertThat(List.of(getResult("a"), getResult("b"), getResult("c"))).containsOnly("at 1");
    assertThat(client.describeKey("k")).isEmpty();
  }

  @Test
  void handlerSendsToAKey() throws Exception {
    client.start("early", "sender", "k");
    client.start("a", "holder", "k");
    client.start("b", "holder", "k");
    client.start("late", "sender", "k");

    assertThat(List.of(getResult("early"), getResult("a"), getResult("late"), getResult("b")))
        .containsExactly("key_not_found", "k buffered", "sent", "k from a run");
  }

  @Test
  void expiredEventOfTheLongestKeyCanBeResentToARun() {
    String key = "k".repeat(512);
    assertThat(send(key, "1", IfUnclaimed.BUFFER)).isEqualTo(new KeySendResult.Queued(0));
    environment.advanceTime(Duration.ofHours(24));
    client.start("a", "subscriber", "other");

    DeadLetterInfo letter = client.listDeadLetters().findFirst().orElseThrow();

    assertThat(letter.event().key()).contains(key);
    assertThat(client.resendDeadLetter(letter.runId(), 1, ResendOptions.to("a")))
        .isEqualTo(new SendResult.Accepted(1));
    assertThat(client.listDeadLetters()).isEmpty();
  }
}
