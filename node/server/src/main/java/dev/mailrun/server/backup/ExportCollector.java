package dev.mailrun.server.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.protocol.SlotRange;
import dev.mailrun.server.backup.format.BackupMessage;
import dev.mailrun.server.backup.format.PartitionCut;
import dev.mailrun.server.backup.format.Step;
import dev.mailrun.server.backup.format.StepReply;
import dev.mailrun.server.backup.format.StepRequest;
import dev.mailrun.transport.EventLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Starts the exports of a cut, and waits until each has ended or its node is silent. No failure
 * ends the export of another node, and a node that is lost amid its bases has still contributed its
 * increments. Several coordinators may collect the same exports.
 */
final class ExportCollector {
  /** An export blocks nothing, and a backup without it cannot be restored. */
  private static final long SILENCE_TIMEOUT_NANOS = SECONDS.toNanos(15);

  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  /**
   * The outcome of all exports.
   *
   * @param partitions those of the nodes that have succeeded, or were lost after their increments
   * @param failure that of the first other node, or empty
   * @param haveAllFailed whether no coordinator can have a result of any node
   * @param lacksBases whether a node was lost after its increments, so that another coordinator may
   *     have more of its export
   */
  record Result(
      List<PartitionCut> partitions, String failure, boolean haveAllFailed, boolean lacksBases) {}

  private final EventLoop loop;
  private final BiConsumer<Integer, BackupMessage> sender;
  private final CutAttempt.Result cut;
  private final NavigableMap<Integer, PartitionCut> previousByFirstSlot = new TreeMap<>();
  private final Consumer<Result> onEnd;
  private final Map<Integer, StepReply> results = new TreeMap<>();
  private final Set<Integer> startedNodeIds = new HashSet<>();
  private final Map<Integer, StepReply> incrementsByNodeId = new HashMap<>();

  /** Polls the nodes without a result. */
  private final NodePoller poller;

  private boolean lacksBases;

  ExportCollector(
      EventLoop loop,
      BiConsumer<Integer, BackupMessage> sender,
      CutAttempt.Result cut,
      List<PartitionCut> previousPartitions,
      Consumer<Result> onEnd) {
    this.loop = loop;
    this.sender = sender;
    this.cut = cut;
    previousPartitions.forEach(part -> previousByFirstSlot.put(part.getFirstSlot(), part));
    this.onEnd = onEnd;
    poller = new NodePoller(loop, this::sendRequest);
  }

  void start() {
    poller.start(cut.plan().getNodeIdsList());
    loop.schedule(POLL_INTERVAL_NANOS, this::pollNodes);
  }

  void onReply(int nodeId, String repliedId, StepReply reply) {
    if (repliedId.equals(cut.plan().getExportId())
        && (reply.getStep() == Step.STEP_EXPORT || reply.getStep() == Step.STEP_POLL)
        && poller.recordAnswer(nodeId)) {
      startedNodeIds.add(nodeId);
      if (!reply.getInProgress()) {
        addResult(nodeId, reply);
      } else if (reply.getPartitionsCount() > 0) {
        incrementsByNodeId.put(nodeId, reply);
      }
    }
  }

  private void pollNodes() {
    for (int nodeId : poller.listSilentNodes(SILENCE_TIMEOUT_NANOS)) {
      addResult(nodeId, StepReply.newBuilder().setFailure("It does not answer").build());
    }
    if (poller.countNodes() > 0) {
      poller.repeatRequests();
      loop.schedule(POLL_INTERVAL_NANOS, this::pollNodes);
    }
  }

  private void sendRequest(int nodeId) {
    sender.accept(
        nodeId,
        BackupMessage.newBuilder()
            .setBackupId(cut.plan().getExportId())
            .setRequest(createRequest(nodeId))
            .build());
  }

  private StepRequest.Builder createRequest(int nodeId) {
    List<SlotRange> slotRanges =
        cut.termsByNodeId().getOrDefault(nodeId, List.of()).stream()
            .map(LeaderTerms::getSlots)
            .toList();
    if (slotRanges.isEmpty() || startedNodeIds.contains(nodeId)) {
      return StepRequest.newBuilder().setStep(Step.STEP_POLL);
    }
    StepRequest.Builder request =
        StepRequest.newBuilder().setStep(Step.STEP_EXPORT).setPlan(cut.plan());
    slotRanges.stream()
        .flatMap(this::streamPreviousPartitions)
        .distinct()
        .forEach(part -> request.addPreviousPartitions(part.toBuilder().clearLayers()));
    return request;
  }

  private Stream<PartitionCut> streamPreviousPartitions(SlotRange slots) {
    Integer firstSlot = previousByFirstSlot.floorKey(slots.firstSlot());
    return firstSlot == null
        ? Stream.empty()
        : previousByFirstSlot.subMap(firstSlot, slots.endSlot()).values().stream();
  }

  private void addResult(int nodeId, StepReply reply) {
    poller.removeNode(nodeId);
    StepReply increments = incrementsByNodeId.remove(nodeId);
    if (increments != null && !reply.getFailure().isEmpty() && !reply.getHasExportFailed()) {
      lacksBases = true;
      results.put(nodeId, increments);
    } else {
      results.put(nodeId, reply);
    }
    if (poller.countNodes() == 0) {
      onEnd.accept(
          new Result(
              results.values().stream().flatMap(each -> each.getPartitionsList().stream()).toList(),
              results.entrySet().stream()
                  .filter(result -> !result.getValue().getFailure().isEmpty())
                  .map(result -> "Node " + result.getKey() + ": " + result.getValue().getFailure())
                  .findFirst()
                  .orElse(""),
              results.values().stream().allMatch(StepReply::getHasExportFailed),
              lacksBases));
    }
  }
}
