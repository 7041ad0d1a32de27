package dev.mailrun.sdk.internal.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.NodeInfo;
import dev.mailrun.protocol.PartitionInfo;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.ReclaimTask;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.Response;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.Slots;
import dev.mailrun.protocol.TaskNotice;
import dev.mailrun.protocol.TaskToken;
import dev.mailrun.protocol.TaskTokens;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.client.RoutingTable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the leader for tasks whose node has stopped leading, has disconnected, or is silent or
 * isolated. One task of each partition probes its replicas, and the others follow to the node that
 * answers as leader. A new leader to which this worker is attached announces itself, and waits for
 * a report. Until a task is reclaimed, and while its node cannot reach their limit, its concurrency
 * permits are renewed from here.
 */
final class TaskReclaimer {
  private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** Once a second. A limit's leader counts a renewal for 5 s. */
  private static final int TICKS_PER_RENEWAL = 4;

  /** Receives a leader's answer. The task has been removed by then. */
  interface Listener {
    void onReclaimed(ActiveTask task, TaskAssignment assignment, RunStatus status);

    void onReclaimRefused(ActiveTask task);
  }

  private final EventLoop loop;
  private final Map<String, NodeSession> sessionsByAddress;
  private final Runnable sessionOpener;
  private final Listener listener;

  /** Each task, with the sessions that have yet to answer for it. */
  private final Map<ActiveTask, Set<NodeSession>> tasks = new LinkedHashMap<>();

  /**
   * The tasks whose node cannot renew their permits, with the tick at which that notice expires.
   */
  private final Map<ActiveTask, Long> unrenewedTasks = new LinkedHashMap<>();

  private final LeaderAnnouncements announcements = new LeaderAnnouncements();
  private @Nullable RoutingTable table;
  private boolean probeScheduled;
  private long tickCount;

  /**
   * Creates a reclaimer without tasks.
   *
   * @param sessionsByAddress a view of the worker's sessions
   * @param sessionOpener opens the missing sessions to {@link #listReplicaAddresses}
   */
  TaskReclaimer(
      EventLoop loop,
      Map<String, NodeSession> sessionsByAddress,
      Runnable sessionOpener,
      Listener listener) {
    this.sessionOpener = sessionOpener;
    this.loop = loop;
    this.sessionsByAddress = sessionsByAddress;
    this.listener = listener;
  }

  void setMap(ClusterMap map) {
    if (RoutingTable.isComplete(map)) {
      table = new RoutingTable(map);
    }
  }

  boolean hasTasks() {
    return !tasks.isEmpty();
  }

  boolean contains(ActiveTask task) {
    return tasks.containsKey(task);
  }

  void add(ActiveTask task) {
    tasks.computeIfAbsent(task, unused -> new HashSet<>());
    scheduleProbe(0);
  }

  /** Renews the permits of {@code task} until the next notice of its node is overdue. */
  void renewPermits(ActiveTask task) {
    unrenewedTasks.put(task, tickCount + 3 * TICKS_PER_RENEWAL);
  }

  void remove(ActiveTask task) {
    tasks.remove(task);
  }

  /**
   * Returns the client addresses of the nodes that may lead the partition of any task, or of its
   * concurrency limit.
   */
  Set<String> listReplicaAddresses() {
    Set<String> addresses = new LinkedHashSet<>();
    groupByPartition().keySet().forEach(index -> addresses.addAll(listAddresses(index)));
    listRenewals().forEach(renewal -> addresses.addAll(listAddresses(renewal)));
    return addresses;
  }

  /** Asks a node that has just connected for all tasks, ahead of the session's first credits. */
  void onSessionReady(NodeSession session) {
    groupByPartition()
        .forEach(
            (index, group) -> {
              if (listAddresses(index).contains(session.getAddress())) {
                group.forEach(task -> sendRequest(task, session));
              }
            });
  }

  /** Reclaims those of {@code heldTasks} that the leader of {@code notice} now serves. */
  void onLeadershipStarted(
      NodeSession session, TaskNotice notice, Collection<ActiveTask> heldTasks) {
    var announcement = new LeaderAnnouncements.Announcement(session, notice, loop.getNanoTime());
    announcements.add(announcement);
    heldTasks.forEach(task -> reclaimIfSuperseded(task, announcement));
    sendReports();
  }

  /**
   * Releases a task that a deposed leader has just delivered. Its node must be told: a restored
   * node leads with a lower term or partition ID, and would keep the assignment.
   */
  void onTaskAdded(ActiveTask task) {
    for (LeaderAnnouncements.Announcement announcement : announcements.getRecent()) {
      if (announcement.supersedes(task)) {
        listener.onReclaimRefused(task);
        return;
      }
    }
  }

  void onTick() {
    announcements.onTick(loop.getNanoTime());
    unrenewedTasks
        .entrySet()
        .removeIf(entry -> entry.getKey().isFinished() || entry.getValue() <= tickCount);
    // Half of the lease has passed by the time of a notice.
    if (++tickCount % TICKS_PER_RENEWAL == 0 || !unrenewedTasks.isEmpty()) {
      listRenewals().forEach(this::sendRenewal);
    }
  }

  private List<Query> listRenewals() {
    Set<ActiveTask> renewedTasks = new LinkedHashSet<>(tasks.keySet());
    renewedTasks.addAll(unrenewedTasks.keySet());
    return PermitRenewals.createQueries(renewedTasks, tickCount);
  }

  /** Any replica may be the leader, and the others refuse the query. */
  private void sendRenewal(Query renewal) {
    for (String address : listAddresses(renewal)) {
      NodeSession session = sessionsByAddress.get(address);
      if (session != null && session.isResponsive()) {
        session.sendRequest(Request.newBuilder().setQuery(renewal), unused -> {});
      }
    }
  }

  /** Tells the new leaders whose tasks are all reclaimed. */
  void sendReports() {
    announcements.sendReports(tasks.keySet());
  }

  private void reclaimIfSuperseded(ActiveTask task, LeaderAnnouncements.Announcement announcement) {
    if (task.isFinished() || !announcement.supersedes(task)) {
      return;
    }
    task.markSuperseded(announcement.notice().getToken());
    if (task.hasUnrecordedWork()) {
      add(task);
      sendRequest(task, announcement.session());
    } else {
      listener.onReclaimRefused(task);
    }
  }

  private void scheduleProbe(long delayNanos) {
    if (!probeScheduled && !tasks.isEmpty()) {
      probeScheduled = true;
      loop.schedule(delayNanos, this::probeReplicas);
    }
  }

  private void probeReplicas() {
    probeScheduled = false;
    tasks.keySet().removeIf(TaskReclaimer::hasResponsiveNode);
    if (!sessionsByAddress.keySet().containsAll(listReplicaAddresses())) {
      sessionOpener.run();
    }
    groupByPartition().forEach(this::probePartition);
    scheduleProbe(PROBE_INTERVAL_NANOS);
  }

  private static boolean hasResponsiveNode(ActiveTask task) {
    TaskAssignment assignment = task.getAssignment();
    return assignment != null && !assignment.session().isSilent() && !task.isLeaderIsolated();
  }

  private void probePartition(int partitionIndex, List<ActiveTask> group) {
    for (String address : listAddresses(partitionIndex)) {
      NodeSession session = sessionsByAddress.get(address);
      if (session != null && session.isResponsive()) {
        sendRequest(
            group.getFirst(), session, () -> group.forEach(task -> sendRequest(task, session)));
      }
    }
  }

  private void sendRequest(ActiveTask task, NodeSession session) {
    sendRequest(task, session, () -> {});
  }

  private void sendRequest(ActiveTask task, NodeSession session, Runnable onLeaderFound) {
    Set<NodeSession> askedSessions = tasks.get(task);
    TaskAssignment current = task.getAssignment();
    if (askedSessions == null
        || (current != null && current.session() == session)
        || !askedSessions.add(session)) {
      return;
    }
    session.sendRequest(
        createRequest(task),
        response -> {
          askedSessions.remove(session);
          ResultCode code = response.getResult().getCode();
          if (code == ResultCode.RESULT_CODE_OK) {
            onGranted(task, session, response);
            onLeaderFound.run();
          } else if (code == ResultCode.RESULT_CODE_TASK_LOST) {
            onRefused(task, askedSessions);
            onLeaderFound.run();
          }
        });
  }

  /** Takes the token of the latest leader, also if another node has answered meanwhile. */
  private void onGranted(ActiveTask task, NodeSession session, Response response) {
    TaskToken token = response.getTaskToken();
    if (task.isFinished()
        || TaskTokens.isAfter(task.getLastToken(), token.getPartitionId(), token.getTerm())) {
      session.releaseTask(token);
    } else {
      tasks.remove(task);
      listener.onReclaimed(
          task, new TaskAssignment(session, token), response.getResult().getRunStatus());
    }
  }

  /** Ignores the refusal if the task has had an assignment since, and may have moved on. */
  @SuppressWarnings("ReferenceEquality")
  private void onRefused(ActiveTask task, Set<NodeSession> askedSessions) {
    if (tasks.get(task) == askedSessions) {
      tasks.remove(task);
      listener.onReclaimRefused(task);
    }
  }

  private static Request.Builder createRequest(ActiveTask task) {
    Command pending = task.handler.getPendingCommand();
    return Request.newBuilder()
        .setTaskToken(task.getLastToken())
        .setReclaimTask(
            ReclaimTask.newBuilder()
                .setRunId(task.getTask().getRunId())
                .setInstanceId(task.getTask().getInstanceId())
                .setGeneration(task.getTask().getGeneration())
                .setPosition(task.handler.getHistoryLength())
                .setCommitId(pending == null ? 0 : pending.getCommit().getCommitId()));
  }

  private Map<Integer, List<ActiveTask>> groupByPartition() {
    Map<Integer, List<ActiveTask>> groups = new LinkedHashMap<>();
    for (ActiveTask task : tasks.keySet()) {
      groups
          .computeIfAbsent(getPartitionIndex(task.getSlot()), unused -> new ArrayList<>())
          .add(task);
    }
    return groups;
  }

  private int getPartitionIndex(int slot) {
    return table == null ? 0 : table.getPartitionIndex(slot);
  }

  private List<String> listAddresses(Query query) {
    return listAddresses(getPartitionIndex(Slots.computeSlot(query.getRunId())));
  }

  private List<String> listAddresses(int partitionIndex) {
    RoutingTable routes = table;
    if (routes == null) {
      return List.copyOf(sessionsByAddress.keySet());
    }
    PartitionInfo partition = routes.getMap().getPartitions(partitionIndex);
    return Stream.concat(
            partition.getReplicaNodeIdsList().stream(), partition.getTargetNodeIdsList().stream())
        .flatMap(nodeId -> Stream.ofNullable(routes.findNode(nodeId)))
        .map(NodeInfo::getClientAddress)
        .toList();
  }
}
