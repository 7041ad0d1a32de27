package dev.mailrun.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.mailrun.cluster.map.FailureDomains;
import dev.mailrun.cluster.map.Regions;
import dev.mailrun.cluster.map.SettingsEdits;
import dev.mailrun.cluster.member.DiskMonitor;
import dev.mailrun.cluster.wire.ClusterStatus;
import dev.mailrun.cluster.wire.NodeStatus;
import dev.mailrun.cluster.wire.PartitionStatus;
import dev.mailrun.cluster.wire.RecoveryReport;
import dev.mailrun.protocol.ClusterSettings;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.PartitionInfo;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** The JSON form of the cluster's status. Each method writes fields into the current object. */
final class ClusterJson {
  private ClusterJson() {}

  static void writeSettings(JsonGenerator json, ClusterSettings settings) throws IOException {
    json.writeObjectFieldStart("settings");
    json.writeNumberField("runRetentionMs", settings.getRunRetentionMs());
    json.writeNumberField("historyRetentionMs", settings.getHistoryRetentionMs());
    json.writeNumberField("runQuotaBytes", settings.getRunQuotaBytes());
    json.writeNumberField(
        "keyBufferTimeoutMs", Keys.getBufferTimeoutMillis(settings.getKeyBufferTimeoutMs()));
    json.writeNumberField(
        "erasureTimeoutMs", Limits.getErasureTimeoutMillis(settings.getErasureTimeoutMs()));
    json.writeEndObject();
  }

  static void writeStatus(JsonGenerator json, ClusterStatus status) throws IOException {
    json.writeStringField("clusterId", status.getClusterId());
    json.writeNumberField("mapVersion", status.getMapVersion());
    json.writeNumberField("replicationFactor", status.getReplicationFactor());
    json.writeNumberField("stateMachineVersion", status.getStateMachineVersion());
    json.writeBooleanField("controllerAvailable", status.getControllerAvailable());
    json.writeBooleanField("settled", status.getSettled());
    json.writeNumberField("reportAgeMs", status.getReportAgeMs());
    json.writeBooleanField("timeoutsHeld", status.getSettings().getTimeoutsHeld());
    json.writeBooleanField("awaitingRestore", status.getSettings().getAwaitingRestore());
    json.writeNumberField("timeEpoch", status.getSettings().getTimeEpoch());
    json.writeNumberField("timeAheadMs", status.getTimeAheadMs());
    json.writeBooleanField("awaitingTimeCorrection", status.getAwaitingTimeCorrection());
    json.writeBooleanField("restored", status.getSettings().getRestored());
    if (status.getSettings().getRestored()) {
      Json.writeNumbers(json, "chosenVersions", status.getSettings().getChosenVersionsMap());
    }
    if (SettingsEdits.isInitialized(status.getSettings())) {
      writeSettings(json, status.getSettings());
    }
    List<NodeInfo> nodes = status.getNodesList().stream().map(NodeStatus::getInfo).toList();
    List<PartitionInfo> groups =
        Stream.concat(Stream.of(status.getController()), status.getPartitionsList().stream())
            .map(PartitionStatus::getInfo)
            .toList();
    var domains = new FailureDomains(nodes);
    writeCriticalHosts(json, groups, domains);
    json.writeArrayFieldStart("leaderRegions");
    for (String region : status.getLeaderRegionsList()) {
      json.writeString(region);
    }
    json.writeEndArray();
    Json.writeList(json, "regions", Regions.assessLosses(nodes, groups), ClusterJson::writeRegion);
    Json.writeList(
        json, "nodes", status.getNodesList(), (element, node) -> writeNode(element, node, domains));
    Json.writeList(json, "partitions", status.getPartitionsList(), ClusterJson::writePartition);
    json.writeObjectFieldStart("controller");
    writePartition(json, status.getController());
    json.writeEndObject();
  }

  static void writeRecovery(JsonGenerator json, RecoveryReport report) throws IOException {
    json.writeNumberField("partitionId", report.getPartitionId());
    json.writeNumberField("firstSlot", report.getFirstSlot());
    json.writeNumberField("endSlot", report.getEndSlot());
    json.writeNumberField("survivorNodeId", report.getSurvivorNodeId());
    json.writeNumberField("survivorLastIndex", report.getSurvivorLastIndex());
    writeIds(json, "lostNodeIds", report.getLostNodeIdsList());
    json.writeStringField("clusterId", report.getClusterId());
    Json.writeList(
        json,
        "lostNodes",
        report.getLostNodesList(),
        (element, node) -> {
          element.writeStringField("name", node.getName());
          element.writeStringField("httpAddress", node.getHttpAddress());
        });
    json.writeStringField("warning", report.getWarning());
    json.writeBooleanField("executed", report.getExecuted());
  }

  private static void writeCriticalHosts(
      JsonGenerator json, List<PartitionInfo> groups, FailureDomains domains) throws IOException {
    Json.writeList(
        json,
        "criticalHosts",
        List.copyOf(domains.countGroupsByCriticalHost(groups).entrySet()),
        (element, entry) -> {
          element.writeStringField("host", entry.getKey());
          element.writeNumberField("groupCount", entry.getValue());
        });
  }

  private static void writeRegion(JsonGenerator json, Regions.Loss loss) throws IOException {
    json.writeStringField("name", loss.region());
    json.writeNumberField("nodeCount", loss.nodeCount());
    json.writeNumberField("criticalGroupCount", loss.criticalGroupCount());
    json.writeBooleanField("lossKeepsNodeMajority", loss.keepsNodeMajority());
  }

  private static void writeNode(JsonGenerator json, NodeStatus node, FailureDomains domains)
      throws IOException {
    NodeInfo info = node.getInfo();
    json.writeNumberField("id", info.getId());
    json.writeStringField("name", info.getName());
    json.writeStringField("region", info.getRegion());
    json.writeStringField("zone", info.getZone());
    json.writeStringField("host", domains.getHost(info));
    Json.writeEnum(json, "state", info.getState(), "NODE_STATE_");
    json.writeNumberField("reportAgeMs", node.getReportAgeMs());
    Json.writeEnum(json, "intent", info.getIntent(), "NODE_INTENT_");
    Json.writeEnum(json, "fitness", node.getFitness(), "FITNESS_");
    if (node.hasCapacityPercent()) {
      json.writeNumberField("capacityPercent", node.getCapacityPercent());
    }
    Json.writeEnum(json, "disk", node.getDiskState(), "DISK_STATE_");
    String diskWait = DiskMonitor.describeWait(node.getDiskState(), info.getName());
    if (!diskWait.isEmpty()) {
      json.writeStringField("diskDetail", diskWait);
    }
    json.writeStringField("httpAddress", info.getHttpAddress());
    json.writeStringField("clientAddress", info.getClientAddress());
    json.writeStringField("peerAddress", info.getPeerAddress());
    json.writeNumberField("replicaCount", node.getReplicaCount());
    json.writeNumberField("leaderCount", node.getLeaderCount());
    json.writeNumberField("slotCount", node.getSlotCount());
    json.writeNumberField("replicaLoad", node.getReplicaLoad());
    json.writeNumberField("leaderLoad", node.getLeaderLoad());
    json.writeNumberField("sizeBytes", node.getSizeBytes());
    json.writeNumberField("connectionCount", node.getConnectionCount());
  }

  private static void writePartition(JsonGenerator json, PartitionStatus partition)
      throws IOException {
    json.writeNumberField("id", partition.getInfo().getId());
    json.writeNumberField("firstSlot", partition.getInfo().getFirstSlot());
    json.writeNumberField("endSlot", partition.getInfo().getEndSlot());
    Json.writeEnum(json, "health", partition.getHealth(), "PARTITION_HEALTH_");
    json.writeNumberField("leaderNodeId", partition.getLeaderNodeId());
    writeIds(json, "replicaNodeIds", partition.getInfo().getReplicaNodeIdsList());
    writeIds(json, "inSyncNodeIds", partition.getInSyncNodeIdsList());
    json.writeNumberField("load", partition.getLoad());
    json.writeNumberField("sizeBytes", partition.getSizeBytes());
  }

  private static void writeIds(JsonGenerator json, String field, List<Integer> ids)
      throws IOException {
    json.writeArrayFieldStart(field);
    for (int id : ids) {
      json.writeNumber(id);
    }
    json.writeEndArray();
  }
}
