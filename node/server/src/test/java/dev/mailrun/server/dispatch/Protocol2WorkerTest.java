package dev.mailrun.server.dispatch;

import static dev.mailrun.protocol.KeyScheme.KEY_SCHEME_INHERITED_POSITION;
import static dev.mailrun.protocol.KeyScheme.KEY_SCHEME_POSITION;
import static dev.mailrun.server.partition.TestCommands.createStart;
import static dev.mailrun.server.partition.TestCommands.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.CancelRun;
import dev.mailrun.protocol.ClientFrame;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.ReadHistory;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.StepEntry;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.TaskNotice;
import dev.mailrun.server.partition.LeaderHarness;
import dev.mailrun.server.partition.TestWorker;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The workers of the second release stay attached during an upgrade, and after it. */
class Protocol2WorkerTest {
  private final LeaderHarness harness = new LeaderHarness();

  @Test
  void newLeaderAwaitsTheReportOfAWorkerWithoutAnInstanceId() throws Exception {
    harness.advanceMillis(ReclaimWindow.MIN_UPTIME_MILLIS);
    harness.submit(createStart("run"));
    TestWorker worker = attachWorker(2, 2);
    assertThat(worker.takeTasksAfter(50)).hasSize(1);

    harness.advanceMillis(ReconnectPeriod.MAX_GAP_MILLIS);
    harness.reelect();
    assertThat(worker.takeTasksAfter(ReclaimWindow.CONNECT_MILLIS + 100)).isEmpty();

    TaskNotice announcement = worker.notices.getLast();
    var frame = ClientFrame.newBuilder();
    // Protocol 2 sets field 2, workers_attach_everywhere.
    frame
        .addReclaimReportsBuilder()
        .setToken(announcement.getToken())
        .mergeFrom(ByteString.fromHex("1001"));
    worker.sendFrame(frame);
    assertThat(worker.takeTasksAfter(50)).hasSize(1);
  }

  @Test
  void tasksAndPagesHaveNoUncompressedBlocks() {
    TestWorker worker = attachWorker(2, 2);
    var step = StepEntry.newBuilder().setName("step").setResult(Payload.getDefaultInstance());
    commitAndCancel(
        worker,
        request -> {
          for (int index = 0; index < 5; index++) {
            request
                .getCommandBuilder()
                .getCommitBuilder()
                .addEntries(0, HistoryEntry.newBuilder().setStep(step));
          }
        });

    assertThat(worker.takeTasksAfter(50).getFirst().getHistoryList())
        .hasSize(6)
        .noneMatch(HistoryEntry::hasBlock);
    assertThat(readHistory(false)).hasSize(6).noneMatch(HistoryEntry::hasBlock);
    assertThat(readHistory(true)).anyMatch(entry -> entry.getBlock().hasPlainContent());
  }

  @Test
  void runWithInheritedPositionKeysKeepsThem() {
    TestWorker current = attachWorker(3, 1);
    commitAndCancel(
        current,
        request ->
            request
                .getCommandBuilder()
                .getCommitBuilder()
                .setKeyScheme(KEY_SCHEME_INHERITED_POSITION));

    assertThat(attachWorker(2, 1).takeTasksAfter(50))
        .map(Task::getKeyScheme)
        .containsExactly(KEY_SCHEME_POSITION);
  }

  @Test
  void runThatStartsBesideAWorkerOfProtocol1RecordsPositionKeys() {
    TestWorker oldest = attachWorker(1, 1);
    harness.submit(createStart("earlier"));
    assertThat(oldest.takeTasksAfter(50)).hasSize(1);
    TestWorker worker = attachWorker(2, 1);

    Task task = commitAndCancel(worker, _ -> {});

    assertThat(task.getKeyScheme()).isEqualTo(KEY_SCHEME_POSITION);
    oldest.addCredits(1);
    assertThat(oldest.takeTasksAfter(500)).isEmpty();
    assertThat(attachWorker(3, 1).takeTasksAfter(1_000))
        .map(Task::getKeyScheme)
        .containsExactly(KEY_SCHEME_POSITION);
  }

  /** Returns the first task of a run, which has a second one afterwards. */
  private Task commitAndCancel(TestWorker worker, Consumer<Request.Builder> commitEditor) {
    harness.submit(createStart("run"));
    Task task = worker.takeTasksAfter(50).getFirst();
    Request.Builder request = createWait(task, task.getClusterTime() + 3_600_000).toBuilder();
    commitEditor.accept(request);
    worker.commit(request.build());
    harness.advanceMillis(50);
    harness.submit(
        Command.newBuilder().setRunId("run").setCancel(CancelRun.getDefaultInstance()).build());
    return task;
  }

  private List<HistoryEntry> readHistory(boolean acceptsPlainBlocks) {
    var request =
        ReadHistory.newBuilder()
            .setIncludePayloads(true)
            .setAcceptsBlocks(true)
            .setAcceptsPlainBlocks(acceptsPlainBlocks);
    var result = harness.read(Query.newBuilder().setRunId("run").setReadHistory(request).build());
    harness.advanceMillis(50);
    return result.get().getHistoryList();
  }

  private TestWorker attachWorker(int protocolVersion, int credits) {
    var hello = TestWorker.createHello("build").setProtocolVersion(protocolVersion);
    var worker = new TestWorker(harness, hello, credits);
    worker.sendFrame(ClientFrame.newBuilder().setCreditBytes(1 << 30));
    return worker;
  }
}
