package dev.mailrun.engine;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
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
import java.util.List;
import java.util.SplittableRandom;

/**
 * Measures CPU time and disk use per shipment send and its commit, on RocksDB with cold runs. A
 * completed run is replaced by a new one. Flushes and log time follow a node that stores 8,500
 * sends a second, and compaction finishes before the next sends. See journal/compaction.md.
 *
 * <p>Arguments: a new directory, the live run count, the send count, the payload bytes, and the
 * percentage of a payload that is compressible.
 */
final class RunRecordBenchmark {
  private static final List<String> EVENT_NAMES = List.of("payment", "customs", "delivered");
  private static final int COMMANDS_PER_CHECKPOINT = 2_000;
  private static final int COMMANDS_PER_FLUSH = 90_000;
  private static final int COMMANDS_PER_MILLISECOND = 22;
  private static final int PAYLOAD_FIELD_BYTES = 40;

  /** Keeps a run from its send to its commit, but not until its next send. */
  private static final long CACHE_BYTES = 1 << 20;

  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  private final RocksStateStore store;
  private final PartitionEngine engine;
  private final Path directory;
  private final byte[] payloadTemplate;
  private final int compressibleFieldBytes;
  private final SplittableRandom random = new SplittableRandom(1);
  private final int[] runNumbers;
  private final int[] eventCounts;
  private int startedRunCount;
  private long commandCount;
  private Totals totals = new Totals();

  private static final class Totals {
    long mutationCount;
    long writtenBytes;
    long taskBytes;
    long engineNanos;
    long engineAllocatedBytes;
    long readNanos;
    long writeNanos;
    long maxDiskBytes;
  }

  private RunRecordBenchmark(RocksStateStore store, String[] arguments) {
    int liveRunCount = Integer.parseInt(arguments[1]);
    this.store = store;
    this.engine = new PartitionEngine(SlotRange.ALL, ByteString.EMPTY, store, CACHE_BYTES);
    this.directory = Path.of(arguments[0]);
    this.payloadTemplate = new byte[Integer.parseInt(arguments[3])];
    this.compressibleFieldBytes = PAYLOAD_FIELD_BYTES * Integer.parseInt(arguments[4]) / 100;
    random.nextBytes(payloadTemplate);
    this.runNumbers = new int[liveRunCount];
    this.eventCounts = new int[liveRunCount];
  }

  public static void main(String[] arguments) {
    Path directory = Path.of(arguments[0]);
    try (var store = RocksStateStore.open(directory, StoreSettings.DEFAULT)) {
      new RunRecordBenchmark(store, arguments).measureSends(Integer.parseInt(arguments[2]));
    }
    RocksStateStore.destroy(directory);
  }

  private void measureSends(int sendCount) {
    for (int index = 0; index < runNumbers.length; index++) {
      startRun(index);
      while (eventCounts[index] < index % EVENT_NAMES.size()) {
        sendEvent(index);
      }
    }
    totals = new Totals();
    StoreUsage start = StoreUsage.read();
    for (int count = 0; count < sendCount; count++) {
      sendEvent(random.nextInt(runNumbers.length));
    }
    StoreUsage end = StoreUsage.read();
    double divisor = sendCount * 1000.0;
    System.out.printf(
        "engine_us=%.1f read_us=%.1f write_us=%.1f flush_us=%.1f compaction_us=%.1f keys=%.2f"
            + " batch_bytes=%d disk_bytes=%d engine_allocated_bytes=%d task_bytes=%d"
            + " peak_disk_mib=%d%n",
        totals.engineNanos / divisor,
        totals.readNanos / divisor,
        totals.writeNanos / divisor,
        (end.flushNanos() - start.flushNanos()) / divisor,
        (end.compactionNanos() - start.compactionNanos()) / divisor,
        (double) totals.mutationCount / sendCount,
        totals.writtenBytes / sendCount,
        (end.writtenBytes() - start.writtenBytes()) / sendCount,
        totals.engineAllocatedBytes / sendCount,
        totals.taskBytes / sendCount,
        totals.maxDiskBytes >> 20);
  }

  private void startRun(int index) {
    runNumbers[index] = startedRunCount++;
    eventCounts[index] = 0;
    var input = createJson("{\"paymentTimeoutMs\":3600000,\"customsTimeoutMs\":3600000}");
    var start =
        StartRun.newBuilder()
            .setWorkflow("shipment")
            .setRequestToken(random.nextLong())
            .setInput(input);
    applyWithTask(index, Command.newBuilder().setStart(start), createCommit(0, ""));
  }

  private void sendEvent(int index) {
    String referenceId = "evt_" + Long.toHexString(random.nextLong());
    var send =
        SendEvent.newBuilder()
            .setName(EVENT_NAMES.get(eventCounts[index]++))
            .setReferenceId(referenceId)
            .setPayload(
                Payload.newBuilder()
                    .setData(createPayloadData())
                    .setContentType("application/octet-stream"));
    applyWithTask(
        index, Command.newBuilder().setSend(send), createCommit(eventCounts[index], referenceId));
    if (eventCounts[index] == EVENT_NAMES.size()) {
      startRun(index);
    }
  }

  /** Each field starts with bytes that all payloads share, and ends with random ones. */
  private ByteString createPayloadData() {
    byte[] data = new byte[payloadTemplate.length];
    random.nextBytes(data);
    for (int offset = 0; offset < data.length; offset += PAYLOAD_FIELD_BYTES) {
      int length = Math.min(compressibleFieldBytes, data.length - offset);
      System.arraycopy(payloadTemplate, offset, data, offset, length);
    }
    return ByteString.copyFrom(data);
  }

  /** Returns a step and the next wait or the completion. */
  private CommitTask.Builder createCommit(int eventCount, String referenceId) {
    var commit = CommitTask.newBuilder();
    String milestone =
        "{\"name\":\"payment\",\"timedOut\":false,\"sequence\":1,\"referenceId\":\""
            + referenceId
            + "\",\"payloadChecksum\":"
            + random.nextInt()
            + ",\"handledAtMicros\":"
            + getTime() * 1000
            + "}";
    if (eventCount > 0) {
      commit.addEntriesBuilder().getStepBuilder().setName("book").setResult(createJson(milestone));
    }
    if (eventCount == EVENT_NAMES.size()) {
      return commit.setComplete(createJson(milestone.repeat(eventCount)));
    }
    commit
        .addEntriesBuilder()
        .getWaitBuilder()
        .addNames(EVENT_NAMES.get(eventCount))
        .setTimeoutMs(3_600_000);
    return commit;
  }

  /** Prefetches the run, applies {@code command}, builds the task and applies its commit. */
  private void applyWithTask(int index, Command.Builder command, CommitTask.Builder commit) {
    String runId = "shipment-" + runNumbers[index];
    Command firstCommand = command.setRunId(runId).build();
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    long startNanos = getThreadCpuNanos();
    RunHandle run = engine.pinRun(runId);
    long readStartNanos = getThreadCpuNanos();
    run.completeLoad(store.get(Table.RUNS, run.getKey()));
    long readNanos = getThreadCpuNanos() - readStartNanos;
    apply(run, firstCommand);
    Task task = engine.buildTask(run, 0, 0).build();
    totals.taskBytes += task.toByteArray().length;
    commit.setInstanceId(task.getInstanceId()).setPosition(task.getHistoryLength());
    apply(run, Command.newBuilder().setRunId(runId).setCommit(commit).build());
    run.unpin();
    totals.readNanos += readNanos;
    totals.engineNanos += getThreadCpuNanos() - startNanos - readNanos;
    totals.engineAllocatedBytes += THREADS.getCurrentThreadAllocatedBytes() - startBytes;
    if (commandCount % COMMANDS_PER_CHECKPOINT == 0) {
      writeCheckpoint();
    }
    if (commandCount % COMMANDS_PER_FLUSH == 0) {
      store.flush();
      totals.maxDiskBytes = Math.max(totals.maxDiskBytes, StoreUsage.waitForCompactions(directory));
    }
  }

  private void apply(RunHandle run, Command command) {
    commandCount++;
    engine.beginBatch(
        CommandBatch.newBuilder().setEarliest(getTime()).setLatest(getTime()).build());
    CommandResult result = engine.apply(run, command).result();
    if (!result.getMessage().isEmpty()) {
      throw new IllegalStateException("A command was refused: " + result.getMessage());
    }
  }

  private void writeCheckpoint() {
    var batch = new WriteBatch();
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    long startNanos = getThreadCpuNanos();
    engine.drainWrites(batch);
    totals.engineNanos += getThreadCpuNanos() - startNanos;
    totals.engineAllocatedBytes += THREADS.getCurrentThreadAllocatedBytes() - startBytes;
    long writeStartNanos = getThreadCpuNanos();
    batch.sort();
    store.write(batch);
    totals.writeNanos += getThreadCpuNanos() - writeStartNanos;
    engine.onWritesStored();
    totals.mutationCount += batch.getMutations().size();
    totals.writtenBytes += batch.getSizeBytes();
  }

  private long getTime() {
    return 1_800_000_000_000L + commandCount / COMMANDS_PER_MILLISECOND;
  }

  private static Payload createJson(String json) {
    return Payload.newBuilder().setData(ByteString.copyFromUtf8(json)).build();
  }

  private static long getThreadCpuNanos() {
    return THREADS.getCurrentThreadCpuTime();
  }
}
