package dev.mailrun.server.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.engine.build.LastBuilds;
import dev.mailrun.server.backup.format.BackupMessage;
import dev.mailrun.server.backup.format.ExportPlan;
import dev.mailrun.server.backup.format.LeaderTerm;
import dev.mailrun.server.backup.format.Step;
import dev.mailrun.server.backup.format.StepReply;
import dev.mailrun.server.backup.format.StepRequest;
import dev.mailrun.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Takes the nodes through the steps of one consistent cut, during which leaders may change.
 *
 * <ol>
 *   <li>OPEN: the nodes that answer block deliveries, until they lead all partitions.
 *   <li>CHECKPOINT: for each partition, one of them stores all entries as its leader.
 *   <li>SNAPSHOT: those nodes open a view of their stores.
 *   <li>CONFIRM: all unblock deliveries, and report the terms in which they have led.
 * </ol>
 *
 * <p>The cut holds if every term of every partition, from the first step to the last, is among
 * those reported. Then no leader has admitted a delivery between the first checkpoint and the last
 * view.
 */
final class CutAttempt {
  /** How long blocked deliveries wait for a node that sends nothing. */
  private static final long BLOCKING_SILENCE_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** Bounds the blocking of deliveries while all nodes answer. A session's own bound is longer. */
  private static final long BLOCKING_TIMEOUT_NANOS = SECONDS.toNanos(8);

  /** Bounds the probe and the confirmation, which block nothing. */
  private static final long STEP_TIMEOUT_NANOS = SECONDS.toNanos(15);

  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /**
   * A confirmed cut.
   *
   * @param termsByNodeId the partitions that each node exports. It is empty if the cut is that of
   *     an earlier attempt, whose export has begun
   */
  record Result(ExportPlan plan, Map<Integer, List<LeaderTerm>> termsByNodeId) {}

  private final EventLoop loop;
  private final BiConsumer<Integer, BackupMessage> sender;
  private final ExportPlan.Builder plan;
  private final Consumer<Result> onSuccess;
  private final Consumer<String> onFailure;
  private final List<Integer> allNodeIds;
  private final Map<Integer, StepReply> replies = new TreeMap<>();
  private final NodePoller poller;
  private final Map<Integer, Long> sessionTokensByNodeId = new TreeMap<>();
  private final Map<Integer, List<LeaderTerm>> termsByNodeId = new TreeMap<>();
  private LeaderTerms terms = new LeaderTerms();
  private LeaderTerms openedTerms = terms;
  private Step step = Step.STEP_PROBE;
  private long deadlineNanos;

  /** {@code plan} lacks the window, the builds and the nodes. */
  CutAttempt(
      EventLoop loop,
      BiConsumer<Integer, BackupMessage> sender,
      ExportPlan plan,
      List<Integer> allNodeIds,
      Consumer<Result> onSuccess,
      Consumer<String> onFailure) {
    this.loop = loop;
    this.sender = sender;
    this.plan = plan.toBuilder();
    this.allNodeIds = allNodeIds;
    this.onSuccess = onSuccess;
    this.onFailure = onFailure;
    poller = new NodePoller(loop, nodeId -> sendRequest(nodeId, step));
  }

  void start() {
    deadlineNanos = loop.getNanoTime() + STEP_TIMEOUT_NANOS;
    beginStep(Step.STEP_PROBE, allNodeIds);
    loop.schedule(POLL_INTERVAL_NANOS, this::pollNodes);
  }

  void onReply(int nodeId, String repliedId, StepReply reply) {
    if (!repliedId.equals(plan.getExportId())
        || step == Step.STEP_CLOSE
        || reply.getStep() != step
        || !poller.recordAnswer(nodeId)) {
      return;
    }
    if (step == Step.STEP_OPEN) {
      sessionTokensByNodeId.putIfAbsent(nodeId, reply.getSessionToken());
    }
    if (!reply.getFailure().isEmpty()) {
      fail("Node " + nodeId + ": " + reply.getFailure());
    } else if (reply.hasPlan()) {
      step = Step.STEP_CLOSE;
      closeSessionsExcept(Set.of());
      onSuccess.accept(new Result(reply.getPlan(), Map.of()));
    } else if (reply.getSessionToken() != sessionTokensByNodeId.getOrDefault(nodeId, 0L)) {
      fail("Node " + nodeId + " has opened its session again");
    } else if (!reply.getInProgress()) {
      if (replies.put(nodeId, reply) == null && step == Step.STEP_PROBE) {
        // A new coordinator of a large cluster may still be connecting to the other nodes.
        deadlineNanos = loop.getNanoTime() + STEP_TIMEOUT_NANOS;
      }
      terms.addTerms(nodeId, reply.getTermsList());
      if (!isGatheringNodes() || replies.size() == poller.countNodes()) {
        tryEndStep();
      }
    }
  }

  /**
   * A node that leads nothing may be down. If it is up, it may have an export, or lead before the
   * cut ends. So these steps wait for it, but only until the next poll.
   */
  private boolean isGatheringNodes() {
    return step == Step.STEP_PROBE || step == Step.STEP_OPEN;
  }

  private void tryEndStep() {
    boolean haveAllReplied = replies.size() == poller.countNodes();
    if (step == Step.STEP_SNAPSHOT ? !haveAllReplied : terms.findUncoveredSlot() >= 0) {
      return;
    }
    switch (step) {
      case STEP_PROBE -> {
        deadlineNanos = loop.getNanoTime() + BLOCKING_TIMEOUT_NANOS;
        beginStep(Step.STEP_OPEN, allNodeIds);
      }
      case STEP_OPEN -> {
        plan.setWindowStart(streamTimes().min().orElseThrow());
        openedTerms = terms;
        closeSessionsExcept(sessionTokensByNodeId.keySet());
        beginStep(Step.STEP_CHECKPOINT, List.copyOf(sessionTokensByNodeId.keySet()));
      }
      case STEP_CHECKPOINT -> {
        for (LeaderTerms.Leader leader : terms.listLeaders()) {
          termsByNodeId.computeIfAbsent(leader.nodeId(), _ -> new ArrayList<>()).add(leader.term());
        }
        beginStep(Step.STEP_SNAPSHOT, List.copyOf(termsByNodeId.keySet()));
      }
      case STEP_SNAPSHOT -> {
        deadlineNanos = loop.getNanoTime() + STEP_TIMEOUT_NANOS;
        beginStep(Step.STEP_CONFIRM, List.copyOf(sessionTokensByNodeId.keySet()));
      }
      default -> {
        int unreportedSlot = terms.findUnreportedSlot(openedTerms);
        if (unreportedSlot < 0) {
          succeed();
        } else if (haveAllReplied) {
          fail("The partition of slot " + unreportedSlot + " has split, or had an unknown leader");
        }
      }
    }
  }

  private LongStream streamTimes() {
    return replies.values().stream()
        .filter(reply -> reply.getTermsCount() > 0)
        .mapToLong(StepReply::getTime);
  }

  private void beginStep(Step next, List<Integer> nextNodeIds) {
    step = next;
    replies.clear();
    terms = new LeaderTerms();
    poller.start(nextNodeIds);
  }

  /** Repeats the requests, which may be dropped, and which find the leaders that are new. */
  private void pollNodes() {
    if (isGatheringNodes()) {
      tryEndStep();
    }
    if (step == Step.STEP_CLOSE) {
      return;
    }
    long nowNanos = loop.getNanoTime();
    boolean isLate = nowNanos - deadlineNanos > 0;
    boolean waitsForSilentNodes = !isLate && (step == Step.STEP_PROBE || step == Step.STEP_CONFIRM);
    List<Integer> silentIds = poller.listSilentNodes(BLOCKING_SILENCE_TIMEOUT_NANOS);
    if (!waitsForSilentNodes && !silentIds.isEmpty()) {
      fail("Node " + silentIds.getFirst() + " does not answer");
    } else if (isLate) {
      fail(
          step == Step.STEP_SNAPSHOT
              ? "The snapshots were not opened in time"
              : "No leader of slot "
                  + terms.findUncoveredSlot()
                  + " has ended "
                  + step
                  + " in time");
    } else {
      poller.repeatRequests();
      loop.schedule(POLL_INTERVAL_NANOS, this::pollNodes);
    }
  }

  private void succeed() {
    step = Step.STEP_CLOSE;
    closeSessionsExcept(termsByNodeId.keySet());
    plan.setWindowEnd(streamTimes().max().orElseThrow())
        .addAllNodeIds(termsByNodeId.keySet())
        .addAllBuilds(
            LastBuilds.selectLast(
                replies.values().stream().flatMap(reply -> reply.getBuildsList().stream())));
    onSuccess.accept(new Result(plan.build(), termsByNodeId));
  }

  private void fail(String failure) {
    step = Step.STEP_CLOSE;
    closeSessionsExcept(Set.of());
    onFailure.accept(failure);
  }

  private void closeSessionsExcept(Set<Integer> keptNodeIds) {
    allNodeIds.stream()
        .filter(nodeId -> !keptNodeIds.contains(nodeId))
        .forEach(nodeId -> sendRequest(nodeId, Step.STEP_CLOSE));
  }

  private void sendRequest(int nodeId, Step requested) {
    StepRequest.Builder request = StepRequest.newBuilder().setStep(requested);
    if (requested == Step.STEP_PROBE || requested == Step.STEP_OPEN) {
      request.getPlanBuilder().setParentName(plan.getParentName());
    } else if (requested == Step.STEP_SNAPSHOT) {
      request.addAllTerms(termsByNodeId.get(nodeId));
    }
    sender.accept(
        nodeId,
        BackupMessage.newBuilder().setBackupId(plan.getExportId()).setRequest(request).build());
  }
}
