package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mailrun.protocol.PrintableText;
import java.io.PrintWriter;
import java.util.List;
import java.util.stream.Collectors;

/** The text form of the cluster's status. */
final class ClusterText {
  private ClusterText() {}

  static void printStatus(JsonNode status, boolean allPartitions, PrintWriter output) {
    List<JsonNode> partitions = status.path("partitions").valueStream().toList();
    List<JsonNode> unhealthy =
        partitions.stream().filter(row -> !row.path("health").asText().equals("healthy")).toList();
    new Columns()
        .addField("Cluster", "clusterId")
        .add("State", ClusterText::formatState)
        .add(
            "Timeouts",
            row ->
                row.path("timeoutsHeld").asBoolean() ? "held; see 'mailrun timeouts release'" : "")
        .add("Time", ClusterText::formatTime)
        .add(
            "Versions",
            row -> row.path("restored").asBoolean() ? "restored; see 'mailrun versions list'" : "")
        .add("Backup", row -> formatBackup(row.path("backup")))
        .add("Replication factor", ClusterText::formatReplicationFactor)
        .addField("Leader regions", "leaderRegions")
        .add("Controller nodes", row -> Columns.formatValue(row.at("/controller/replicaNodeIds")))
        .add(
            "Partitions",
            _ -> (partitions.size() - unhealthy.size()) + " of " + partitions.size() + " healthy")
        .add("Critical hosts", ClusterText::formatCriticalHosts)
        .printRecord(output, status);
    output.println();
    boolean hasRegions = !status.path("regions").isEmpty();
    if (hasRegions) {
      printRegions(status, output);
      output.println();
    }
    printNodes(status.path("nodes"), hasRegions, output);
    for (JsonNode node : status.path("nodes")) {
      if (node.has("diskDetail")) {
        output.printf("%n%s.%n", PrintableText.escape(node.path("diskDetail").asText()));
      }
    }
    if (allPartitions || !unhealthy.isEmpty()) {
      output.println();
      printPartitions(allPartitions ? partitions : unhealthy, output);
    }
  }

  private static String formatState(JsonNode status) {
    if (!status.path("controllerAvailable").asBoolean()) {
      return "no controller answered; this is the view of one node";
    }
    if (status.path("awaitingTimeCorrection").asBoolean()) {
      return "no cluster time; waiting for the wall clocks or 'mailrun cluster correct-time'";
    }
    if (status.path("awaitingRestore").asBoolean()) {
      return "waiting for 'mailrun restore'";
    }
    return status.path("settled").asBoolean() ? "settled" : "changing or degraded";
  }

  private static String formatBackup(JsonNode backup) {
    if (backup.isMissingNode()) {
      return "";
    }
    int missingSlotCount = backup.path("missingSlotCount").asInt();
    return (backup.path("behind").asBoolean() ? "BEHIND; " : "")
        + (backup.has("ageMs") ? backup.path("ageMs").asLong() / 1_000 + " s old" : "none yet")
        + (missingSlotCount == 0 ? "" : "; " + missingSlotCount + " slots await a full copy")
        + (backup.has("failure") ? "; " + backup.path("failure").asText() : "");
  }

  private static String formatCriticalHosts(JsonNode status) {
    int groupCount = status.path("partitions").size() + 1;
    return status
        .path("criticalHosts")
        .valueStream()
        .map(
            row ->
                "losing %s leaves %d of %d groups without a majority"
                    .formatted(
                        row.path("host").asText(), row.path("groupCount").asInt(), groupCount))
        .collect(Collectors.joining("; "));
  }

  private static String formatTime(JsonNode status) {
    long aheadSeconds = status.path("timeAheadMs").asLong() / 1_000;
    return aheadSeconds == 0
        ? ""
        : aheadSeconds
            + " s ahead of the wall clocks; if they are right, run 'mailrun cluster correct-time'";
  }

  private static String formatReplicationFactor(JsonNode status) {
    int factor = status.path("replicationFactor").asInt();
    long otherCount =
        status
            .path("partitions")
            .valueStream()
            .filter(row -> row.path("replicaNodeIds").size() != factor)
            .count();
    return factor + (otherCount == 0 ? "" : "; not yet in " + otherCount + " partitions");
  }

  private static void printRegions(JsonNode status, PrintWriter output) {
    int groupCount = status.path("partitions").size() + 1;
    new Columns()
        .addField("REGION", "name")
        .addField("NODES", "nodeCount")
        .add(
            "LEADERS",
            row ->
                String.valueOf(
                    listNodesOfRegion(status, row.path("name").asText()).stream()
                        .mapToInt(node -> node.path("leaderCount").asInt())
                        .sum()))
        .add("SURVIVES ITS LOSS", row -> formatSurvival(row, groupCount))
        .printRows(output, status.path("regions"));
    int unknownCount = listNodesOfRegion(status, "").size();
    if (unknownCount > 0) {
      output.printf(
          "Nodes without --region: %d. No replica moves to another region until all have one.%n",
          unknownCount);
    }
  }

  private static List<JsonNode> listNodesOfRegion(JsonNode status, String region) {
    return status
        .path("nodes")
        .valueStream()
        .filter(node -> node.path("region").asText().equals(region))
        .toList();
  }

  private static String formatSurvival(JsonNode region, int groupCount) {
    int criticalCount = region.path("criticalGroupCount").asInt();
    if (criticalCount > 0) {
      return "no: %d of %d groups lose their majority".formatted(criticalCount, groupCount);
    }
    return region.path("lossKeepsNodeMajority").asBoolean()
        ? "yes"
        : "yes, unless all other nodes then restart together";
  }

  private static void printNodes(JsonNode nodes, boolean hasRegions, PrintWriter output) {
    Columns columns = new Columns().addField("ID", "id").addField("NAME", "name");
    (hasRegions ? columns.addField("REGION", "region") : columns)
        .addField("ZONE", "zone")
        .addField("HOST", "host")
        .addField("STATE", "state")
        .addField("HTTP ADDRESS", "httpAddress")
        .addField("REPLICAS", "replicaCount")
        .addField("LEADERS", "leaderCount")
        .addField("FITNESS", "fitness")
        .addField("CAPACITY %", "capacityPercent")
        .addField("COMMANDS/S", "replicaLoad")
        .add("SIZE", ClusterText::formatSize)
        .printRows(output, nodes);
  }

  private static void printPartitions(List<JsonNode> partitions, PrintWriter output) {
    new Columns()
        .addField("PARTITION", "id")
        .add("SLOTS", row -> row.path("firstSlot") + "-" + (row.path("endSlot").asInt() - 1))
        .addField("HEALTH", "health")
        .addField("LEADER", "leaderNodeId")
        .addField("REPLICAS", "replicaNodeIds")
        .addField("IN SYNC", "inSyncNodeIds")
        .addField("COMMANDS/S", "load")
        .add("SIZE", ClusterText::formatSize)
        .printRows(output, partitions);
  }

  private static String formatSize(JsonNode row) {
    return (row.path("sizeBytes").asLong() >> 20) + " MiB";
  }
}
