package dev.mailrun.simulator.cluster;

import dev.mailrun.cluster.MemberSettings;
import dev.mailrun.cluster.formation.Fork;
import dev.mailrun.cluster.map.MapForks.NodeAddresses;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.server.NodeConfig;
import dev.mailrun.simulator.runtime.Machine;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.storage.directory.DataDirectory;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntFunction;

/** Creates machines outside the cluster that hold volume snapshots of its nodes. */
public final class NodeCopies {
  /** Separates the names of the copies from those of the cluster's nodes. */
  private static final int INDEX_OFFSET = 100;

  private static final String FORK_NAME = "drill";

  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final SplittableRandom random;
  private String lastForkName = FORK_NAME;

  public NodeCopies(Scheduler scheduler, SimulatedCluster cluster, SplittableRandom random) {
    this.scheduler = scheduler;
    this.cluster = cluster;
    this.random = random;
  }

  /** Returns a stopped copy of the node at {@code index}, with unchanged settings. */
  public SimulatedNode copyNode(int index) {
    SimulatedNode copy = createCopy(index, NodeConfigs.create(index, cluster.getShape()));
    copy.expectFencing();
    return copy;
  }

  /** Returns a stopped copy of the node at {@code index}, after {@code mailrun fork}. */
  public SimulatedNode forkNode(int index) {
    SimulatedNode copy = createCopy(index, createForkConfig(index));
    applyFork(copy, FORK_NAME, NodeConfigs::getNodeName, false);
    return copy;
  }

  /** Returns a stopped node of the fork that has an empty directory in place of a copy. */
  public SimulatedNode createEmptyForkNode(int index, int seedIndex) {
    NodeConfig config = createForkConfig(index);
    MemberSettings member = config.member();
    var renamedMember =
        new MemberSettings(
            NodeConfigs.getNodeName(index),
            member.location(),
            member.peerListenAddress(),
            member.peerAddress(),
            member.clientAddress(),
            member.httpAddress(),
            List.of(createForkConfig(seedIndex).member().peerAddress()),
            member.timeouts());
    SimulatedNode node =
        createCopy(
            index,
            new NodeConfig(
                renamedMember,
                config.clientListenAddress(),
                config.policy(),
                config.replication(),
                config.resources(),
                config.limits()));
    node.replaceStorage(NodeStorage.createEmpty());
    return node;
  }

  /**
   * Stops {@code copy}, and gives it a new fork of the node at {@code index} with the same name.
   */
  public void repeatFork(SimulatedNode copy, int index) {
    copy.replaceStorage(cluster.getNodes().get(index).getStorage().copyBlocks());
    applyFork(copy, lastForkName, NodeConfigs::getNodeName, false);
  }

  /** Forks the stopped {@code copy} in place. Nodes are given by ID, as a fork renames them. */
  public void forkAgain(SimulatedNode copy, String name, boolean acceptsDataLoss) {
    lastForkName = name;
    applyFork(
        copy,
        name,
        index -> Integer.toString(cluster.getNodes().get(index).getLastNodeId()),
        acceptsDataLoss);
  }

  private void applyFork(
      SimulatedNode copy, String name, IntFunction<String> getNameOrId, boolean acceptsDataLoss) {
    Map<String, NodeAddresses> addressesByNode = new TreeMap<>();
    for (int i = 0; i < cluster.getNodes().size(); i++) {
      MemberSettings member = createForkConfig(i).member();
      addressesByNode.put(
          getNameOrId.apply(i),
          new NodeAddresses(member.peerAddress(), member.clientAddress(), member.httpAddress()));
    }
    for (int count = random.nextInt(1, 3); count > 0; count--) {
      try (DataDirectory directory = DataDirectory.open(copy.getStorage().disk())) {
        new Fork(name, addressesByNode, acceptsDataLoss, /* isCopiedAfterUpgrade= */ false)
            .applyTo(directory, PartitionEngine.STATE_MACHINE_VERSION, random);
      }
    }
  }

  private NodeConfig createForkConfig(int index) {
    return NodeConfigs.create(INDEX_OFFSET + index, cluster.getShape());
  }

  private SimulatedNode createCopy(int index, NodeConfig config) {
    Machine machine =
        cluster.getNetwork().addMachine(NodeConfigs.getNodeName(INDEX_OFFSET + index));
    var copy =
        new SimulatedNode(
            scheduler, machine, config, cluster.getShape().diskLatency(), random.split());
    copy.replaceStorage(cluster.getNodes().get(index).getStorage().copyBlocks());
    return copy;
  }
}
