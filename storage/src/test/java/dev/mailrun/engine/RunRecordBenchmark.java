package dev.mailrun.engine;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.protocol.Task;
import dev.mailrun.storage.RocksStateStore;
import dev.mailrun.storage.StoreSettings;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Measures one replica's CPU time per shipment send and its commit, on RocksDB with cold runs. It
 * produced the figures of journal/run-record.md. Arguments: a new directory, the run count, payload
 * bytes, the inline limit in bytes, and the number of commands between checkpoints.
 */
final class RunRecordBenchmark implements RunListener {
  private static final List<String> EVENT_NAMES = List.of("payment", "customs", "delivered");

  /** Keeps a run from its send to its commit, but not until its next send. */
  private static final long CACHE_BYTES = 1 << 20;

  private final RocksStateStore store;
  private final PartitionEngine engine;
  private final int checkpointInterval;
  private final SplittableRandom random = new SplittableRandom(1);
  private long commandCount;
  private long mutationCount;
  private long writtenBytes;
  private long storeWriteNanos;

  private RunRecordBenchmark(RocksStateStore store, int inlineBytes, int checkpointInterval) {
    int listBytes = Math.max(InlineLimits.DEFAULT.listBytes(), 4 * inlineBytes);
    var limits = new InlineLimits(inlineBytes, listBytes, InlineLimits.DEFAULT.nameCount());
    this.store = store;
    this.engine =
        new PartitionEngine(
            SlotRange.ALL, ByteString.EMPTY, new RunCache(store, CACHE_BYTES, limits), this);
    this.checkpointInterval = checkpointInterval;
  }

  public static void main(String[] arguments) {
    Path directory = Path.of(arguments[0]);
    try (var store = RocksStateStore.open(directory, StoreSettings.DEFAULT)) {
      new RunRecordBenchmark(store, Integer.parseInt(arguments[3]), Integer.parseInt(arguments[4]))
          .measureShipments(Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));
    }
    RocksStateStore.destroy(directory);
  }

  @Override
  public void onDue(Table index, RunHandle run, long dueTime) {}

  @Override
  public void onClosed(RunHandle run) {}

  private void measureShipments(int runCount, int payloadBytes) {
    List<String> runIds =
        new ArrayList<>(
            IntStream.range(0, runCount).mapToObj(index -> "shipment-" + index).toList());
    for (String runId : runIds) {
      apply(
          Command.newBuilder()
              .setRunId(runId)
              .setStart(StartRun.newBuilder().setWorkflow("shipment")));
      executeTask(runId, 0);
    }
    flush();
    System.out.printf("idle_bytes_per_run=%d ", store.estimateSizeBytes(SlotRange.ALL) / runCount);
    mutationCount = 0;
    writtenBytes = 0;
    storeWriteNanos = 0;
    long startProcessNanos = getProcessCpuNanos();
    long startThreadNanos = getThreadCpuNanos();
    for (int index = 0; index < EVENT_NAMES.size(); index++) {
      Collections.shuffle(runIds, random);
      for (String runId : runIds) {
        sendEvent(runId, EVENT_NAMES.get(index), payloadBytes);
        executeTask(runId, index + 1);
      }
    }
    flush();
    double sendCount = (double) runCount * EVENT_NAMES.size();
    System.out.printf(
        "process_us=%.1f thread_us=%.1f store_write_us=%.1f writes=%.2f written_bytes=%.0f%n",
        (getProcessCpuNanos() - startProcessNanos) / sendCount / 1000,
        (getThreadCpuNanos() - startThreadNanos) / sendCount / 1000,
        storeWriteNanos / sendCount / 1000,
        mutationCount / sendCount,
        writtenBytes / sendCount);
  }

  private void sendEvent(String runId, String name, int payloadBytes) {
    byte[] data = new byte[payloadBytes];
    random.nextBytes(data);
    var send =
        SendEvent.newBuilder()
            .setName(name)
            .setReferenceId(Long.toHexString(random.nextLong()))
            .setPayload(Payload.newBuilder().setData(ByteString.copyFrom(data)));
    apply(Command.newBuilder().setRunId(runId).setSend(send));
  }

  /** Builds the task as a leader does, and commits a step and the next wait or the completion. */
  private void executeTask(String runId, int readEventCount) {
    RunHandle run = engine.pinRun(runId);
    Task.Builder task = engine.buildTask(run, 0, 0);
    run.unpin();
    var commit =
        CommitTask.newBuilder()
            .setInstanceId(task.getInstanceId())
            .setPosition(task.getHistoryLength());
    var result = Payload.newBuilder().setData(ByteString.copyFromUtf8("{\"booking\":123456}"));
    if (readEventCount > 0) {
      commit.addEntriesBuilder().getStepBuilder().setName("book-carrier").setResult(result);
    }
    if (readEventCount < EVENT_NAMES.size()) {
      commit
          .addEntriesBuilder()
          .getWaitBuilder()
          .addNames(EVENT_NAMES.get(readEventCount))
          .setTimeoutMs(3_600_000);
    } else {
      commit.setComplete(result);
    }
    apply(Command.newBuilder().setRunId(runId).setCommit(commit));
  }

  private void apply(Command.Builder command) {
    long now = 1_800_000_000_000L + commandCount / 80;
    engine.beginBatch(CommandBatch.newBuilder().setEarliest(now).setLatest(now).build());
    RunHandle run = engine.pinRun(command.getRunId());
    CommandResult result = engine.apply(run, command.build());
    run.unpin();
    if (!result.getMessage().isEmpty()) {
      throw new IllegalStateException("A command was refused: " + result.getMessage());
    }
    if (++commandCount % checkpointInterval == 0) {
      writeCheckpoint();
    }
  }

  private void writeCheckpoint() {
    var batch = new WriteBatch();
    engine.drainWrites(batch);
    long startNanos = getThreadCpuNanos();
    store.write(batch);
    storeWriteNanos += getThreadCpuNanos() - startNanos;
    engine.onWritesStored();
    mutationCount += batch.getMutations().size();
    writtenBytes += batch.getSizeBytes();
  }

  private void flush() {
    writeCheckpoint();
    store.flush();
  }

  private static long getThreadCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static long getProcessCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
