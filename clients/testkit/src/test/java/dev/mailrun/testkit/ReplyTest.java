package dev.mailrun.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.protocol.Limits;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.KeyRequestResult;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.ReferenceId;
import dev.mailrun.sdk.Reply;
import dev.mailrun.sdk.RequestResult;
import dev.mailrun.sdk.RunState;
import dev.mailrun.sdk.SendResult;
import dev.mailrun.sdk.workflow.Received;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ReplyTest {
  record Decision(boolean accepted, String address) {}

  private static final EventKey<String> CHANGE = EventKey.of("change", String.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final TestEnvironment environment = new TestEnvironment();
  private final MailrunClient client = environment.getClient();

  private static WorkflowDefinition<Void> define(Workflow<Void, ?> handler) {
    return WorkflowDefinition.of("shipment", Void.class, handler);
  }

  private void startRun(Workflow<Void, ?> handler) {
    environment.register(define(handler));
    client.start("run", "shipment", null);
  }

  private RequestResult<Decision> requestChange(String address) {
    return client.request("run", CHANGE, address, ReferenceId.of(address), Decision.class, TIMEOUT);
  }

  private Reply<Decision> awaitReply(long sequence) {
    return client.awaitReply("run", sequence, Decision.class, TIMEOUT);
  }

  private static Reply<Decision> createAcceptance(String address) {
    return new Reply<>(Reply.State.REPLIED, new Decision(true, address));
  }

  private static void acceptChange(Received<String> change) {
    change.reply(new Decision(true, change.payload()));
  }

  @Test
  void replyIsPendingUntilTheHandlerAnswersAndRepeatsForADuplicate() {
    startRun(
        (context, input) -> {
          Received<String> change = context.waitFor(CHANGE);
          context.sleep(Duration.ofHours(1));
          acceptChange(change);
          return context.waitFor(CHANGE).payload();
        });
    assertThat(requestChange("Oslo"))
        .isEqualTo(
            new RequestResult<>(
                new SendResult.Accepted(1), new Reply<>(Reply.State.PENDING, null)));

    environment.advanceTime(Duration.ofHours(1));
    assertThat(awaitReply(1)).isEqualTo(createAcceptance("Oslo"));
    assertThat(requestChange("Bergen").reply().state()).isEqualTo(Reply.State.NONE);
    assertThat(requestChange("Oslo").send()).isInstanceOf(SendResult.Duplicate.class);
    assertThat(requestChange("Oslo").reply()).isEqualTo(createAcceptance("Oslo"));
    assertThat(requestChange("Bodø").send()).isInstanceOf(SendResult.Refused.class);

    environment.advanceTime(Duration.ofDays(3));
    assertThat(requestChange("Oslo").reply().state()).isEqualTo(Reply.State.EXPIRED);
  }

  @Test
  void senderGetsTheReplyOfACommitThatContinuesAsNew() {
    startRun(
        (context, input) -> {
          acceptChange(context.waitFor(CHANGE));
          return context.continueAsNew(null);
        });

    assertThat(requestChange("Oslo").reply()).isEqualTo(createAcceptance("Oslo"));
    environment.advanceTime(Duration.ofMinutes(2));
    assertThat(awaitReply(1).state()).isEqualTo(Reply.State.EXPIRED);
  }

  @Test
  void replyIsDurableBeforeTheNextStepStarts() throws Exception {
    startRun(
        (context, input) -> {
          acceptChange(context.waitFor(CHANGE));
          return context.step("read", String.class, step -> awaitReply(1).state().name());
        });
    client.send("run", CHANGE, "Oslo");

    assertThat(client.awaitResult("run", String.class, TIMEOUT)).isEqualTo("REPLIED");
  }

  @Test
  void oversizedReplyParksTheRunAndCannotBeCaught() {
    startRun(
        (context, input) -> {
          Received<String> change = context.waitFor(CHANGE);
          try {
            change.reply(new byte[Limits.MAX_PAYLOAD_BYTES + 1]);
          } catch (RuntimeException e) {
            return "caught";
          }
          return "replied";
        });

    assertThatThrownBy(() -> requestChange("Oslo"))
        .hasMessageContaining("the reply has 1048577 bytes");
    assertThat(client.describe("run").orElseThrow().state()).isEqualTo(RunState.PARKED);
  }

  @Test
  void replayThatAnswersAnotherEventParksTheRun() {
    var answeredIndex = new AtomicInteger();
    startRun(
        (context, input) -> {
          var changes = List.of(context.waitFor(CHANGE), context.waitFor(CHANGE));
          acceptChange(changes.get(answeredIndex.get()));
          return context.waitFor(CHANGE).payload();
        });
    requestChange("Oslo");
    requestChange("Bergen");

    answeredIndex.set(1);

    assertThatThrownBy(() -> requestChange("Bodø"))
        .hasMessageContaining(
            "recorded reply marker \"change\" = 1, attempted reply marker \"change\" = 2");
  }

  @Test
  void duplicateAtAKeyGetsTheReplyOfTheEarlierHolder() {
    startRun(
        (context, input) -> {
          context.claimKey("parcel");
          context.waitFor(CHANGE).reply(context.runId());
          return true;
        });
    assertThat(requestToKey("a").reply().value()).isEqualTo("run");
    assertThat(requestToKey("b").reply().state()).isEqualTo(Reply.State.NONE);
    environment.advanceTime(Duration.ofDays(1));
    client.start("next", "shipment", null);

    assertThat(requestToKey("a").reply().value()).isEqualTo("run");
    assertThat(requestToKey("b").reply().value()).isEqualTo("next");

    environment.advanceTime(Duration.ofDays(29).plusHours(1));
    assertThat(client.describe("run")).isEmpty();
    assertThat(requestToKey("a").reply().state()).isEqualTo(Reply.State.EXPIRED);
  }

  private KeyRequestResult<String> requestToKey(String referenceId) {
    return client.requestToKey(
        "parcel", CHANGE, "Oslo", ReferenceId.of(referenceId), String.class, TIMEOUT);
  }

  @Test
  void invalidTimeoutSendsNothing() {
    startRun((context, input) -> context.waitFor(CHANGE).payload());

    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                client.request(
                    "run", CHANGE, "Oslo", ReferenceId.of("r"), String.class, Duration.ofHours(1)))
        .withMessageContaining("300000 ms");
    assertThat(client.listEvents("run")).isEmpty();
  }
}
