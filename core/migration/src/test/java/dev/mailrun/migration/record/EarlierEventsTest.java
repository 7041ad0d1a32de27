package dev.mailrun.migration.record;

import static dev.mailrun.engine.Commands.createPayload;
import static dev.mailrun.engine.Commands.createSend;
import static dev.mailrun.engine.Commands.createStart;
import static dev.mailrun.engine.Commands.createWait;
import static dev.mailrun.protocol.DeadLetterCause.DEAD_LETTER_CAUSE_UNFINISHED;
import static dev.mailrun.protocol.DeadLetterCause.DEAD_LETTER_CAUSE_UNREAD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.mailrun.engine.EngineTestBase;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.item.Match;
import dev.mailrun.engine.retention.PayloadLifetimeTest;
import dev.mailrun.migration.EarlierPartitions;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Payload;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The payloads and dead letters that earlier state machine versions stored. */
class EarlierEventsTest extends EngineTestBase {
  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void payloadThatVersion2StoredIsComparedInFull(int laterReadCount) {
    Payload first = createPayload(PayloadLifetimeTest.FIRST_VALUE + " ".repeat(5_000));
    partition = EarlierPartitions.createPartition(mode, 2);
    run = partition.getRun("large");
    run.start(createStart("shipment").setInput(first));
    run.send(createSend("a", "r1").setPayload(first));
    for (int index = 0; index < laterReadCount; index++) {
      run.send("a", "later-" + index);
      run.openWait(createWait("a").setMaxEvents(2));
    }
    partition.runBackgroundWork();
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder());

    PayloadLifetimeTest.assertOnlySecondConflicts(
        run, first, createPayload(PayloadLifetimeTest.COLLIDING_VALUE + " ".repeat(5_000)));
    assertMatch(first, Match.EQUAL);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void conflictWithAPurgedPayloadIsUnknownIfOnlyItsCrcsMatch(int storingVersion) {
    Payload first = createPayload(PayloadLifetimeTest.FIRST_VALUE + " ".repeat(5_000));
    partition = EarlierPartitions.createPartition(mode, storingVersion);
    run = partition.getRun("large");
    run.start(createStart("shipment").setInput(first));
    run.send(createSend("a", "r1").setPayload(first));
    run.openWait(createWait("a"));
    run.complete();
    partition.now += PartitionEngine.DEFAULT_POLICY.getHistoryRetentionMs();
    partition.runBackgroundWork();
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder());

    Payload colliding = createPayload(PayloadLifetimeTest.COLLIDING_VALUE + " ".repeat(5_000));
    assertMatch(first, storingVersion == 2 ? Match.UNKNOWN : Match.EQUAL);
    assertMatch(colliding, storingVersion == 2 ? Match.UNKNOWN : Match.DIFFERENT);
    assertMatch(createPayload("other"), Match.DIFFERENT);
  }

  private void assertMatch(Payload payload, Match expected) {
    assertThat(
            List.of(
                run.send(createSend("a", "r1").setPayload(payload)),
                run.start(createStart("shipment").setInput(payload))))
        .extracting(CommandResult::getConflict, CommandResult::getConflictUnknown)
        .containsOnly(tuple(expected == Match.DIFFERENT, expected == Match.UNKNOWN));
  }

  @Test
  void conflictWithAnInputThatVersion1ReplacedIsUnknown() {
    partition = EarlierPartitions.createPartition(mode, 1);
    run = partition.startRun("order-17");
    run.continueAsNew();
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder());

    CommandResult result = run.start(createStart("shipment").setInput(createPayload("other")));
    assertThat(result.getConflict()).isFalse();
    assertThat(result.getConflictUnknown()).isTrue();
    assertThat(run.start(createStart("refund")).getConflict()).isTrue();
  }

  @Test
  void deadLettersOfVersion1AreCountedAndNeedForceIfTheyWereRead() {
    partition = EarlierPartitions.createPartition(1);
    run = partition.startRun("order-17");
    List.of("r1", "r2", "r3").forEach(referenceId -> run.send("payment", referenceId));
    run.openWait(createWait("payment"));
    run.terminate();
    partition.setPolicy(PartitionEngine.DEFAULT_POLICY.toBuilder());

    assertThat(partition.countIndexedDeadLetters()).isEqualTo(3);
    run.acknowledge(3);
    assertThat(partition.countIndexedDeadLetters()).isEqualTo(2);
    assertThat(partition.listDeadLetters(10))
        .extracting(letter -> letter.getEvent().getDeadLetter().getCause())
        .containsExactly(DEAD_LETTER_CAUSE_UNFINISHED, DEAD_LETTER_CAUSE_UNREAD);
  }
}
