package dev.mailrun.kafka;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_EVENT_CLOSED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_INVALID_ARGUMENT;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OVERLOADED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_PERMISSION_DENIED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_PREDECESSOR_MISSING;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_QUEUED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_QUOTA_EXCEEDED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_RUN_NOT_FOUND;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAUTHENTICATED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNKNOWN;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.KeyAddress;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.transport.ManualEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs forwarders on virtual time against a model of the cluster. */
class ForwarderTest {
  private static final List<ResultCode> TRANSIENT_CODES =
      List.of(
          RESULT_CODE_OVERLOADED,
          RESULT_CODE_UNKNOWN,
          RESULT_CODE_UNAUTHENTICATED,
          RESULT_CODE_PERMISSION_DENIED,
          RESULT_CODE_QUOTA_EXCEEDED,
          RESULT_CODE_RUN_NOT_FOUND);

  private final ManualEventLoop loop = new ManualEventLoop();
  private final Map<String, Set<Integer>> mailboxes = new HashMap<>();
  private final List<PendingRecord> deadLetters = new ArrayList<>();
  private SplittableRandom random = new SplittableRandom(1);
  private Function<Command, ResultCode> responder = _ -> RESULT_CODE_ACCEPTED;
  private int unansweredCount;
  private boolean checksPredecessors = true;

  /** Names that are closed even for a request whose only sends with them are duplicates. */
  private Set<String> initiallyClosedNames = Set.of();

  /**
   * The partition with the runs named "down..." never answers. It also has the holders of the keys
   * named "key-down...".
   */
  private final class ModelCluster implements Forwarder.Cluster {
    @Override
    public void submitSends(List<Command> sends, Consumer<List<CommandResult>> callback) {
      if (sends.getFirst().getRunId().contains("down")) {
        unansweredCount += sends.size();
      } else {
        loop.schedule(random.nextLong(20_000_000), () -> callback.accept(applySends(sends)));
      }
    }

    private List<CommandResult> applySends(List<Command> sends) {
      List<CommandResult> results = new ArrayList<>();
      Set<String> closedNames = new HashSet<>(initiallyClosedNames);
      boolean isStopped = false;
      for (Command send : sends) {
        results.add(
            isStopped ? results.getLast() : Results.create(applySend(send, closedNames), ""));
        // Only the engine's rule stops the sends behind this result within a request.
        isStopped =
            Forwarder.isRepeated(results.getLast())
                && results.getLast().getCode() != RESULT_CODE_PREDECESSOR_MISSING;
      }
      return results;
    }

    /** {@code closedNames} are those that the request has found closed so far. */
    private ResultCode applySend(Command send, Set<String> closedNames) {
      List<String> precedingNames = send.getSend().getPrecedingNamesList();
      if (precedingNames.size() > Limits.MAX_PRECEDING_NAMES
          || precedingNames.stream().anyMatch(name -> name.length() > Limits.MAX_NAME_BYTES)) {
        return RESULT_CODE_INVALID_ARGUMENT;
      }
      Set<Integer> mailbox = mailboxes.computeIfAbsent(send.getRunId(), _ -> new LinkedHashSet<>());
      int offset = Integer.parseInt(send.getSend().getReferenceId());
      if (mailbox.contains(offset)) {
        return RESULT_CODE_DUPLICATE;
      }
      ResultCode code = responder.apply(send);
      if (code == RESULT_CODE_EVENT_CLOSED) {
        closedNames.add(send.getSend().getName());
      }
      if ((code == RESULT_CODE_ACCEPTED || code == RESULT_CODE_UNKNOWN)
          && checksPredecessors
          && precedingNames.stream().anyMatch(closedNames::contains)) {
        return RESULT_CODE_PREDECESSOR_MISSING;
      }
      if (code == RESULT_CODE_ACCEPTED || (code == RESULT_CODE_UNKNOWN && random.nextBoolean())) {
        mailbox.add(offset);
      }
      return code;
    }

    @Override
    public boolean checksPredecessors() {
      return checksPredecessors;
    }

    @Override
    public int getPartitionIndex(String runId) {
      return runId.startsWith("down") ? 1 : 0;
    }

    @Override
    public int getPartitionCount() {
      return 2;
    }

    @Override
    public boolean isOverloaded(String runId) {
      return false;
    }
  }

  private final class Instance {
    final Backlog backlog = new Backlog();
    final ConnectorMetrics metrics = new ConnectorMetrics();
    final Forwarder forwarder =
        new Forwarder(
            loop,
            new ModelCluster(),
            (pending, _, _) -> deadLetters.add(pending),
            new Forwarder.Settings(null, Duration.ofSeconds(60)),
            metrics,
            new Health());
    int nextOffset;
    boolean isReloading;

    /** Creates an instance whose lease outlasts the test. */
    Instance() {
      this(false);
      backlog.lease.renew(loop.getNanoTime() + DAYS.toNanos(1));
    }

    Instance(boolean hasFormerHolder) {
      backlog.lease.recordCommit(loop.getNanoTime(), loop.getNanoTime(), hasFormerHolder);
    }

    void commitBacklog() {
      backlog.handleCommit(backlog.createCheckpoint(4_096));
      advanceMillis(100);
    }

    void readRecords(List<String> runIds) {
      List<PendingRecord> records = new ArrayList<>();
      for (String runId : runIds) {
        records.add(createRecord(nextOffset++, runId));
      }
      backlog.addRecords(records, new OffsetAndMetadata(nextOffset));
      forwarder.addRecords(backlog, records);
    }

    /** Reads records for the target "run". Each of {@code events} is NAME/REFERENCE_ID. */
    void readEvents(List<String> events) {
      List<PendingRecord> records = new ArrayList<>();
      for (String event : events) {
        String[] parts = event.split("/", 2);
        var send = SendEvent.newBuilder().setName(parts[0]).setReferenceId(parts[1]);
        records.add(createRecord(nextOffset++, "run", send));
      }
      backlog.addRecords(records, new OffsetAndMetadata(nextOffset));
      forwarder.addRecords(backlog, records);
    }

    PendingRecord createRecord(int offset, String runId) {
      return createRecord(
          offset, runId, SendEvent.newBuilder().setReferenceId(Integer.toString(offset)));
    }

    PendingRecord createRecord(int offset, String runId, SendEvent.Builder send) {
      if (runId.equals("alternating")) {
        send.setName("event-" + offset % 2);
      }
      if (runId.startsWith("key")) {
        send.setKey(KeyAddress.getDefaultInstance());
      }
      return new PendingRecord(
          backlog,
          new ConsumerRecord<>("t", 0, offset, null, null),
          Command.newBuilder().setRunId(runId).setSend(send).build());
    }

    /** Serves a request of the forwarder after a delay, with a random number of offsets. */
    void reloadRecords(List<String> runIds) {
      reloadRecords(runIds, Long.MAX_VALUE);
    }

    void reloadRecords(List<String> runIds, long maxBytes) {
      RecordReloader.Request request = forwarder.takeReloadRequest(maxBytes);
      if (request == null) {
        return;
      }
      var ranges = request.rangesByRunId();
      long startOffset =
          ranges.values().stream().mapToLong(range -> range.startOffset()).min().orElseThrow();
      int endOffset = (int) Math.min(startOffset + random.nextInt(400), runIds.size());
      List<PendingRecord> records = new ArrayList<>();
      for (int offset = (int) startOffset; offset < endOffset; offset++) {
        var range = ranges.get(runIds.get(offset));
        if (range != null && offset >= range.startOffset() && offset < range.endOffset()) {
          records.add(createRecord(offset, runIds.get(offset)));
        }
      }
      var result = new RecordReloader.Result(records, endOffset);
      isReloading = true;
      loop.schedule(
          random.nextLong(300_000_000),
          () -> {
            isReloading = false;
            forwarder.restoreRecords(request, result);
          });
    }

    int getCompletedOffset() {
      return (int) backlog.findCompletedPosition().offset();
    }
  }

  private void advanceMillis(long millis) {
    loop.advance(MILLISECONDS.toNanos(millis));
  }

  @RepeatedTest(20)
  void keepsTheOrderThroughRefusalsWhileFormerOwnersGoOnSending(RepetitionInfo repetition) {
    random = new SplittableRandom(repetition.getCurrentRepetition());
    List<String> runIds = random.ints(2_000, 0, 5).mapToObj(index -> "run-" + index).toList();
    responder =
        _ ->
            random.nextInt(10) == 0
                ? TRANSIENT_CODES.get(random.nextInt(TRANSIENT_CODES.size()))
                : RESULT_CODE_ACCEPTED;
    List<Instance> instances = new ArrayList<>(List.of(new Instance()));
    for (int step = 1; step <= 1_000; step++) {
      for (Instance instance : instances) {
        int endOffset = Math.min(instance.nextOffset + random.nextInt(40), runIds.size());
        instance.readRecords(runIds.subList(instance.nextOffset, endOffset));
      }
      advanceMillis(random.nextInt(100));
      int completedOffset = instances.getLast().getCompletedOffset();
      assertThat(IntStream.range(0, completedOffset))
          .allMatch(offset -> mailboxes.get(runIds.get(offset)).contains(offset));
      if (step % 20 == 0 && instances.size() < 4) {
        instances.add(new Instance());
        instances.getLast().nextOffset = completedOffset;
      }
    }

    assertThat(instances).allMatch(instance -> instance.backlog.getSizeBytes() == 0);
    assertThat(mailboxes.values().stream().mapToInt(Set::size).sum()).isEqualTo(runIds.size());
    mailboxes.values().forEach(mailbox -> assertThat(List.copyOf(mailbox)).isSorted());
    assertThat(deadLetters).isEmpty();
  }

  @RepeatedTest(20)
  void evictionsNeitherSkipNorReorderARecord(RepetitionInfo repetition) {
    random = new SplittableRandom(repetition.getCurrentRepetition());
    List<String> runIds = random.ints(2_000, 0, 5).mapToObj(index -> "run-" + index).toList();
    responder =
        _ ->
            switch (random.nextInt(40)) {
              case 0, 1, 2 -> TRANSIENT_CODES.get(random.nextInt(TRANSIENT_CODES.size()));
              case 3 -> RESULT_CODE_EVENT_CLOSED;
              default -> RESULT_CODE_ACCEPTED;
            };
    var instance = new Instance();
    Set<Integer> deadOffsets = new LinkedHashSet<>();
    int evictionCount = 0;
    for (int step = 0; step < 3_000; step++) {
      int endOffset = Math.min(instance.nextOffset + random.nextInt(40), runIds.size());
      instance.readRecords(runIds.subList(instance.nextOffset, endOffset));
      long sizeBytes = instance.backlog.getSizeBytes();
      instance.forwarder.evictRecords(
          instance.backlog, new RecordReloader.Source(new TopicPartition("t", 0), ""));
      evictionCount += instance.backlog.getSizeBytes() < sizeBytes ? 1 : 0;
      instance.reloadRecords(runIds);
      instance.commitBacklog();
      for (PendingRecord deadLetter : deadLetters) {
        assertThat(deadOffsets.add((int) deadLetter.record.offset())).isTrue();
        instance.backlog.completeRecord(deadLetter);
      }
      deadLetters.clear();
      if (step % 10 == 0) {
        var next = new Backlog();
        next.inheritRefusedOffsets(instance.backlog.createCheckpoint(4_096).refusedOffsets());
        int completedOffset = instance.getCompletedOffset();
        for (int offset = 0; offset < instance.nextOffset; offset++) {
          var range = next.findRefusedRange(new ConsumerRecord<>("t", 0, offset, null, null));
          if (offset < completedOffset || (range != null && range.code() == null)) {
            Set<Integer> mailbox = mailboxes.get(runIds.get(offset));
            assertThat(mailbox.contains(offset) != deadOffsets.contains(offset)).isTrue();
          }
        }
        if (completedOffset == runIds.size()) {
          break;
        }
      }
    }

    assertThat(evictionCount).isPositive();
    assertThat(instance.getCompletedOffset()).isEqualTo(runIds.size());
    assertThat(instance.backlog.getSizeBytes()).isZero();
    assertThat(instance.backlog.getRecordCount()).isZero();
    mailboxes.values().forEach(mailbox -> assertThat(List.copyOf(mailbox)).isSorted());
  }

  @RepeatedTest(10)
  void refusalsWithoutRoomInTheCommitLeaveAFullBufferAndGetOneOutcome(RepetitionInfo repetition) {
    random = new SplittableRandom(repetition.getCurrentRepetition());
    int recordCount = 5_000;
    List<String> runIds =
        random
            .doubles(recordCount)
            .mapToObj(exponent -> "run-" + (int) Math.pow(recordCount, exponent))
            .toList();
    // In half of the repetitions, the runs start after the first refusals.
    long startNanos =
        loop.getNanoTime()
            + (repetition.getCurrentRepetition() % 2 == 0 ? 61_000_000_000L : DAYS.toNanos(1));
    responder =
        send -> {
          if (loop.getNanoTime() < startNanos && !send.getRunId().equals("run-2")) {
            return RESULT_CODE_RUN_NOT_FOUND;
          }
          return random.nextInt(4) == 0 ? RESULT_CODE_EVENT_CLOSED : RESULT_CODE_ACCEPTED;
        };
    long maxBytes = 800L * PendingRecord.OVERHEAD_BYTES;
    var instance = new Instance();
    Backlog backlog = instance.backlog;
    instance.readRecords(List.of());
    List<Integer> offsets = new ArrayList<>();
    for (int step = 0; step < 6_000 && instance.getCompletedOffset() < recordCount; step++) {
      if (backlog.getSizeBytes() < maxBytes) {
        instance.readRecords(
            runIds.subList(instance.nextOffset, Math.min(instance.nextOffset + 50, recordCount)));
      } else {
        instance.forwarder.evictRecords(
            backlog, new RecordReloader.Source(new TopicPartition("t", 0), ""));
      }
      if (!instance.isReloading) {
        instance.reloadRecords(runIds, maxBytes * 9 / 8);
      }
      backlog.handleCommit(backlog.createCheckpoint(512));
      advanceMillis(100);
      for (PendingRecord deadLetter : deadLetters) {
        offsets.add((int) deadLetter.record.offset());
        backlog.completeRecord(deadLetter);
      }
      deadLetters.clear();
      assertThat(backlog.getSizeBytes()).isLessThan(2 * maxBytes);
    }

    assertThat(instance.getCompletedOffset()).isEqualTo(recordCount);
    mailboxes.values().forEach(offsets::addAll);
    assertThat(offsets.stream().sorted().toList())
        .isEqualTo(IntStream.range(0, recordCount).boxed().toList());
    mailboxes.values().forEach(mailbox -> assertThat(List.copyOf(mailbox)).isSorted());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCrashBeforeTheCommitOfEventClosedKeepsTheOrder(boolean hasVersion5) {
    checksPredecessors = hasVersion5;
    responder =
        send ->
            send.getSend().getReferenceId().equals("0")
                ? RESULT_CODE_EVENT_CLOSED
                : RESULT_CODE_ACCEPTED;
    new Instance().readRecords(List.of("alternating", "alternating"));
    advanceMillis(100);

    responder = _ -> RESULT_CODE_ACCEPTED;
    new Instance().readRecords(List.of("alternating", "alternating"));
    advanceMillis(100);
    assertThat(mailboxes.get("alternating")).containsExactly(0, 1);
  }

  @ParameterizedTest
  @EnumSource(names = {"RESULT_CODE_EVENT_CLOSED", "RESULT_CODE_INVALID_ARGUMENT"})
  void aDuplicateBehindARefusalLetsNoRecordOvertakeAnother(ResultCode code) {
    responder = send -> send.getSend().getName().equals("payment") ? code : RESULT_CODE_ACCEPTED;
    var instance = new Instance();
    instance.readEvents(List.of("scan/1", "payment/0", "scan/2", "scan/1", "scan/3"));
    advanceMillis(100);
    instance.commitBacklog();

    assertThat(mailboxes.get("run")).containsExactly(1, 2, 3);
    assertThat(deadLetters).hasSize(1);
  }

  @Test
  void aDuplicateWhoseNameHasClosedBlocksNoLaterRecord() {
    new Instance().readEvents(List.of("payment/0"));
    advanceMillis(100);
    initiallyClosedNames = Set.of("payment");

    new Instance().readEvents(List.of("payment/0", "scan/1", "payment/0", "scan/2"));
    advanceMillis(100);

    assertThat(mailboxes.get("run")).containsExactly(0, 1, 2);
    assertThat(deadLetters).isEmpty();
  }

  @Test
  void manyOrOversizedNamesInvalidateNoLaterRecord() {
    String oversizedName = "n".repeat(Limits.MAX_NAME_BYTES + 1);
    responder =
        send ->
            send.getSend().getName().equals(oversizedName)
                ? RESULT_CODE_INVALID_ARGUMENT
                : RESULT_CODE_ACCEPTED;
    new Instance()
        .readEvents(
            IntStream.range(0, 100)
                .mapToObj(index -> (index == 0 ? oversizedName : "name-" + index) + "/" + index)
                .toList());
    advanceMillis(1_000);

    assertThat(mailboxes.get("run")).hasSize(99);
    assertThat(deadLetters).hasSize(1);
  }

  @Test
  void aDuplicateDoesNotMakeARefusalFinalWhileAFormerOwnerMaySend() {
    responder =
        send ->
            send.getSend().getName().equals("payment")
                ? RESULT_CODE_EVENT_CLOSED
                : RESULT_CODE_ACCEPTED;
    var instance = new Instance(true);
    instance.backlog.lease.renew(loop.getNanoTime() + DAYS.toNanos(1));
    instance.readEvents(List.of("scan/1", "payment/0", "scan/1"));
    advanceMillis(14_000);
    instance.commitBacklog();

    assertThat(deadLetters).isEmpty();
  }

  @Test
  void countsQueuedRecordsApartFromDuplicates() {
    responder = send -> send.getRunId().equals("new") ? RESULT_CODE_QUEUED : RESULT_CODE_DUPLICATE;
    var instance = new Instance();
    instance.readRecords(List.of("new", "new", "repeated"));
    advanceMillis(1_000);

    assertThat(instance.metrics.formatMetrics().lines())
        .contains(
            "mailrun_kafka_records_total{outcome=\"queued\"} 2.0",
            "mailrun_kafka_records_total{outcome=\"duplicate\"} 1.0");
  }

  @Test
  void anUnavailablePartitionTakesOnlyItsOwnWindow() {
    var instance = new Instance();
    int recordCount = 2 * Forwarder.MAX_IN_FLIGHT_COUNT;
    instance.readRecords(IntStream.range(0, recordCount).mapToObj(i -> "down-" + i).toList());
    long blockedBytes = instance.backlog.getSizeBytes();
    instance.readRecords(IntStream.range(0, recordCount).mapToObj(i -> "up-" + i).toList());
    advanceMillis(1_000);

    assertThat(mailboxes).hasSize(recordCount);
    assertThat(unansweredCount).isEqualTo(Forwarder.MAX_IN_FLIGHT_COUNT / 2);
    assertThat(instance.backlog.getSizeBytes()).isEqualTo(blockedBytes);
    assertThat(instance.getCompletedOffset()).isZero();
  }

  @Test
  void isSaturatedOnlyWhileItsQueuedRecordsMakeProgress() {
    var instance = new Instance();
    int recordCount = 4 * Forwarder.MAX_IN_FLIGHT_COUNT;
    instance.readRecords(IntStream.range(0, recordCount).mapToObj(i -> "run-" + i).toList());
    advanceMillis(1);
    instance.readRecords(List.of("run"));
    assertThat(instance.forwarder.isSaturated()).isTrue();
    advanceMillis(200);
    assertThat(instance.forwarder.isSaturated()).isFalse();

    instance.readRecords(IntStream.range(0, recordCount).mapToObj(i -> "run-" + i).toList());
    assertThat(instance.forwarder.isSaturated()).isTrue();

    responder = _ -> RESULT_CODE_RUN_NOT_FOUND;
    advanceMillis(600);
    instance.readRecords(List.of("run"));
    assertThat(instance.forwarder.isSaturated()).isFalse();
  }

  @Test
  void keysWithUnavailableHoldersDelayAnotherKeyOnlyUntilTheyStall() {
    var instance = new Instance();
    int recordCount = Forwarder.MAX_IN_FLIGHT_COUNT;
    instance.readRecords(IntStream.range(0, recordCount).mapToObj(i -> "key-down-" + i).toList());
    instance.readRecords(List.of("key-up"));
    advanceMillis(1_100);

    assertThat(mailboxes).containsOnlyKeys("key-up");
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "RESULT_CODE_RUN_NOT_FOUND",
        "RESULT_CODE_QUOTA_EXCEEDED",
        "RESULT_CODE_RUN_CLOSED",
        "RESULT_CODE_EVENT_CLOSED"
      })
  void deadLettersAndLaterRecordsWaitForOneCommitButNotForABlockedTarget(ResultCode code) {
    var instance = new Instance();
    responder = _ -> code;
    instance.readRecords(List.of("down", "run", "run"));
    advanceMillis(59_000);
    assertThat(instance.backlog.hasUncommittedRefusal()).isEqualTo(code.name().endsWith("CLOSED"));
    advanceMillis(2_000);

    responder = _ -> RESULT_CODE_ACCEPTED;
    instance.readRecords(List.of("run"));
    advanceMillis(10_000);
    assertThat(deadLetters).isEmpty();
    assertThat(mailboxes.get("run")).isEmpty();

    instance.commitBacklog();
    assertThat(deadLetters).hasSize(2);
    assertThat(mailboxes.get("run")).containsExactly(3);
    assertThat(instance.getCompletedOffset()).isZero();
  }

  @Test
  void anExpelledInstanceDoesNotDeliverTheDeadLetterOfItsSuccessor() {
    responder = _ -> RESULT_CODE_RUN_NOT_FOUND;
    var expelled = new Instance(false);
    expelled.readRecords(List.of("run"));
    var successor = new Instance();
    successor.readRecords(List.of("run"));
    for (int second = 0; second < 70; second++) {
      advanceMillis(1_000);
      successor.commitBacklog();
    }
    responder = _ -> RESULT_CODE_ACCEPTED;
    expelled.readRecords(List.of("other"));
    successor.readRecords(List.of("run"));
    advanceMillis(10_000);

    assertThat(deadLetters).hasSize(1);
    assertThat(mailboxes).containsExactly(Map.entry("run", Set.of(1)));
  }

  @Test
  void aRefusalIsNotFinalWhileAFormerOwnerMaySend() {
    responder = _ -> RESULT_CODE_EVENT_CLOSED;
    var instance = new Instance(true);
    instance.backlog.lease.renew(loop.getNanoTime() + DAYS.toNanos(1));
    instance.readRecords(List.of("run"));
    advanceMillis(14_000);
    instance.commitBacklog();
    assertThat(deadLetters).isEmpty();

    advanceMillis(7_000);
    instance.commitBacklog();
    assertThat(deadLetters).hasSize(1);
  }

  @Test
  void theRefusalOfOneRecordDoesNotSettleAnotherThatIsInDoubt() {
    var instance = new Instance();
    responder = _ -> RESULT_CODE_UNKNOWN;
    instance.readRecords(List.of("run", "run"));
    advanceMillis(21);
    // The lost answers were event_closed and accepted.
    mailboxes.put("run", new LinkedHashSet<>(List.of(1)));
    responder = _ -> RESULT_CODE_QUOTA_EXCEEDED;
    advanceMillis(62_000);
    instance.commitBacklog();

    assertThat(deadLetters).extracting(pending -> pending.record.offset()).containsExactly(0L);
    assertThat(instance.backlog.getRecordCount()).isEqualTo(1);
  }

  @Test
  void aRefusalDoesNotCoverARecordThatWasReadAfterItsAttemptBegan() {
    var instance = new Instance();
    responder =
        _ -> {
          instance.readRecords(List.of("run"));
          return RESULT_CODE_RUN_NOT_FOUND;
        };
    instance.readRecords(List.of("run"));
    advanceMillis(61_000);
    int readCount = instance.nextOffset;
    instance.commitBacklog();

    assertThat(deadLetters).hasSize(readCount - 1);
  }

  @Test
  void aRevokedPartitionIsNotRetried() {
    var instance = new Instance();
    responder = _ -> RESULT_CODE_OVERLOADED;
    instance.readRecords(List.of("run"));
    advanceMillis(1_000);
    instance.backlog.revoke();
    instance.forwarder.removeBacklog(instance.backlog);
    advanceMillis(10_000);

    assertThat(loop.hasTasks()).isFalse();
  }
}
