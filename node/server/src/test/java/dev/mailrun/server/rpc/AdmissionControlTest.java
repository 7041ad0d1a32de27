package dev.mailrun.server.rpc;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OVERLOADED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.server.partition.LeaderHarness;
import dev.mailrun.server.partition.TestCommands;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdmissionControlTest {
  private static final int LIMIT = CommandLimit.BURST_FACTOR * CommandLimit.MIN_LIMIT;

  private final LeaderHarness harness = new LeaderHarness();
  private final AdmissionControl admission =
      new AdmissionControl(harness.partitions.getContext(), harness.dispatcher);
  private final AdmissionAccount account = new AdmissionAccount();
  private final Command send = TestCommands.createSend("run");

  @Test
  void commandBeyondTheLimitIsRefusedUntilAnotherIsReleased() {
    for (int count = 0; count < LIMIT; count++) {
      assertThat(admission.admitCommand(account, send, false)).isNull();
    }
    assertThat(admission.admitCommand(account, send, false))
        .extracting(CommandResult::getCode)
        .isEqualTo(RESULT_CODE_OVERLOADED);

    admission.releaseCommand(account, send.getSerializedSize());
    assertThat(admission.admitCommand(account, send, false)).isNull();
  }

  /** Submits {@code command} until it is refused, and returns how often it was admitted. */
  private int fillAccount(AdmissionAccount filled, Command command) {
    int count = 0;
    while (admission.admitCommand(filled, command, false) == null) {
      count++;
    }
    return count;
  }

  @Test
  void connectionThatIsReadLastGetsItsShareOfTheReserve() {
    List<AdmissionAccount> accounts = Stream.generate(AdmissionAccount::new).limit(8).toList();
    for (AdmissionAccount active : accounts) {
      assertThat(admission.admitCommand(active, send, false)).isNull();
      admission.releaseCommand(active, send.getSerializedSize());
    }

    List<Integer> counts = accounts.stream().map(next -> fillAccount(next, send)).toList();

    assertThat(counts.getFirst()).isEqualTo(LIMIT);
    assertThat(counts.subList(1, counts.size())).containsOnly(LIMIT / 8);
  }

  @Test
  void commandsInDoubtAreAdmittedBeyondTheShareUntilTheReserveIsFull() {
    fillAccount(account, send);

    for (int count = 0; count < LIMIT; count++) {
      assertThat(admission.admitCommand(account, send, /* isInDoubt= */ true)).isNull();
    }
    assertThat(admission.admitCommand(account, send, /* isInDoubt= */ true)).isNotNull();
  }

  @Test
  void manyConnectionsStayWithinTheReserve() {
    int total =
        Stream.generate(AdmissionAccount::new)
            .limit(1_000)
            .mapToInt(next -> fillAccount(next, send))
            .sum();

    assertThat(total).isEqualTo(2 * LIMIT);
  }

  @Test
  void largeCommandsOfOneConnectionLeaveRoomForAnother() {
    Command.Builder large = send.toBuilder();
    large.getSendBuilder().getPayloadBuilder().setData(ByteString.copyFrom(new byte[1 << 20]));

    assertThat(fillAccount(account, large.build())).isEqualTo(24);
    assertThat(fillAccount(new AdmissionAccount(), large.build())).isEqualTo(4);
    assertThat(admission.admitCommand(account, send, false)).isNull();
  }
}
