package dev.mailrun.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.ClaimKey;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.KeyMember;
import dev.mailrun.protocol.KeyOperation;
import dev.mailrun.protocol.KeyRouting;
import dev.mailrun.protocol.Keys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class KeyServiceTest {
  private static final String KEY = "vessel";

  private final LeaderHarness harness = new LeaderHarness();

  @Test
  void deliveryToASubscriberWaitsForDiskSpace() {
    addMember(KeyOperation.KEY_OPERATION_SUBSCRIBE);
    harness.diskFull = true;
    queueEvent();
    assertThat(harness.router.deliveredRunIds).isEmpty();

    harness.diskFull = false;
    harness.advanceMillis(500);

    assertThat(harness.router.deliveredRunIds).containsExactly("0/member");
    assertThat(harness.router.lastDelivery.getDeliverKeyEvents().getIsFanOut()).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"KEY_OPERATION_CLAIM", "KEY_OPERATION_SUBSCRIBE"})
  void newMemberGetsItsBufferedEventsWithoutDiskSpace(KeyOperation operation) {
    queueEvent();
    harness.diskFull = true;
    addMember(operation);

    assertThat(harness.router.deliveredRunIds).containsExactly("0/member");
    assertThat(harness.router.lastDelivery.getDeliverKeyEvents().getIsFanOut()).isFalse();
  }

  private void addMember(KeyOperation operation) {
    var member = KeyMember.newBuilder().setRunId("0/member").setInstanceId(1).setClaimId(1);
    var claim =
        ClaimKey.newBuilder()
            .setOperation(operation)
            .setMember(member)
            .setDeliveryStamp(harness.getTime());
    harness.submit(
        Command.newBuilder().setRunId(Keys.formatRecordId(KEY)).setClaimKey(claim).build());
    harness.advanceMillis(500);
  }

  private void queueEvent() {
    Command send = Keys.createSend(KEY, TestCommands.createSend("").getSend().toBuilder(), true);
    var result = harness.submit(send);
    harness.advanceMillis(50);
    Command redirected = KeyRouting.findNextAttempt(send, result.get());
    if (redirected != null) {
      harness.submit(redirected);
    }
    harness.advanceMillis(500);
  }
}
