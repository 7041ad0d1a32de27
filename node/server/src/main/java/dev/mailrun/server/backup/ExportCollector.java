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
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Starts the exports of a cut, and waits until each has ended or its node is silent. No failure
 * ends the export of another node. Several coordinators may collect the same exports.
 */
final class ExportCollector {
  /** An export blocks nothing, and a backup without it cannot be restored. */
  private static final long SILENCE_TIMEOUT_NANOS = SECONDS.toNanos(15);

  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  /**
   * The outcome of all exports.
   *
   * @param partitions those of the nodes that have succeeded
   * @param failure that of the first other node, or empty
   * @param haveAllFailed whether no coordinator can have a result of any node
   */
  record Result(List<PartitionCut> partitions, String failure, boolean haveAllFailed) {}

  private final EventLoop loop;
  private final BiConsumer<Integer, BackupMessage> sender;
  private final CutAttempt.Result cut;
  private final List<PartitionCut> previousPartitions;
  private final Consumer<Result> onEnd;
  private final Map<Integer, StepReply> results = new TreeMap<>();
  private final Set<Integer> startedNodeIds = new HashSet<>();

  /** Of the nodes without a result. */
  private final Map<Integer, Long> lastHeardNanos = new HashMap<>();

  ExportCollector(
      EventLoop loop,
      BiConsumer<Integer, BackupMessage> sender,
      CutAttempt.Result cut,
      List<PartitionCut> previousPartitions,
      Consumer<Result> onEnd) {
    this.loop = loop;
    this.sender = sender;
    this.cut = cut;
    this.previousPartitions = previousPartitions;
    this.onEnd = onEnd;
  }

  void start() {
    cut.plan().getNodeIdsList().forEach(nodeId -> lastHeardNanos.put(nodeId, loop.getNanoTime()));
    pollNodes();
  }

  void onReply(int nodeId, String repliedId, StepReply reply) {
    if (repliedId.equals(cut.plan().getExportId())
        && (reply.getStep() == Step.STEP_EXPORT || reply.getStep() == Step.STEP_POLL)
        && lastHeardNanos.replace(nodeId, loop.getNanoTime()) != null) {
      startedNodeIds.add(nodeId);
      if (!reply.getInProgress()) {
        addResult(nodeId, reply);
      }
    }
  }

  private void pollNodes() {
    for (int nodeId : cut.plan().getNodeIdsList()) {
      Long heardNanos = lastHeardNanos.get(nodeId);
      if (heardNanos != null && loop.getNanoTime() - heardNanos > SILENCE_TIMEOUT_NANOS) {
        addResult(nodeId, StepReply.newBuilder().setFailure("It does not answer").build());
      } else if (heardNanos != null) {
        sender.accept(
            nodeId,
            BackupMessage.newBuilder()
                .setBackupId(cut.plan().getExportId())
                .setRequest(createRequest(nodeId))
                .build());
      }
    }
    if (!lastHeardNanos.isEmpty()) {
      loop.schedule(POLL_INTERVAL_NANOS, this::pollNodes);
    }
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
    previousPartitions.stream()
        .filter(part -> slotRanges.stream().anyMatch(PartitionExport.getSlots(part)::overlaps))
        .forEach(part -> request.addPreviousPartitions(part.toBuilder().clearLayers()));
    return request;
  }

  private void addResult(int nodeId, StepReply reply) {
    lastHeardNanos.remove(nodeId);
    results.put(nodeId, reply);
    if (lastHeardNanos.isEmpty()) {
      onEnd.accept(
          new Result(
              results.values().stream().flatMap(each -> each.getPartitionsList().stream()).toList(),
              results.entrySet().stream()
                  .filter(result -> !result.getValue().getFailure().isEmpty())
                  .map(result -> "Node " + result.getKey() + ": " + result.getValue().getFailure())
                  .findFirst()
                  .orElse(""),
              results.values().stream().allMatch(StepReply::getHasExportFailed)));
    }
  }
}
