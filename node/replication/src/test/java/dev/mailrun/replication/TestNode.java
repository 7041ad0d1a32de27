package dev.mailrun.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.replication.checkpoint.RowCodec;
import dev.mailrun.replication.host.ReplicaHost;
import dev.mailrun.storage.MemoryStateStore;
import dev.mailrun.storage.archive.ArchiveSettings;
import dev.mailrun.storage.archive.ArchiveStore;
import dev.mailrun.storage.directory.DataDirectory;
import dev.mailrun.storage.directory.StateDirectory;
import dev.mailrun.storage.disk.MemoryDisk;
import dev.mailrun.transport.TurnScheduler;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** A node's disk and store, which outlive its processes. */
public final class TestNode {
  /** A copy of everything that a node has made durable. */
  public record Backup(MemoryDisk disk, MemoryStateStore store) {}

  private static final ArchiveSettings ARCHIVE_SETTINGS = new ArchiveSettings(4 << 10, 1 << 10, 4);

  public final int id;
  final Map<Integer, KeySetMachine> machines = new TreeMap<>();
  public MemoryDisk disk = new MemoryDisk();
  public MemoryStateStore store = new MemoryStateStore();

  /** Null for a node without a witness directory. */
  public MemoryDisk witnessDisk = new MemoryDisk();

  /** The disk of the state file. */
  public MemoryDisk stateDisk = new MemoryDisk();

  public boolean isStateOnOtherDevice = true;
  public String dataDirectoryName = "data";

  TestProcess process;
  private TurnScheduler turns;
  ArchiveStore archive;
  public ReplicaHost host;
  public Throwable fatalError;
  public boolean diskFaultInjected;
  boolean applyPaused;
  int executedCount;
  long entryDurationNanos;
  int walDelayMicros = 1_000;
  public int stateFileDelayMicros = 1_000;
  int storeDelayMicros = 4_000;
  int flushDelayMicros = 50_000;

  private final TestCluster cluster;

  TestNode(TestCluster cluster, int id) {
    this.cluster = cluster;
    this.id = id;
  }

  void setLingerMillis(long millis) {
    turns.setLingerNanos(millis * 1_000_000);
  }

  void addTurnListener(Runnable listener) {
    turns.addStage(TurnScheduler.Phase.SEND, listener);
  }

  boolean isUp() {
    return host != null;
  }

  public void start() {
    process = new TestProcess(cluster, id);
    turns = new TurnScheduler(process);
    turns.setLingerNanos(1_000_000);
    Executor background = process.createExecutor(() -> 5_000);
    HostExecutors executors =
        new HostExecutors(
            process.createExecutor(() -> walDelayMicros),
            background,
            process.createExecutor(() -> stateFileDelayMicros),
            process.createExecutor(() -> storeDelayMicros),
            process.createExecutor(() -> flushDelayMicros),
            process.createExecutor(() -> 2_000),
            process.createExecutor(() -> 2_000));
    // The IDs of files must differ between processes, and leave the cluster's draws unchanged.
    var fileIds = new SplittableRandom(cluster.loop.getNanoTime() * 31 + id);
    archive = new ArchiveStore(store, disk, ARCHIVE_SETTINGS, fileIds);
    HostEnvironment environment =
        new HostEnvironment(
            process,
            turns,
            process,
            DataDirectory.open(disk, witnessDisk),
            new StateDirectory(stateDisk, isStateOnOtherDevice, dataDirectoryName)
                .openFile("test", id),
            archive,
            executors,
            cluster.random.split(),
            this::onFatalError);
    host = ReplicaHost.open(id, cluster.settings, environment, this::createMachine);
    host.start();
  }

  private StateMachine createMachine(Replica replica, ByteString metadata) {
    KeySetMachine machine = new KeySetMachine(cluster, this, replica, metadata);
    assertThat(machines.put(replica.getGroupId(), machine)).isNull();
    return machine;
  }

  private void onFatalError(Throwable error) {
    if (!diskFaultInjected || !(error instanceof UncheckedIOException)) {
      throw new AssertionError("node " + id + " failed", error);
    }
    fatalError = error;
    losePower();
  }

  /** Ends the process. Its peers see their connections close. */
  public void kill() {
    stopProcess();
    disk.killProcess();
    cluster.listUpNodes().forEach(peer -> peer.process.reportDisconnect(id));
  }

  /** Stops the process. The messages that arrive meanwhile are lost. */
  public void pause() {
    process.pause();
  }

  public void resume() {
    process.resume();
  }

  public void losePower() {
    stopProcess();
    disk.losePower(cluster.random);
    stateDisk.losePower(new SplittableRandom(cluster.loop.getNanoTime()));
  }

  private void stopProcess() {
    process.kill();
    stateDisk.killProcess();
    if (witnessDisk != null) {
      witnessDisk.killProcess();
    }
    host = null;
    diskFaultInjected = false;
    machines.clear();
    store = store.copyAfterCrash(cluster.random);
  }

  /** Loses power, and with it every store write since the last flush. */
  void loseUnflushedWrites() {
    MemoryStateStore flushed = store.copyFlushed();
    losePower();
    store = flushed;
  }

  public void emptyDisk() {
    restore(new Backup(new MemoryDisk(), new MemoryStateStore()));
  }

  void limitFreeBytes(long freeBytes) {
    disk.setCapacityBytes(Long.MAX_VALUE);
    disk.setCapacityBytes(Long.MAX_VALUE - disk.getFreeBytes() + freeBytes);
  }

  public Backup copyFiles() {
    return new Backup(disk.copyFiles(), store.copyFlushed());
  }

  public Backup copyBlocks() {
    return new Backup(disk.copyBlocks(), store.copyFlushed());
  }

  /** Also loses the witness directory and the state file, as a new machine does. */
  public void restore(Backup backup) {
    witnessDisk = witnessDisk == null ? null : new MemoryDisk();
    stateDisk = new MemoryDisk();
    replaceVolume(backup);
  }

  public void replaceVolume(Backup backup) {
    disk = backup.disk();
    store = backup.store();
  }

  /** Keeps the mount ID, so that only a peer can reveal the rollback. */
  public void rollBackInPlace(Backup backup) {
    restore(new Backup(disk.rollBackInPlace(backup.disk()), backup.store()));
  }

  /** Applies an operator's command to the directory of the stopped node. */
  public void editDirectory(Consumer<DataDirectory> command) {
    try (DataDirectory directory = DataDirectory.open(disk)) {
      command.accept(directory);
    }
  }

  /** Flips a bit in the header of the newest log segment. */
  public void corruptLog() {
    String segment =
        disk.list("wal").stream().filter(name -> name.endsWith(".wal")).toList().getLast();
    disk.flipBit("wal/" + segment, 9, 0);
  }

  int countKeys() {
    int keyCount = 0;
    for (Table table : RowCodec.TABLES) {
      try (KeyValueReader.Cursor cursor = store.openCursor(table, new byte[] {-1})) {
        for (boolean found = cursor.seek(new byte[0]); found; found = cursor.next()) {
          keyCount++;
        }
      }
    }
    return keyCount;
  }

  public boolean hasSuspectReplica() {
    return host.listReplicas().stream().anyMatch(ReplicaStatus::suspect);
  }
}
