package dev.mailrun.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.GetEvent;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ReadHistory;
import dev.mailrun.protocol.Task;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The scan thread must not load results without bound while the event loop is busy. */
class PartitionReaderTest {
  private static final int QUERY_COUNT = 48;
  private static final ByteString PAYLOAD = ByteString.copyFrom(new byte[Limits.MAX_PAYLOAD_BYTES]);

  private final LeaderHarness harness = new LeaderHarness();

  @BeforeEach
  void storeLargeEvent() {
    harness.submit(TestCommands.createStart("run"));
    Command.Builder send = TestCommands.createSend("run").toBuilder();
    send.getSendBuilder().getPayloadBuilder().setData(PAYLOAD);
    harness.submit(send.build());
    harness.advanceMillis(1_100);
  }

  @Test
  void limitsThePayloadsThatAreLoadedAheadOfTheLoop() {
    var query =
        Query.newBuilder().setRunId("run").setGetEvent(GetEvent.newBuilder().setSequence(1));

    assertThat(readWithBusyLoop(query.build()))
        .allMatch(result -> result.getEvents(0).getPayload().getData().equals(PAYLOAD));
  }

  @Test
  void limitsTheListingsThatAreLoadedAheadOfTheLoop() {
    var query = Query.newBuilder().setListRuns(ListRuns.getDefaultInstance());

    assertThat(readWithBusyLoop(query.build())).allMatch(result -> result.getRunsCount() == 1);
  }

  @Test
  void stalledListingsDelayNoReadOfARun() {
    harness.searchExecutor = _ -> {};
    for (int index = 0; index < QUERY_COUNT; index++) {
      harness.read(Query.newBuilder().setListRuns(ListRuns.getDefaultInstance()).build());
    }
    harness.advanceMillis(50);

    var event = GetEvent.newBuilder().setSequence(1);
    var result = harness.read(Query.newBuilder().setRunId("run").setGetEvent(event).build());
    harness.advanceMillis(50);

    assertThat(result.get().getEvents(0).getPayload().getData()).isEqualTo(PAYLOAD);
  }

  @Test
  void historyPageWithoutPayloadsIsLimitedByTheBytesThatItLoads() {
    var worker = new TestWorker(harness, "build", 1);
    Task task = worker.takeTasksAfter(100).getFirst();
    var entry = HistoryEntry.newBuilder();
    entry.getStepBuilder().setName("step").getResultBuilder().setData(PAYLOAD);
    for (int position = 0; position < 20; position++) {
      Command.Builder commit = Command.newBuilder().setRunId("run");
      commit
          .getCommitBuilder()
          .setInstanceId(task.getInstanceId())
          .setPosition(position)
          .addEntries(entry);
      harness.submit(commit.build());
    }
    harness.advanceMillis(1_000);

    var result =
        harness.read(
            Query.newBuilder()
                .setRunId("run")
                .setReadHistory(ReadHistory.getDefaultInstance())
                .build());
    harness.advanceMillis(50);

    assertThat(result.get().getRun().getHistoryLength()).isEqualTo(20);
    assertThat(result.get().getHistoryCount()).isEqualTo(4);
    assertThat(result.get().getHasMore()).isTrue();
  }

  /** Lets the scan thread do all that it can while the loop stands still, and then the loop. */
  private List<QueryResult> readWithBusyLoop(Query query) {
    Queue<Runnable> scans = new ArrayDeque<>();
    harness.scanExecutor = scans::add;
    harness.searchExecutor = scans::add;
    List<AtomicReference<QueryResult>> results =
        Stream.generate(() -> harness.read(query)).limit(QUERY_COUNT).toList();
    harness.advanceMillis(50);

    scans.forEach(Runnable::run);
    ReadBudget budget = harness.partitions.getContext().readBudget();
    assertThat(budget.getReservedBytes()).isBetween(4L << 20, LeaderHarness.READ_BUDGET_BYTES / 8L);

    harness.scanExecutor = harness.loop;
    harness.searchExecutor = harness.loop;
    harness.advanceMillis(50);
    assertThat(budget.getReservedBytes()).isZero();
    return results.stream().map(AtomicReference::get).toList();
  }
}
