package dev.mailrun.server.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.server.partition.NodeResults;
import dev.mailrun.server.partition.TestCommands;
import dev.mailrun.testing.ExpectedToFail;
import dev.mailrun.transport.ManualEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProposalWindowTest {
  private static final ByteString LARGE = ByteString.copyFrom(new byte[1 << 20]);

  private final ManualEventLoop loop = new ManualEventLoop();
  private final List<Command> proposed = new ArrayList<>();
  private final List<CommandResult> results = new ArrayList<>();
  private long propagationNanos;
  private final ProposalWindow window = new ProposalWindow(loop, () -> propagationNanos);
  private long logIdleNanos = loop.getNanoTime();

  @Test
  void smallSendDoesNotWaitBehindTheLargeSendsOfOtherRuns() {
    submitLargeSends(24);
    loop.advance(MILLISECONDS.toNanos(100));
    List<CommandResult> smallResults = new ArrayList<>();

    createGroup()
        .submitCommand(createSend("other", ByteString.EMPTY), this::appendToLog, smallResults::add);
    loop.advance(MILLISECONDS.toNanos(100));

    assertThat(smallResults).hasSize(1);
    loop.advance(MILLISECONDS.toNanos(24 * 20 - 190));
    assertThat(results).hasSize(24);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 150})
  void windowKeepsTheLogBusy(int propagationMillis) {
    propagationNanos = MILLISECONDS.toNanos(propagationMillis);
    submitLargeSends(1_000);

    loop.advance(MILLISECONDS.toNanos(1_000 * 20));

    assertThat(results).hasSizeGreaterThan(900);
  }

  @Test
  @ExpectedToFail(
      reason = "All partitions of a node share one window",
      messagePattern = "Expected size: 1 but was: 0")
  void unansweredSendsOfOnePartitionDelayNoLargeSendOfAnother() {
    for (int index = 0; index < 3; index++) {
      createGroup().submitCommand(createSend("stuck", LARGE), (_, _) -> {}, _ -> {});
    }

    submitLargeSends(1);
    loop.advance(MILLISECONDS.toNanos(250));

    assertThat(results).hasSize(1);
  }

  @Test
  void sendsToOneRunKeepTheirOrder() {
    submitLargeSends(4);
    List<Command> sends =
        List.of(
            createSend("run", LARGE),
            createSend("run", ByteString.EMPTY),
            createSend("run", LARGE.substring(0, 10_000)));

    sends.forEach(send -> createGroup().submitCommand(send, this::appendToLog, results::add));
    loop.advance(MILLISECONDS.toNanos(1_000));

    assertThat(proposed.subList(4, proposed.size())).isEqualTo(sends);
  }

  @Test
  void sendDoesNotOvertakeARefusedOneOfItsRequest() {
    submitLargeSends(4);
    ProposalWindow.CommandGroup group = createGroup();
    List<CommandResult> groupResults = new ArrayList<>();

    group.submitCommand(
        createSend("run", LARGE),
        (_, callback) -> callback.accept(NodeResults.NOT_LEADER),
        groupResults::add);
    group.submitCommand(createSend("run", ByteString.EMPTY), this::appendToLog, groupResults::add);
    loop.advance(MILLISECONDS.toNanos(1_000));

    assertThat(groupResults).containsExactly(NodeResults.NOT_LEADER, NodeResults.UNAVAILABLE);
    assertThat(proposed).hasSize(4);
  }

  @Test
  void sendThatExpiresWhileItWaitsIsNotProposed() {
    submitLargeSends(4);
    OptionalLong expiryNanos = OptionalLong.of(loop.getNanoTime() + 1);

    window
        .createGroup(() -> expiryNanos)
        .submitCommand(createSend("run", LARGE), this::appendToLog, results::add);
    loop.advance(MILLISECONDS.toNanos(1_000));

    assertThat(results).hasSize(5).containsOnlyOnce(NodeResults.UNAVAILABLE);
    assertThat(proposed).hasSize(4);
  }

  private ProposalWindow.CommandGroup createGroup() {
    return window.createGroup(OptionalLong::empty);
  }

  private void submitLargeSends(int count) {
    for (int index = 0; index < count; index++) {
      createGroup()
          .submitCommand(createSend("large-" + index, LARGE), this::appendToLog, results::add);
    }
  }

  /** A log that takes 20 ms for each MiB. */
  private void appendToLog(Command command, Consumer<CommandResult> callback) {
    proposed.add(command);
    long nowNanos = loop.getNanoTime();
    logIdleNanos =
        Math.max(logIdleNanos, nowNanos)
            + MILLISECONDS.toNanos(20) * command.getSerializedSize() / LARGE.size();
    loop.schedule(
        logIdleNanos - nowNanos + propagationNanos,
        () -> callback.accept(CommandResult.getDefaultInstance()));
  }

  private static Command createSend(String runId, ByteString payload) {
    Command.Builder send = TestCommands.createSend(runId).toBuilder();
    send.getSendBuilder().getPayloadBuilder().setData(payload);
    return send.build();
  }
}
