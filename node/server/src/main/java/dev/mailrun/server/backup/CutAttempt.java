package dev.mailrun.server.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.engine.build.LastBuilds;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.protocol.SourceBuild;
import dev.mailrun.server.backup.format.BackupMessage;
import dev.mailrun.server.backup.format.PartitionCut;
import dev.mailrun.server.backup.format.Step;
import dev.mailrun.server.backup.format.StepReply;
import dev.mailrun.server.backup.format.StepRequest;
import dev.mailrun.transport.EventLoop;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Takes the leaders through the steps of one backup. The cut is consistent because each step ends
 * on every node before the next one starts on any. A node that does not answer fails the attempt.
 */
final class CutAttempt {
  /** Deliveries between runs are blocked during three steps. */
  private static final long STEP_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** An export blocks nothing, and its failure wastes the work of all nodes. */
  private static final long EXPORT_SILENCE_TIMEOUT_NANOS = SECONDS.toNanos(5);

  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  /** The exported cut. */
  record Result(
      long windowStart, long windowEnd, List<SourceBuild> builds, List<PartitionCut> partitions) {}

  private final EventLoop loop;
  private final BiConsumer<Integer, BackupMessage> sender;
  private final String backupId;
  private final List<PartitionCut> previousPartitions;
  private final Consumer<Result> onSuccess;
  private final Consumer<String> onFailure;
  private final Map<Integer, StepReply> replies = new TreeMap<>();
  private final Map<Integer, Long> lastHeardNanos = new HashMap<>();
  private List<Integer> nodeIds = List.of();
  private Step step = Step.STEP_PROBE;
  private long windowStart;
  private long windowEnd;
  private List<SourceBuild> builds = List.of();

  CutAttempt(
      EventLoop loop,
      BiConsumer<Integer, BackupMessage> sender,
      String backupId,
      List<PartitionCut> previousPartitions,
      Consumer<Result> onSuccess,
      Consumer<String> onFailure) {
    this.loop = loop;
    this.sender = sender;
    this.backupId = backupId;
    this.previousPartitions = previousPartitions;
    this.onSuccess = onSuccess;
    this.onFailure = onFailure;
  }

  void start(List<Integer> allNodeIds) {
    nodeIds = allNodeIds;
    beginStep(Step.STEP_PROBE);
    loop.schedule(POLL_INTERVAL_NANOS, this::pollNodes);
  }

  void onReply(int nodeId, String repliedId, StepReply reply) {
    Step repliedStep = reply.getStep() == Step.STEP_POLL ? Step.STEP_EXPORT : reply.getStep();
    if (!repliedId.equals(backupId)
        || repliedStep != step
        || step == Step.STEP_CLOSE
        || !nodeIds.contains(nodeId)
        || replies.containsKey(nodeId)) {
      return;
    }
    lastHeardNanos.put(nodeId, loop.getNanoTime());
    if (!reply.getFailure().isEmpty()) {
      fail("Node " + nodeId + ": " + reply.getFailure());
    } else if (!reply.getInProgress()) {
      replies.put(nodeId, reply);
      // A node that leads nothing may be down.
      if (replies.size() == nodeIds.size()
          || (step == Step.STEP_PROBE && findUncoveredSlot(replies.values()) < 0)) {
        endStep();
      }
    }
  }

  private void endStep() {
    int uncoveredSlot = findUncoveredSlot(replies.values());
    if (uncoveredSlot >= 0) {
      fail("Slot " + uncoveredSlot + " does not have exactly one leader");
      return;
    }
    switch (step) {
      case STEP_PROBE -> {
        nodeIds =
            replies.entrySet().stream()
                .filter(reply -> reply.getValue().getPartitionsCount() > 0)
                .map(Map.Entry::getKey)
                .toList();
        beginStep(Step.STEP_OPEN);
      }
      case STEP_OPEN -> {
        windowStart = streamTimes().min().orElseThrow();
        beginStep(Step.STEP_SNAPSHOT);
      }
      case STEP_SNAPSHOT -> beginStep(Step.STEP_CONFIRM);
      case STEP_CONFIRM -> {
        windowEnd = streamTimes().max().orElseThrow();
        builds =
            LastBuilds.selectLast(
                replies.values().stream().flatMap(reply -> reply.getBuildsList().stream()));
        beginStep(Step.STEP_EXPORT);
      }
      default -> {
        step = Step.STEP_CLOSE;
        onSuccess.accept(
            new Result(windowStart, windowEnd, builds, listPartitions(replies.values())));
      }
    }
  }

  private LongStream streamTimes() {
    return replies.values().stream()
        .filter(reply -> reply.getPartitionsCount() > 0)
        .mapToLong(StepReply::getTime);
  }

  private void beginStep(Step next) {
    step = next;
    Map<Integer, StepReply> previousReplies = new HashMap<>(replies);
    replies.clear();
    for (int nodeId : nodeIds) {
      StepRequest.Builder request = StepRequest.newBuilder().setStep(next);
      StepReply previous = previousReplies.get(nodeId);
      if (next == Step.STEP_EXPORT && previous != null) {
        List<SlotRange> led =
            previous.getPartitionsList().stream().map(PartitionExport::getSlots).toList();
        previousPartitions.stream()
            .filter(cut -> led.stream().anyMatch(PartitionExport.getSlots(cut)::overlaps))
            .forEach(cut -> request.addPreviousPartitions(cut.toBuilder().clearLayers()));
      }
      lastHeardNanos.put(nodeId, loop.getNanoTime());
      sendRequest(nodeId, request);
    }
  }

  private void pollNodes() {
    long timeoutNanos =
        step == Step.STEP_EXPORT ? EXPORT_SILENCE_TIMEOUT_NANOS : STEP_TIMEOUT_NANOS;
    for (int nodeId : nodeIds) {
      if (step == Step.STEP_CLOSE || replies.containsKey(nodeId)) {
        continue;
      }
      if (loop.getNanoTime() - lastHeardNanos.getOrDefault(nodeId, 0L) > timeoutNanos) {
        fail("Node " + nodeId + " does not answer");
      } else if (step == Step.STEP_EXPORT || step == Step.STEP_PROBE) {
        // A message to a node without a connection may be dropped.
        sendRequest(
            nodeId,
            StepRequest.newBuilder().setStep(step == Step.STEP_PROBE ? step : Step.STEP_POLL));
      }
    }
    if (step != Step.STEP_CLOSE) {
      loop.schedule(POLL_INTERVAL_NANOS, this::pollNodes);
    }
  }

  private void fail(String failure) {
    beginStep(Step.STEP_CLOSE);
    onFailure.accept(failure);
  }

  private void sendRequest(int nodeId, StepRequest.Builder request) {
    sender.accept(
        nodeId, BackupMessage.newBuilder().setBackupId(backupId).setRequest(request).build());
  }

  private static List<PartitionCut> listPartitions(Collection<StepReply> replies) {
    return replies.stream()
        .flatMap(reply -> reply.getPartitionsList().stream())
        .sorted(Comparator.comparingInt(PartitionCut::getFirstSlot))
        .toList();
  }

  /** Returns a slot that does not occur exactly once, or -1. */
  private static int findUncoveredSlot(Collection<StepReply> replies) {
    int nextSlot = 0;
    for (PartitionCut cut : listPartitions(replies)) {
      if (cut.getFirstSlot() != nextSlot) {
        return Math.min(nextSlot, cut.getFirstSlot());
      }
      nextSlot = cut.getEndSlot();
    }
    return nextSlot == Slots.COUNT ? -1 : nextSlot;
  }
}
