package dev.mailrun.kafka;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_CLOSED;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

/** What the next owner of a partition learns from a commit. */
class RefusedOffsetsTest {
  private static final int MAX_LENGTH = 120;

  private Backlog backlog = new Backlog();

  private static ConsumerRecord<byte[], byte[]> createRecord(long offset, int leaderEpoch) {
    return new ConsumerRecord<>(
        "t",
        0,
        offset,
        0,
        TimestampType.CREATE_TIME,
        0,
        0,
        null,
        null,
        new RecordHeaders(),
        Optional.of(leaderEpoch));
  }

  private PendingRecord readRecord(long offset) {
    var pending = new PendingRecord(backlog, createRecord(offset, 3), null);
    backlog.addRecords(List.of(pending), new OffsetAndMetadata(offset + 1));
    return pending;
  }

  private void refuseRecord(PendingRecord pending, Runnable onCommit) {
    backlog.addRefusal(new RefusedOffsets.Refusal(pending, RESULT_CODE_RUN_CLOSED, onCommit));
  }

  private Backlog.Checkpoint commitBacklog() {
    Backlog.Checkpoint checkpoint = backlog.createCheckpoint(MAX_LENGTH);
    assertThat(checkpoint.refusedOffsets()).hasSizeLessThanOrEqualTo(MAX_LENGTH);
    backlog.handleCommit(checkpoint);
    return checkpoint;
  }

  @RepeatedTest(30)
  void noOwnerSendsACommittedRefusalOrSkipsARecordWithoutAnOutcome(RepetitionInfo repetition) {
    var random = new SplittableRandom(repetition.getCurrentRepetition());
    int endOffset = 600;
    Set<Long> refusedOffsets = new HashSet<>();
    Set<Long> completedOffsets = new HashSet<>();
    List<PendingRecord> sendable = new ArrayList<>();
    List<PendingRecord> deadLetters = new ArrayList<>();
    backlog.addRecords(List.of(), new OffsetAndMetadata(0));
    Backlog.Checkpoint committed = commitBacklog();
    for (int step = 0; step < 200_000 && committed.position().offset() < endOffset; step++) {
      int choice = random.nextInt(1_000);
      long offset = backlog.getReadPosition().offset();
      if (choice < 400 && offset < endOffset) {
        RefusedOffsets.Range range = backlog.findRefusedRange(createRecord(offset, 3));
        if (range == null) {
          assertThat(refusedOffsets).doesNotContain(offset);
          sendable.add(readRecord(offset));
        } else if (range.code() == null) {
          assertThat(completedOffsets).contains(offset);
          backlog.addRecords(List.of(), new OffsetAndMetadata(offset + 1));
        } else {
          assertThat(refusedOffsets).contains(offset);
          deadLetters.add(readRecord(offset));
        }
      } else if (choice < 600 && !sendable.isEmpty()) {
        PendingRecord pending = sendable.remove(random.nextInt(sendable.size()));
        if (random.nextBoolean()) {
          completedOffsets.add(pending.record.offset());
          backlog.completeRecord(pending);
        } else {
          refuseRecord(
              pending,
              () -> {
                refusedOffsets.add(pending.record.offset());
                deadLetters.add(pending);
              });
        }
      } else if (choice < 850 && !deadLetters.isEmpty()) {
        PendingRecord pending = deadLetters.remove(random.nextInt(deadLetters.size()));
        completedOffsets.add(pending.record.offset());
        backlog.completeRecord(pending);
      } else if (choice < 999) {
        committed = commitBacklog();
      } else {
        backlog = new Backlog();
        backlog.inheritRefusedOffsets(committed.refusedOffsets());
        backlog.addRecords(List.of(), committed.position());
        sendable.clear();
        deadLetters.clear();
      }
    }

    assertThat(completedOffsets).hasSize(endOffset);
  }

  @Test
  void anyNumberOfDeadLettersFitsBehindABlockedRecord() {
    readRecord(0);
    for (int offset = 1; offset < 2_000; offset += 2) {
      PendingRecord pending = readRecord(offset);
      refuseRecord(pending, () -> backlog.completeRecord(pending));
      backlog.completeRecord(readRecord(offset + 1));
      commitBacklog();
    }

    assertThat(backlog.getRecordCount()).isEqualTo(1);
    assertThat(commitBacklog().refusedOffsets()).isEqualTo("3,1+1999");
  }

  @Test
  void refusalsBehindEvictedRecordsLeaveRoomForThoseBeforeThem() {
    List<PendingRecord> waiting = LongStream.range(0, 50).mapToObj(this::readRecord).toList();
    var range = new TargetRecords.EvictedRange(50, 60, 3, 10);
    backlog.addRecords(List.of(waiting.getLast().createMarker(range)), new OffsetAndMetadata(60));
    for (int offset = 60; offset < 4_000; offset += 2) {
      refuseRecord(readRecord(offset), () -> {});
    }
    backlog.handleCommit(backlog.createCheckpoint(4_096));

    waiting.forEach(pending -> refuseRecord(pending, () -> {}));

    assertThat(backlog.createCheckpoint(4_096).refusals())
        .map(RefusedOffsets.Refusal::pending)
        .containsAll(waiting);
  }

  @Test
  void doesNotCoverTheNewRecordsOfATruncatedLog() {
    backlog.inheritRefusedOffsets("3,10+10,5+5");

    assertThat(backlog.findRefusedRange(createRecord(11, 3))).isNotNull();
    assertThat(backlog.findRefusedRange(createRecord(12, 4))).isNull();
    backlog.addRecords(List.of(), new OffsetAndMetadata(0));
    assertThat(commitBacklog().refusedOffsets()).isEqualTo("3,10+2");
  }
}
