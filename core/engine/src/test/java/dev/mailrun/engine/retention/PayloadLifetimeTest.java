package dev.mailrun.engine.retention;

import static dev.mailrun.engine.Commands.createPayload;
import static dev.mailrun.engine.Commands.createSend;
import static dev.mailrun.engine.Commands.createStart;
import static dev.mailrun.engine.Commands.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.EngineTestBase;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestRun;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.ResendDeadLetter;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Payloads are deleted when nothing needs them, and duplicates are still compared with them. */
public class PayloadLifetimeTest extends EngineTestBase {
  /** Two values of one length that have the same CRC-32 and CRC-32C at any offset. */
  public static final String FIRST_VALUE = "000000000000000000000000";

  public static final String COLLIDING_VALUE = "423332302216253007322000";

  @ParameterizedTest
  @ValueSource(ints = {0, 5_000})
  void payloadWithEqualCrcsIsAConflictBeforeAndAfterThePurge(int paddingBytes) {
    Payload first = createPayload(FIRST_VALUE + " ".repeat(paddingBytes));
    Payload colliding = createPayload(COLLIDING_VALUE + " ".repeat(paddingBytes));
    run = partition.getRun("large");
    run.start(createStart("shipment").setInput(first));
    run.send(createSend("a", "r1").setPayload(first));
    assertOnlySecondConflicts(run, first, colliding);

    run.openWait(createWait("a"));
    run.complete();
    passHistoryRetention();
    assertThat(run.getEvent(1).hasPayload()).isFalse();
    assertOnlySecondConflicts(run, first, colliding);
  }

  @Test
  void deadLetterThatIsResolvedAfterTheHistoryRetentionLosesItsPayload() {
    List.of("r1", "r2", "r3").forEach(referenceId -> run.send("payment", referenceId));
    run.complete();
    passHistoryRetention();
    run.acknowledge(1);
    run.resend(
        ResendDeadLetter.newBuilder()
            .setSequence(2)
            .setTargetRunId("target")
            .setStartWorkflow("refund")
            .setRequestToken(1));
    partition.runBackgroundWork();

    assertThat(List.of(1, 2, 3)).map(this::hasPayload).containsExactly(false, false, true);
    assertThat(partition.getRun("target").getEvent(1).hasPayload()).isTrue();
  }

  @Test
  void drainedEventsOfAnEarlierGenerationLoseTheirPayloadsWithTheNextEventWait() {
    for (int index = 0; index < 600; index++) {
      run.send("payment", "r" + index);
    }
    run.closeMailbox();
    run.continueAsNew();
    partition.runBackgroundWork();
    assertThat(List.of(1, 600)).allMatch(this::hasPayload);

    run.openWait(createWait("payment"));
    partition.runBackgroundWork();
    assertThat(List.of(1, 600)).as("a reset may still discard the wait").allMatch(this::hasPayload);

    run.continueAsNew();
    partition.runBackgroundWork();
    assertThat(List.of(1, 300, 600)).noneMatch(this::hasPayload);
  }

  @Test
  void eventsThatTheCurrentGenerationDrainedKeepTheirPayloads() {
    for (int index = 0; index <= Limits.MAX_OUTCOME_EVENTS; index++) {
      run.send("payment", "r" + index);
    }
    run.closeMailbox();
    run.continueAsNew();
    run.closeMailbox();
    run.openWait(createWait("payment"));
    partition.runBackgroundWork();

    assertThat(hasPayload(Limits.MAX_OUTCOME_EVENTS)).isFalse();
    assertThat(hasPayload(Limits.MAX_OUTCOME_EVENTS + 1)).isTrue();
  }

  private boolean hasPayload(int sequence) {
    return run.getEvent(sequence).hasPayload();
  }

  private void passHistoryRetention() {
    partition.now += PartitionEngine.DEFAULT_POLICY.getHistoryRetentionMs();
    partition.runBackgroundWork();
  }

  public static void assertOnlySecondConflicts(TestRun run, Payload first, Payload second) {
    assertThat(run.send(createSend("a", "r1").setPayload(first)).getConflict()).isFalse();
    assertThat(run.send(createSend("a", "r1").setPayload(second)).getConflict()).isTrue();
    assertThat(run.start(createStart("shipment").setInput(first)).getConflict()).isFalse();
    assertThat(run.start(createStart("shipment").setInput(second)).getConflict()).isTrue();
  }
}
