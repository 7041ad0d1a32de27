package dev.mailrun.cluster.control;

import dev.mailrun.cluster.map.SettingsEdits;
import dev.mailrun.cluster.map.Topology;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.PartitionInfo;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the controller's decisions for operators. */
final class MapChangeLog {
  private static final Logger LOG = LoggerFactory.getLogger(Controller.class);

  private MapChangeLog() {}

  static void logChanges(Topology before, Topology after) {
    for (NodeInfo node : after.getMap().getNodesList()) {
      NodeInfo previous = before.findNode(node.getId());
      if (previous == null || previous.getState() != node.getState()) {
        LOG.info("Node {} ({}) is {}", node.getId(), node.getName(), node.getState());
      }
    }
    before.getMap().getNodesList().stream()
        .filter(node -> after.findNode(node.getId()) == null)
        .forEach(node -> LOG.info("Node {} ({}) is removed", node.getId(), node.getName()));
    after.listGroups().stream()
        .filter(group -> !Objects.equals(group, before.findGroup(group.getId())))
        .forEach(MapChangeLog::logGroup);
    if (!after.getMap().getSettings().equals(before.getMap().getSettings())) {
      LOG.info(
          "The cluster settings are {}",
          SettingsEdits.removeRandomSecret(after.getMap())
              .getSettings()
              .toString()
              .strip()
              .replace("\n", ", "));
    }
    int version = after.getMap().getStateMachineVersion();
    if (version != before.getMap().getStateMachineVersion()) {
      LOG.info("The state machine version is {}", version);
    }
  }

  private static void logGroup(PartitionInfo group) {
    LOG.info(
        "Group {} has slots [{}, {}) on nodes {}{}",
        group.getId(),
        group.getFirstSlot(),
        group.getEndSlot(),
        group.getReplicaNodeIdsList(),
        Topology.isMoving(group) ? " and moves to " + group.getTargetNodeIdsList() : "");
  }
}
