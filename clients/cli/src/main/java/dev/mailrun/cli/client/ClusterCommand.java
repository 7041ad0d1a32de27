package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mailrun.cli.common.CommandException;
import dev.mailrun.cli.common.ExitCode;
import dev.mailrun.protocol.PrintableText;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mailrun cluster}. */
@Command(
    description = "Form a cluster, show its health and change its settings and membership.",
    subcommands = {
      ClusterCommand.Init.class,
      ClusterCommand.Status.class,
      ClusterSettingsCommand.class,
      ClusterCommand.Placement.class,
      ClusterCommand.Drain.class,
      ClusterCommand.Activate.class,
      ClusterCommand.Remove.class,
      ClusterCommand.CorrectTime.class,
      ClusterCommand.ConfirmDisks.class,
      ClusterCommand.Recover.class
    })
public final class ClusterCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final ApiRequest STATUS = ApiRequest.of("GET", "v1", "cluster");

  /** A command whose answer is the status of the cluster. */
  abstract static class StatusCommand extends ClientCommand {
    @Option(
        names = "--wait",
        paramLabel = "DURATION",
        description = "Wait up to this long until all partitions are healthy and none is moving.")
    @Nullable Duration wait;

    @Option(names = "--partitions", description = "Show healthy partitions too.")
    private boolean allPartitions;

    abstract JsonNode sendRequest(ApiClient client) throws IOException, InterruptedException;

    @Override
    final JsonNode execute(ApiClient client) throws IOException, InterruptedException {
      JsonNode status = sendRequest(client);
      if (wait == null) {
        return status;
      }
      long startNanos = System.nanoTime();
      // A node may have stopped just before this command, so earlier reports prove nothing.
      Polling.Attempt<Boolean> isSettled =
          () -> {
            long elapsedMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
            JsonNode current = client.call(STATUS);
            return current.path("settled").asBoolean()
                && current.path("reportAgeMs").asLong() <= elapsedMillis;
          };
      if (!Polling.waitUntil(wait, POLL_INTERVAL, isSettled)) {
        throw new CommandException(
            ExitCode.UNAVAILABLE,
            "The cluster has not settled within --wait; see 'mailrun cluster status'");
      }
      return client.call(STATUS);
    }

    @Override
    final void printText(JsonNode status, PrintWriter output) {
      ClusterText.printStatus(status, allPartitions, output);
    }
  }

  @Command(name = "init", description = "Form a cluster from the empty nodes that are waiting.")
  static final class Init extends StatusCommand {
    @Option(
        names = "--nodes",
        paramLabel = "N",
        description = "Refuse while fewer nodes are waiting; with --wait, retry.")
    private int nodeCount;

    @Option(names = "--replication-factor", paramLabel = "N", description = "3 (default) or 5.")
    private int replicationFactor;

    @Option(names = "--partition-count", paramLabel = "N", description = "Default: 4 per node.")
    private int partitionCount;

    @Option(
        names = "--for-restore",
        description = "Answer sends and reads with 'unavailable' until a backup is restored.")
    private boolean forRestore;

    @Override
    JsonNode sendRequest(ApiClient client) throws IOException, InterruptedException {
      var body =
          ApiClient.createObject()
              .put("nodeCount", nodeCount)
              .put("replicationFactor", replicationFactor)
              .put("partitionCount", partitionCount)
              .put("forRestore", forRestore);
      ApiRequest request = ApiRequest.of("POST", "v1", "cluster", "init").withJson(body);
      return Polling.retryChange(
          wait == null ? Duration.ZERO : wait, POLL_INTERVAL, () -> client.call(request));
    }
  }

  @Command(name = "status", description = "Show the nodes and the health of the partitions.")
  static final class Status extends StatusCommand {
    @Override
    JsonNode sendRequest(ApiClient client) throws IOException, InterruptedException {
      return Polling.retryCall(
          wait == null ? Duration.ZERO : wait, POLL_INTERVAL, () -> client.call(STATUS));
    }
  }

  @Command(name = "placement", description = "Change the replication factor or the leader regions.")
  static final class Placement extends StatusCommand {
    private final ObjectNode changes = ApiClient.createObject();

    @Option(names = "--replication-factor", paramLabel = "N", description = "3 or 5.")
    void setReplicationFactor(int factor) {
      changes.put("replicationFactor", factor);
    }

    @Option(
        names = "--leader-regions",
        paramLabel = "REGION,...",
        description = "Where leaders should be, the best first. '' lets all regions lead.")
    void setLeaderRegions(String regions) {
      ArrayNode names = changes.putArray("leaderRegions");
      if (!regions.isEmpty()) {
        List.of(regions.split(",", -1)).forEach(names::add);
      }
    }

    @Override
    JsonNode sendRequest(ApiClient client) throws IOException, InterruptedException {
      return client.call(
          changes.isEmpty()
              ? STATUS
              : ApiRequest.of("POST", "v1", "cluster", "placement").withJson(changes));
    }
  }

  @Command(
      name = "correct-time",
      description = "Set cluster time to that of the nodes' wall clocks, which must be right.")
  static final class CorrectTime extends StatusCommand {
    @Override
    JsonNode sendRequest(ApiClient client) throws IOException, InterruptedException {
      return client.call(ApiRequest.of("POST", "v1", "cluster", "correct-time"));
    }
  }

  @Command(
      name = "confirm-disks",
      description = "Confirm that no volume or machine of the running nodes was restored.",
      footer =
          "%nEvery disk in the state 'unconfirmed' then counts toward a majority, and one that is"
              + " 'verifying' does after disk-verification-timeout. If a node runs on"
              + " a snapshot after which it has served, acknowledged sends would be lost.")
  static final class ConfirmDisks extends StatusCommand {
    @Override
    JsonNode sendRequest(ApiClient client) throws IOException, InterruptedException {
      return client.call(ApiRequest.of("POST", "v1", "cluster", "confirm-disks"));
    }
  }

  /** A command for one node. */
  abstract static class NodeCommand extends StatusCommand {
    private final String action;

    @Parameters(paramLabel = "NODE", description = "The name or the ID of the node.")
    private String node = "";

    NodeCommand(String action) {
      this.action = action;
    }

    @Override
    final JsonNode sendRequest(ApiClient client) throws IOException, InterruptedException {
      return client.call(ApiRequest.of("POST", "v1", "cluster", "nodes", node, action));
    }
  }

  @Command(name = "drain", description = "Move all replicas off a node, which stays a member.")
  static final class Drain extends NodeCommand {
    Drain() {
      super("drain");
    }
  }

  @Command(name = "activate", description = "Let a drained node hold replicas again.")
  static final class Activate extends NodeCommand {
    Activate() {
      super("activate");
    }
  }

  @Command(name = "remove", description = "Drain a node and remove it from the cluster.")
  static final class Remove extends NodeCommand {
    Remove() {
      super("remove");
    }
  }

  @Command(
      name = "recover",
      description = "Rebuild a partition that has lost its majority for good from a survivor.")
  static final class Recover extends ClientCommand {
    /** A node without a controller takes 6 s to answer. */
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(10);

    @Parameters(paramLabel = "PARTITION_ID", description = "0 is the controller group.")
    private int partitionId;

    @Option(
        names = "--accept-data-loss",
        description = "Act. Without this option the command only reports what may be lost.")
    private boolean acceptDataLoss;

    @Option(
        names = "--lost",
        paramLabel = "NODE[,NODE...]",
        description = "For partition 0: the names or IDs of all nodes that are gone for good.")
    private @Nullable String lostNodes;

    @Override
    JsonNode execute(ApiClient client) throws IOException, InterruptedException {
      ApiRequest request =
          ApiRequest.of("POST", "v1", "cluster", "partitions", partitionId, "recover")
              .withParameter("lost", lostNodes);
      JsonNode report = client.call(request);
      // This host may have a path to the lost nodes that no node, worker or client has.
      ParallelCalls.runForEach(
          report.path("lostNodes").valueStream().toList(),
          node -> checkSilence(client, node, report.path("clusterId")));
      return acceptDataLoss ? client.call(request.withParameter("acceptDataLoss", true)) : report;
    }

    /** Returns {@code node}, unless a member of the cluster answers at its address. */
    private static JsonNode checkSilence(ApiClient client, JsonNode node, JsonNode clusterId)
        throws IOException, InterruptedException {
      String address = node.path("httpAddress").asText();
      JsonNode status;
      try {
        status = client.selectAddress(address).withTimeout(PROBE_TIMEOUT).call(STATUS);
      } catch (ApiException e) {
        return node;
      }
      if (status.path("clusterId").equals(clusterId)) {
        throw new ApiException(
            "failed_precondition",
            "%s still answers at %s; stop it or repair the network"
                .formatted(node.path("name").asText(), address));
      }
      return node;
    }

    @Override
    void printText(JsonNode report, PrintWriter output) {
      output.println(PrintableText.escape(report.path("warning").asText()));
      output.println(
          report.path("executed").asBoolean()
              ? "Recovered partition " + partitionId
              : "Nothing was changed. To recover, repeat the command with --accept-data-loss.");
    }
  }
}
