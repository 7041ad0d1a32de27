package dev.mailrun.simulator.membership;

import com.google.protobuf.ByteString;
import dev.mailrun.cluster.MemberEnvironment;
import dev.mailrun.cluster.MemberSettings;
import dev.mailrun.cluster.NodeLocation;
import dev.mailrun.cluster.ReplicaManagerFactory;
import dev.mailrun.cluster.member.ClusterMember;
import dev.mailrun.cluster.peer.FencedException;
import dev.mailrun.cluster.time.MachineClocks;
import dev.mailrun.replication.HostEnvironment;
import dev.mailrun.replication.HostExecutors;
import dev.mailrun.replication.Replica;
import dev.mailrun.replication.ReplicationSettings;
import dev.mailrun.replication.StateMachine;
import dev.mailrun.replication.host.ReplicaHost;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.runtime.Machine;
import dev.mailrun.simulator.runtime.SimulatedProcess;
import dev.mailrun.storage.MemoryStateStore;
import dev.mailrun.storage.archive.ArchiveSettings;
import dev.mailrun.storage.archive.ArchiveStore;
import dev.mailrun.storage.directory.DataDirectory;
import dev.mailrun.storage.directory.StateDirectory;
import dev.mailrun.storage.disk.MemoryDisk;
import dev.mailrun.transport.TurnScheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.IntPredicate;

/** A machine that runs a {@link ClusterMember} and its replicas, without the rest of the server. */
final class MemberNode {
  final Machine machine;
  final Map<Integer, KeyWriter> partitions = new TreeMap<>();
  final Set<ByteString> proposedKeys = new HashSet<>();
  String name;
  String zone;
  List<String> seedAddresses;
  int stateMachineVersion = 4;
  MemoryDisk stateDisk = new MemoryDisk();
  boolean hasStateDirectory = true;
  MemoryDisk disk = new MemoryDisk();
  MemoryStateStore store = new MemoryStateStore();
  SimulatedProcess process;
  ClusterMember member;
  ReplicaHost host;

  /** The minimum time between the announcement of an entry and its execution. */
  Duration applyDelay = Duration.ZERO;

  /** Selects the IDs of the groups to which {@link #applyDelay} applies. */
  IntPredicate isApplyDelayed = _ -> true;

  /** A flush of the store that starts while this is set never ends. */
  boolean flushBlocked;

  private final MemberCluster cluster;

  MemberNode(MemberCluster cluster, Machine machine, String zone, List<String> seedAddresses) {
    this.cluster = cluster;
    this.machine = machine;
    this.name = machine.toString();
    this.zone = zone;
    this.seedAddresses = seedAddresses;
  }

  boolean isUp() {
    return member != null;
  }

  String getPeerAddress() {
    return machine + ":7422";
  }

  void start() {
    process = machine.startProcess(this::fail);
    var environment =
        new MemberEnvironment(
            process,
            new TurnScheduler(process),
            process,
            process.createRandom(),
            new SplittableRandom(0),
            new MachineClocks(
                machine.getClock()::getWallMillis,
                process::getNanoTime,
                machine.getClock().getBootId()),
            DataDirectory.open(disk),
            createThread(),
            this::fail);
    var settings =
        new MemberSettings(
            name,
            new NodeLocation("", zone, "", 0),
            getPeerAddress(),
            getPeerAddress(),
            machine + ":7421",
            machine + ":7420",
            seedAddresses,
            MemberCluster.TIMEOUTS);
    member =
        new ClusterMember(
            settings,
            environment,
            createHostFactory(environment),
            stateMachineVersion,
            this::createPartition);
    try {
      member.start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void losePower() {
    process.losePower();
    disk.losePower(cluster.random);
    stateDisk.losePower(cluster.random);
    forgetProcess();
  }

  void shutDown() {
    member.shutDown(
        () -> {
          process.kill();
          disk.killProcess();
          stateDisk.killProcess();
          forgetProcess();
        });
    cluster.waitUntil(name + " stops", () -> !isUp());
  }

  /** Also stands for a move to another machine. */
  void deleteStateFile() {
    stateDisk = new MemoryDisk();
  }

  void emptyDisk() {
    disk = new MemoryDisk();
    store = new MemoryStateStore();
  }

  private void forgetProcess() {
    member = null;
    partitions.clear();
    store = store.copyAfterCrash(cluster.random);
  }

  private ReplicaManagerFactory createHostFactory(MemberEnvironment environment) {
    return (nodeId, messenger, stateMachines) -> {
      var executors =
          new HostExecutors(
              createThread(),
              createThread(),
              createThread(),
              createThread(),
              createFlusher(),
              createThread(),
              createThread());
      var hostEnvironment =
          new HostEnvironment(
              process,
              environment.turns(),
              messenger,
              environment.directory(),
              new StateDirectory(hasStateDirectory ? stateDisk : null, true, "data")
                  .openFile(member.getMap().getClusterId(), nodeId),
              new ArchiveStore(
                  store,
                  environment.directory().getDisk(),
                  ArchiveSettings.DEFAULT,
                  new SplittableRandom(0)),
              executors,
              environment.random(),
              this::fail);
      host = ReplicaHost.open(nodeId, ReplicationSettings.TINY, hostEnvironment, stateMachines);
      host.start();
      return host;
    };
  }

  private StateMachine createPartition(Replica replica, ByteString metadata) {
    var partition = new KeyWriter(replica, this, cluster.committedKeys);
    partitions.put(replica.getGroupId(), partition);
    return partition;
  }

  private Executor createThread() {
    return process.createThread(() -> Latency.ofMicros(200, 3_000));
  }

  private Executor createFlusher() {
    Executor thread = createThread();
    return task -> {
      if (!flushBlocked) {
        thread.execute(task);
      }
    };
  }

  private void fail(Throwable failure) {
    if (!(failure instanceof FencedException)) {
      throw new AssertionError(name + " stopped", failure);
    }
    process.execute(this::losePower);
  }
}
