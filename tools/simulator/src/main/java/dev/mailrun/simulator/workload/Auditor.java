package dev.mailrun.simulator.workload;

import dev.mailrun.cluster.wire.AdminRequest;
import dev.mailrun.cluster.wire.AdminResponse;
import dev.mailrun.cluster.wire.ClusterStatus;
import dev.mailrun.cluster.wire.StatusRequest;
import dev.mailrun.protocol.DescribeRun;
import dev.mailrun.protocol.EventState;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.ListEvents;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.NodeState;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ReadHistory;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.server.environment.NodeLimits;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.history.FinalState;
import dev.mailrun.simulator.history.History;
import dev.mailrun.simulator.history.RunHistory;
import dev.mailrun.simulator.history.RunProgress;
import dev.mailrun.simulator.history.Violation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Reads the final state of every run from a healthy cluster, through an SDK client. */
public final class Auditor {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int CLOSE_WAIT_MILLIS = 20_000;
  private static final int PAGE_SIZE = 100;

  private static final int MAX_QUERIES_IN_FLIGHT = 128;

  private final SimulatedCluster cluster;
  private final History history;
  private final Map<String, FinalState> finalStates = new TreeMap<>();
  private final Queue<Runnable> deferredQueries = new ArrayDeque<>();

  /** A node rightly refuses reads beyond its limits, and here a refusal is a violation. */
  private final int maxPendingCount;

  private int pendingCount;
  private boolean settled;

  public Auditor(SimulatedCluster cluster, History history) {
    this.cluster = cluster;
    this.history = history;
    NodeLimits limits = cluster.getShape().limits().node();
    // Delayed queries of the workload can still hold some slots of a node.
    maxPendingCount =
        Math.min(
            MAX_QUERIES_IN_FLIGHT, Math.min(limits.maxQueryCount(), limits.maxLongPollCount()) / 2);
  }

  /** Fails unless every run closes, and forwards its unread events, within the timeout. */
  public void waitUntilRunsClose() {
    history.getRuns().forEach(this::waitUntilClosed);
    waitForAnswers("every run has closed");
  }

  private void waitUntilClosed(RunHistory run) {
    RunProgress expected = run.getKnownProgress();
    query(
        createLongPoll(run.getRunId()),
        result -> {
          run.recordRead(expected, result);
          if (result.getCode() == ResultCode.RESULT_CODE_RUN_NOT_FOUND) {
            // A child that its parent has yet to start.
            waitUntilClosed(run);
            return;
          }
          RunDescription description = result.getRun();
          run.check(
              RunHistory.isClosed(description.getStatus()),
              "progress",
              "the run did not close: %s",
              result);
          if (!description.getFollowUpRunId().isEmpty()) {
            waitUntilFollowUpClosed(description.getFollowUpRunId());
          }
        });
  }

  private void waitUntilFollowUpClosed(String runId) {
    query(
        createLongPoll(runId),
        result -> {
          if (!RunHistory.isClosed(result.getRun().getStatus())) {
            waitUntilFollowUpClosed(runId);
          }
        });
  }

  private static Query.Builder createLongPoll(String runId) {
    return Query.newBuilder()
        .setRunId(runId)
        .setDescribe(DescribeRun.newBuilder().setWaitMs(CLOSE_WAIT_MILLIS));
  }

  /** Fails unless every split, move and repair ends, provided that enough nodes serve. */
  public void waitUntilPlacementSettles() {
    AdminRequest request =
        AdminRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance()).build();
    cluster.waitUntil(
        "the placement has settled",
        () -> {
          cluster.getNodes().stream()
              .filter(SimulatedNode::isReady)
              .findFirst()
              .ifPresent(node -> cluster.executeAdminRequest(node, request, this::onStatus));
          return settled;
        },
        TIMEOUT.multipliedBy(2));
  }

  private void onStatus(AdminResponse response) {
    ClusterStatus status = response.getStatus();
    long servingCount =
        status.getNodesList().stream()
            .filter(node -> node.getInfo().getState() == NodeState.NODE_STATE_ACTIVE)
            .count();
    settled |=
        status.getSettled()
            || (status.getControllerAvailable() && servingCount < status.getReplicationFactor());
  }

  public Map<String, FinalState> readFinalStates() {
    history.getRuns().forEach(run -> readEvents(run, new ArrayList<>()));
    waitForAnswers("every run has been read");
    return finalStates;
  }

  private void readEvents(RunHistory run, List<MailboxEvent> events) {
    long afterSequence = events.isEmpty() ? 0 : events.getLast().getSequence();
    var request = ListEvents.newBuilder().setAfterSequence(afterSequence).setLimit(PAGE_SIZE);
    query(
        Query.newBuilder().setRunId(run.getRunId()).setListEvents(request),
        page -> {
          run.check(page.getCode() == ResultCode.RESULT_CODE_OK, "P1", "the run is lost: %s", page);
          events.addAll(page.getEventsList());
          if (page.getHasMore()) {
            readEvents(run, events);
          } else if (events.stream().anyMatch(e -> e.getState() == EventState.EVENT_STATE_UNREAD)) {
            // The follow-up run has the last event, but its sender has yet to record that.
            readEvents(run, new ArrayList<>());
          } else {
            readEntries(run, events, new ArrayList<>());
          }
        });
  }

  private void readEntries(RunHistory run, List<MailboxEvent> events, List<HistoryEntry> entries) {
    RunProgress expected = run.getKnownProgress();
    var request =
        ReadHistory.newBuilder()
            .setFromPosition(entries.size())
            .setLimit(PAGE_SIZE)
            .setIncludePayloads(true);
    query(
        Query.newBuilder().setRunId(run.getRunId()).setReadHistory(request),
        page -> {
          run.recordRead(expected, page);
          entries.addAll(page.getHistoryList());
          if (page.getHasMore()) {
            readEntries(run, events, entries);
          } else {
            finalStates.put(run.getRunId(), new FinalState(page.getRun(), events, entries));
          }
        });
  }

  private void query(Query.Builder query, Consumer<QueryResult> onResult) {
    if (pendingCount == maxPendingCount) {
      deferredQueries.add(() -> query(query, onResult));
      return;
    }
    pendingCount++;
    Consumer<QueryResult> callback =
        result -> {
          ResultCode code = result.getCode();
          if (code != ResultCode.RESULT_CODE_OK && code != ResultCode.RESULT_CODE_RUN_NOT_FOUND) {
            cluster.traceReplicas();
            throw new Violation(
                "progress", "a healthy cluster answered " + query + "with " + result);
          }
          pendingCount--;
          if (!deferredQueries.isEmpty()) {
            deferredQueries.remove().run();
          }
          onResult.accept(result);
        };
    cluster
        .getClients()
        .getFirst()
        .execute(client -> client.query(query.build(), TIMEOUT.toNanos(), callback));
  }

  private void waitForAnswers(String description) {
    cluster.waitUntil(description, () -> pendingCount == 0, TIMEOUT.multipliedBy(2));
  }
}
