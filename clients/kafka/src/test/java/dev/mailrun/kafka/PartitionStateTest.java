package dev.mailrun.kafka;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.kafka.AssignedPartition.Stall;
import dev.mailrun.kafka.TopicInspector.Sample;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Where a partition starts, what it commits, and its lag. */
class PartitionStateTest {
  private static final Sample SAMPLE = createSample(null, 0);

  private final Backlog backlog = new Backlog();
  private final LagEstimator lag = new LagEstimator(backlog);

  private static Sample createSample(OffsetAndMetadata committed, long timeNanos) {
    return new Sample("cluster/topic", 10, 100, 100, committed, 0, timeNanos);
  }

  private static AssignedPartition assignPartition(OffsetAndMetadata committed) {
    var partition = new AssignedPartition(new TopicPartition("t", 0), new ConnectorMetrics());
    partition.inheritCommit(createSample(committed, 0));
    partition.backlog.addRecords(List.of(), new OffsetAndMetadata(50));
    return partition;
  }

  private PendingRecord readRecord(long offset, long timestamp) {
    var record =
        new ConsumerRecord<byte[], byte[]>(
            "t",
            0,
            offset,
            timestamp,
            TimestampType.CREATE_TIME,
            0,
            0,
            null,
            null,
            new RecordHeaders(),
            Optional.of(7));
    var pending = new PendingRecord(backlog, record, null);
    backlog.addRecords(List.of(pending), new OffsetAndMetadata(offset + 1));
    return pending;
  }

  @ParameterizedTest
  @CsvSource({
    "cluster/topic, 50",
    "'', 50",
    "source/other, 50",
    "cluster/deleted, 10",
    "mailrun-2;cluster/topic;m;;;, 50",
    "mailrun-2;cluster/deleted;m;;;, 10"
  })
  void trustsACommittedOffsetUnlessItBelongsToADeletedTopic(String metadata, long expectedOffset) {
    var start =
        AssignedPartition.chooseStart(
            new AssignedPartition.Assigned(), new OffsetAndMetadata(50, metadata), SAMPLE);

    assertThat(start.position().offset()).isEqualTo(expectedOffset);
    assertThat(start.resetMessage() == null).isEqualTo(expectedOffset == 50);
  }

  @Test
  void reportsDeletedRecordsIfTheGroupHasNoOffset() {
    var start = AssignedPartition.chooseStart(new AssignedPartition.Assigned(), null, SAMPLE);

    assertThat(start.position().offset()).isEqualTo(10);
    assertThat(start.resetMessage()).contains("The offsets 0 to 9 were deleted");
  }

  @Test
  void theLeaseOfAFormerOwnerEndsBeforeTheNextOwnerIsExclusive() {
    long startNanos = System.nanoTime();
    AssignedPartition former = assignPartition(null);
    assertThat(former.backlog.lease.isValid(startNanos)).isFalse();
    AssignedPartition.Commit formerCommit = former.findNewCommit("m", false, 4_096);
    former.handleCommit(formerCommit, startNanos);
    // Release 0.4.0 would take this prefix for that of a deleted topic.
    assertThat(formerCommit.offset().metadata()).doesNotStartWith("cluster/");
    former.renewLease(createSample(formerCommit.offset(), startNanos + 1));

    AssignedPartition next = assignPartition(formerCommit.offset());
    AssignedPartition.Commit nextCommit = next.findNewCommit("m", false, 4_096);
    next.handleCommit(nextCommit, startNanos);
    former.renewLease(createSample(nextCommit.offset(), startNanos + 2));
    long endNanos = startNanos + 1 + Lease.DURATION_NANOS;
    assertThat(former.backlog.lease.isValid(endNanos - 1)).isTrue();
    assertThat(former.backlog.lease.isValid(endNanos)).isFalse();
    assertThat(next.backlog.lease.isExclusive(endNanos + RemoteCluster.REQUEST_TIMEOUT_NANOS - 1))
        .isFalse();

    AssignedPartition afterRelease =
        assignPartition(former.findNewCommit("m", true, 4_096).offset());
    afterRelease.handleCommit(afterRelease.findNewCommit("m", false, 4_096), startNanos);
    assertThat(afterRelease.backlog.lease.isExclusive(startNanos)).isTrue();
  }

  @Test
  void detectsAStallButNotAWaitForOtherPartitions() {
    AssignedPartition partition = assignPartition(null);
    long minuteNanos = SECONDS.toNanos(60);
    Sample later = createSample(null, minuteNanos);
    assertThat(partition.detectStall(SAMPLE, 0)).isEqualTo(Stall.NONE);
    assertThat(partition.detectStall(later, 0)).isEqualTo(Stall.NONE);
    assertThat(partition.detectStall(later, minuteNanos)).isEqualTo(Stall.NOT_FETCHED);

    partition.isFull = true;
    assertThat(partition.detectStall(later, minuteNanos)).isEqualTo(Stall.PAUSED);
  }

  @Test
  void readsATruncatedLogFromWhereItDiverges() {
    var start =
        AssignedPartition.chooseStart(new AssignedPartition.OutOfRange(50, 40), null, SAMPLE);

    assertThat(start.position().offset()).isEqualTo(40);
  }

  @Test
  void commitsTheFirstPendingRecordWithTheNoticeOfAResetUntilThatIsWritten() {
    var notice = new PendingRecord(backlog, new ConsumerRecord<>("t", 0, -1, null, null), null);
    backlog.addNotice(notice, "message");
    readRecord(10, 0);
    backlog.completeRecord(readRecord(11, 0));
    var position = new OffsetAndMetadata(10, Optional.of(7), "");
    assertThat(backlog.createCheckpoint(4_096))
        .isEqualTo(new Backlog.Checkpoint(position, "", List.of(), "message"));

    backlog.completeRecord(notice);
    assertThat(backlog.createCheckpoint(4_096))
        .isEqualTo(new Backlog.Checkpoint(position, "", List.of(), ""));
  }

  @Test
  void theLagOfABacklogIsTheAgeOfItsFirstRecord() {
    assertThat(lag.computeLagRecords()).isNaN();
    readRecord(0, 400_000);
    lag.addSample(50, 1_000_000);

    assertThat(lag.computeLagSeconds(1_000_000)).isEqualTo(600);
    assertThat(lag.computeLagRecords()).isEqualTo(50);
  }

  @Test
  void aNewAssignmentIsBehindUntilASampleOrARecordProvesOtherwise() {
    long nowMillis = System.currentTimeMillis();
    var partition = new AssignedPartition(new TopicPartition("t", 0), new ConnectorMetrics());
    assertThat(partition.lag.computeLagSeconds(nowMillis)).isEqualTo(nowMillis / 1000.0);

    partition.backlog.addRecords(List.of(), new OffsetAndMetadata(10));
    partition.lag.addSample(50, nowMillis);
    assertThat(partition.lag.computeLagSeconds(nowMillis)).isEqualTo(nowMillis / 1000.0);

    partition.backlog.addRecords(List.of(), new OffsetAndMetadata(50));
    assertThat(partition.lag.computeLagSeconds(nowMillis + 1_000)).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"0, 11", "9000000, 10"})
  void theLagGrowsFromTheLastSampleWhateverTheTimestamps(long timestamp, double expectedSeconds) {
    backlog.completeRecord(readRecord(0, 0));
    lag.addSample(1, 1_000_000);
    readRecord(1, timestamp);
    lag.addSample(2, 1_001_000);
    lag.addSample(3, 1_002_000);

    assertThat(lag.computeLagSeconds(1_011_000)).isEqualTo(expectedSeconds);
  }

  @Test
  void theLagGrowsWithoutSamples() {
    backlog.completeRecord(readRecord(0, 0));
    lag.addSample(1, 1_000_000);

    assertThat(lag.computeLagSeconds(1_060_000)).isEqualTo(60);
  }
}
