package dev.mailrun.engine.outbox;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_CLOSED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_NOT_FOUND;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_TASK_LOST;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.EngineTestBase;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.ResendDeadLetter;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.SlotRange;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A run sends to a receiver in another partition, whose log time is unrelated to its own. */
class AddresseesTest extends EngineTestBase {
  private static final long RETENTION_MILLIS = PartitionEngine.DEFAULT_POLICY.getRunRetentionMs();

  private TestPartition destination;
  private TestRun receiver;

  @BeforeEach
  void createDestination() {
    destination = mode.createPartition();
    receiver = destination.getRun("receiver");
  }

  @ParameterizedTest
  @ValueSource(longs = {-86_400_000, -45_000, -500, 0, 1, 500, 45_000, 86_400_000})
  void receiverThatStartedBeforeTheSendIsFoundWhateverTheClocksRead(long leadMillis) {
    setDestinationLead(leadMillis);
    destination.startRun("receiver");
    run.sendToRun("receiver", "a");

    assertThat(deliverAndGetResult()).isEqualTo(RESULT_CODE_ACCEPTED);
    assertThat(receiver.listEvents()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {-86_400_000, -500, 0, 500, 86_400_000})
  void receiverThatStartsAfterTheLookupGetsNoAttempt(long leadMillis) {
    setDestinationLead(leadMillis);
    run.sendToRun("receiver", "a");
    assertThat(run.peekDelivery().commands()).isEmpty();
    run.lookUpReceiver(destination);
    destination.startRun("receiver");

    assertThat(run.peekDelivery()).isNull();
    assertThat(deliverAndGetResult()).isEqualTo(RESULT_CODE_RUN_NOT_FOUND);
  }

  @Test
  void receiverThatStartsBetweenTheCommitAndTheLookupGetsTheEventOnce() {
    run.sendToRun("receiver", "a");
    setDestinationLead(1_000);
    destination.startRun("receiver");

    assertThat(deliverAndGetResult()).isEqualTo(RESULT_CODE_ACCEPTED);
    assertThat(receiver.listEvents()).hasSize(1);
  }

  @Test
  void sendToAnAbsentRunIsNotFoundAfterAnyDelay() {
    run.sendToRun("receiver", "a");
    partition.now += 2 * RETENTION_MILLIS;

    assertThat(deliverAndGetResult()).isEqualTo(RESULT_CODE_RUN_NOT_FOUND);
  }

  @Test
  void closedReceiverRefusesTheLookup() {
    destination.startRun("receiver").complete();
    run.sendToRun("receiver", "a");
    run.lookUpReceiver(destination);

    assertThat(run.peekDelivery()).isNull();
    assertThat(deliverAndGetResult()).isEqualTo(RESULT_CODE_RUN_CLOSED);
  }

  /** The sender's log time stands still, so no comparison of times can reveal the purge. */
  @Test
  void storedSendDoesNotReachTheSuccessorOfItsReceiver() {
    destination.startRun("receiver");
    run.sendToRun("receiver", "a");
    storeWithoutAnswerAndReplaceReceiver();

    assertThat(deliverAndGetResult()).isEqualTo(RESULT_CODE_UNKNOWN);
    assertThat(receiver.listEvents()).isEmpty();
  }

  @Test
  void storedResendDoesNotReachTheSuccessorOfItsTarget() {
    destination.startRun("receiver");
    run.send("a", "r1");
    run.complete();
    var resend =
        ResendDeadLetter.newBuilder().setSequence(1).setTargetRunId("receiver").setRequestToken(1);
    run.resend(resend);
    storeWithoutAnswerAndReplaceReceiver();
    deliverAll();

    assertThat(run.resend(resend).getCode()).isEqualTo(RESULT_CODE_UNKNOWN);
    assertThat(receiver.listEvents()).isEmpty();
  }

  @Test
  void secondLookupChangesNoBinding() {
    destination.startRun("receiver");
    run.sendToRun("receiver", "a");
    Command staleRefusal = run.peekDelivery().createBinding(run.runId(), RunResults.RUN_NOT_FOUND);
    run.lookUpReceiver(destination);

    assertThat(partition.apply(staleRefusal).getCode()).isEqualTo(RESULT_CODE_TASK_LOST);
    assertThat(deliverAndGetResult()).isEqualTo(RESULT_CODE_ACCEPTED);
  }

  @Test
  void nextSendLooksItsReceiverUpAgain() {
    destination.startRun("receiver");
    run.sendToRun("receiver", "a");
    deliverAll();
    replaceReceiver();
    run.sendToRun("receiver", "b");

    assertThat(deliverAndGetResult()).isEqualTo(RESULT_CODE_ACCEPTED);
    assertThat(receiver.listEvents()).singleElement().matches(event -> event.getName().equals("b"));
  }

  @Test
  void stampOmitsThePossibleLag() {
    partition.possibleLagMillis = RETENTION_MILLIS;
    run.startChild("child");

    assertThat(run.peekDelivery().command().getStart().getDeliveryStamp()).isEqualTo(partition.now);
  }

  private void setDestinationLead(long leadMillis) {
    destination.now += Math.max(leadMillis, 0);
    partition.now += Math.max(-leadMillis, 0);
  }

  private void storeWithoutAnswerAndReplaceReceiver() {
    run.lookUpReceiver(destination);
    assertThat(destination.apply(run.peekDelivery().command()).getCode())
        .isEqualTo(RESULT_CODE_ACCEPTED);
    partition.restart(SlotRange.ALL);
    replaceReceiver();
  }

  private void replaceReceiver() {
    receiver.closeMailbox();
    receiver.complete();
    destination.now += RETENTION_MILLIS;
    destination.runBackgroundWork();
    destination.startRun("receiver");
  }

  private ResultCode deliverAndGetResult() {
    deliverAll();
    return run.readHistory().getLast().getSendEvent().getResult();
  }

  private void deliverAll() {
    for (Delivery next = run.peekDelivery(); next != null; next = run.peekDelivery()) {
      if (next.lookup() != null) {
        run.lookUpReceiver(destination);
      } else {
        run.completeDelivery(next, destination.apply(next.command()));
      }
    }
  }
}
