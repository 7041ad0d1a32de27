package dev.mailrun.server.partition;

import static dev.mailrun.server.partition.QueryLimiter.MAX_RUNNING_QUERIES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.GetEvent;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The scan thread must not load results without bound while the event loop is busy. */
class PartitionReaderTest {
  private static final int QUERY_COUNT = 3 * MAX_RUNNING_QUERIES;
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

  /** Lets the scan thread do all that it can while the loop stands still, and then the loop. */
  private List<QueryResult> readWithBusyLoop(Query query) {
    Queue<Runnable> scans = new ArrayDeque<>();
    harness.scanExecutor = scans::add;
    List<AtomicReference<QueryResult>> results =
        Stream.generate(() -> harness.read(query)).limit(QUERY_COUNT).toList();
    harness.advanceMillis(50);

    int scanCount = 0;
    for (; !scans.isEmpty(); scanCount++) {
      scans.remove().run();
    }
    assertThat(scanCount).isEqualTo(MAX_RUNNING_QUERIES);

    harness.scanExecutor = harness.loop;
    harness.advanceMillis(50);
    return results.stream().map(AtomicReference::get).toList();
  }
}
