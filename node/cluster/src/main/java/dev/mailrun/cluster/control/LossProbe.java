package dev.mailrun.cluster.control;

import dev.mailrun.cluster.map.Topology;
import dev.mailrun.cluster.peer.SeedClient;
import dev.mailrun.cluster.wire.Call;
import dev.mailrun.cluster.wire.NodeIds;
import dev.mailrun.cluster.wire.Reply;
import dev.mailrun.cluster.wire.SeedRequest;
import dev.mailrun.cluster.wire.SeedResponse;
import dev.mailrun.protocol.NodeInfo;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Looks for any path to the nodes that a recovery would ban. Nodes that are only cut off from the
 * coordinator would go on as a second cluster, so every other node dials them, and asks its clients
 * to do so.
 */
final class LossProbe {
  /** Exceeds the timeout of a client's connection, and ends well before that of the call. */
  private static final long DURATION_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final ControlContext context;
  private final List<Integer> probedNodeIds;
  private @Nullable Map<Integer, Reply> repliesByWitnessId;
  private Runnable onFinished = () -> {};

  /** Probes those of {@code nodeIds} that are not banned yet. */
  LossProbe(ControlContext context, Collection<Integer> nodeIds) {
    this.context = context;
    this.probedNodeIds = nodeIds.stream().filter(id -> !context.getPeers().isBanned(id)).toList();
  }

  /** Executes the part of one witness. */
  static void answerProbe(ControlContext context, NodeIds request, Consumer<NodeIds> onReached) {
    Topology topology = context.getTopology();
    List<NodeInfo> nodes =
        topology.getMap().getNodesList().stream()
            .filter(node -> request.getNodeIdsList().contains(node.getId()))
            .toList();
    Set<Integer> reachedIds = new TreeSet<>();
    var seedClient = new SeedClient(context.environment().loop(), context.environment().network());
    for (NodeInfo node : nodes) {
      seedClient.send(
          node.getPeerAddress(),
          SeedRequest.newBuilder().setIdentify(true).build(),
          holder -> {
            if (holder != null && isAnswerOf(holder, node, topology)) {
              reachedIds.add(node.getId());
            }
          });
    }
    // An answer on the client port does not name the node, so its address must be unambiguous.
    Runnable endClientProbe =
        context
            .clientProber()
            .get()
            .probeNodes(
                nodes.stream().filter(node -> !topology.isAddressReused(node)).toList(),
                node -> reachedIds.add(node.getId()));
    Runnable finish =
        () -> {
          endClientProbe.run();
          onReached.accept(NodeIds.newBuilder().addAllNodeIds(reachedIds).build());
        };
    context.environment().loop().schedule(DURATION_NANOS, finish);
  }

  private static boolean isAnswerOf(SeedResponse holder, NodeInfo node, Topology topology) {
    return holder.getClusterId().equals(topology.getMap().getClusterId())
        && holder.getNodeId() == node.getId();
  }

  void start(CallClient calls) {
    if (probedNodeIds.isEmpty()) {
      repliesByWitnessId = Map.of();
      return;
    }
    Set<Integer> witnessIds =
        new TreeSet<>(ControllerRecovery.listSurvivorIds(context, probedNodeIds));
    witnessIds.add(context.getNodeId());
    calls.sendToAll(
        witnessIds,
        _ -> Call.newBuilder().setProbe(NodeIds.newBuilder().addAllNodeIds(probedNodeIds)),
        replies -> {
          repliesByWitnessId = replies;
          onFinished.run();
        });
  }

  /** Runs {@code action} once all witnesses have answered or timed out. */
  void runWhenFinished(Runnable action) {
    onFinished = action;
    if (repliesByWitnessId != null) {
      action.run();
    }
  }

  boolean covers(int nodeId) {
    return probedNodeIds.contains(nodeId) || context.getPeers().isBanned(nodeId);
  }

  /** Returns a refusal if anything has reached one of {@code lostNodeIds}, or else null. */
  @Nullable String findReachedNodes(Collection<Integer> lostNodeIds) {
    Topology topology = context.getTopology();
    for (var entry : Objects.requireNonNull(repliesByWitnessId).entrySet()) {
      List<Integer> reachedIds =
          entry.getValue().getReached().getNodeIdsList().stream()
              .filter(lostNodeIds::contains)
              .toList();
      if (!reachedIds.isEmpty()) {
        return "%s or one of its clients still reaches %s; stop those nodes or repair the network"
            .formatted(topology.joinNames(List.of(entry.getKey())), topology.joinNames(reachedIds));
      }
    }
    return null;
  }
}
