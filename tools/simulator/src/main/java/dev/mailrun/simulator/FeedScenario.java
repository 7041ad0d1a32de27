package dev.mailrun.simulator;

import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.protocol.Change;
import dev.mailrun.protocol.ChangeFilter;
import dev.mailrun.protocol.ChangeType;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.RunRow;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.protocol.feed.FeedCursor;
import dev.mailrun.protocol.feed.FeedPage;
import dev.mailrun.protocol.feed.FeedReader;
import dev.mailrun.raft.RaftNode;
import dev.mailrun.simulator.cluster.ClusterShape;
import dev.mailrun.simulator.cluster.Gateway;
import dev.mailrun.simulator.cluster.ReplicaComparison;
import dev.mailrun.simulator.cluster.SimulatedBackup;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.feed.FeedChecker;
import dev.mailrun.simulator.feed.FeedClient;
import dev.mailrun.simulator.feed.FeedFollower;
import dev.mailrun.simulator.feed.FeedProbes;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.simulator.workload.Operator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Readers follow the shards of the change feed during another scenario. Each must get what a later
 * read of the whole feed does, and that must match the runs.
 */
final class FeedScenario {
  static final ChangeFilter ALL = FeedReader.createFilter(SlotRange.ALL).build();
  private static final Duration LOAD_PERIOD = Duration.ofSeconds(4);
  private static final Duration MAX_DELAY = Duration.ofSeconds(2);
  private static final int PROBE_COUNT = 12;

  private final Simulation simulation;
  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final Operator operator;
  private final FeedClient client;
  private final FeedProbes probes;

  private FeedScenario(Simulation simulation) {
    this.simulation = simulation;
    scheduler = simulation.scheduler;
    random = simulation.random.split();
    operator = new Operator(scheduler, simulation.cluster, random);
    client = new FeedClient(scheduler, simulation.cluster.getClients().getLast(), random);
    probes = new FeedProbes(scheduler, operator, random);
  }

  /** For a script that lets no cursor expire. */
  static Consumer<Simulation> wrap(Consumer<Simulation> script) {
    return simulation -> new FeedScenario(simulation).followDuring(script, false);
  }

  /** For a script that may recover partitions, whose shards' cursors must then expire. */
  static Consumer<Simulation> wrapRecovery(Consumer<Simulation> script) {
    return simulation -> new FeedScenario(simulation).followDuring(script, true);
  }

  private void followDuring(Consumer<Simulation> script, boolean mayRecover) {
    int shardCount = 1 + random.nextInt(7);
    List<FeedFollower> followers = new ArrayList<>();
    for (int index = 0; index < shardCount; index++) {
      // A slow reader is still before a split when that has happened.
      followers.add(
          startFollower(
              FeedCursor.computeShard(index, shardCount), random.nextBoolean() ? 100 : 5_000));
    }
    FeedCursor firstCursor = client.readToEnd(ALL, null).cursor();
    probes.planRuns(PROBE_COUNT, LOAD_PERIOD);
    script.accept(simulation);
    simulation.auditRunsOnce();
    simulation.cluster.waitUntil("the probes end", probes::areFinished, Operator.TIMEOUT);
    followers.forEach(FeedFollower::finish);

    List<Change> changes = client.readToEnd(ALL, null).changes();
    probes.checkChanges(changes);
    listRuns().forEach(run -> FeedChecker.checkRun(run, changes));
    boolean isRecovered = mayRecover && hasRecoveredPartition();
    if (client.readToEnd(ALL, firstCursor).expired() != isRecovered
        || (!isRecovered
            && followers.stream().anyMatch(follower -> follower.getExpiryCount() > 0))) {
      throw new Violation(
          "feed", isRecovered ? "a cursor has survived a recovery" : "a cursor has expired");
    }
    if (isRecovered) {
      simulation.scenarioCounters.put("feed.recovered", 1L);
    } else {
      FeedChecker.checkEqual(
          "a follower",
          followers.stream().flatMap(follower -> follower.changes.stream()).toList(),
          changes);
      checkShards(changes);
    }
    checkFilters(changes);
    checkDelay();
    if (random.nextInt(4) == 0) {
      checkRestore();
    }
  }

  private FeedFollower startFollower(SlotRange shard, int maxPauseMillis) {
    return new FeedFollower(
        scheduler,
        client,
        FeedReader.createFilter(shard).build(),
        Latency.ofMillis(0, maxPauseMillis),
        random);
  }

  private boolean hasRecoveredPartition() {
    return simulation.faults.listMembers().stream()
        .flatMap(node -> node.listReplicas().stream())
        .anyMatch(
            replica -> replica.groupId() != 0 && replica.term() >> RaftNode.FORCED_TERM_BITS > 0);
  }

  private List<RunDescription> listRuns() {
    List<RunDescription> runs = new ArrayList<>();
    QueryResult page = QueryResult.getDefaultInstance();
    do {
      var filter = ListRuns.newBuilder().setLimit(100).setCursor(page.getNextCursor());
      page = operator.executeQuery(Query.newBuilder().setListRuns(filter).build());
      page.getRunsList().stream().filter(run -> run.getClosedAt() != 0).forEach(runs::add);
    } while (page.hasNextCursor());
    return runs;
  }

  /** The shards of this count begin within partitions, and in the upper halves of splits. */
  private void checkShards(List<Change> changes) {
    int shardCount = 2 + random.nextInt(20);
    List<Change> received = new ArrayList<>();
    for (int index = 0; index < shardCount; index++) {
      ChangeFilter filter =
          FeedReader.createFilter(FeedCursor.computeShard(index, shardCount)).build();
      received.addAll(client.readToEnd(filter, null).changes());
    }
    FeedChecker.checkEqual("a later reader of shards", received, changes);
  }

  private void checkFilters(List<Change> changes) {
    ChangeType type =
        ChangeType.forNumber(1 + random.nextInt(ChangeType.CHANGE_TYPE_OPERATION_VALUE));
    ChangeFilter filter = ALL.toBuilder().addTypes(type).setPrefix(FeedProbes.PREFIX).build();
    FeedChecker.checkEqual(
        "a reader with a filter",
        client.readToEnd(filter, null).changes(),
        changes.stream()
            .filter(
                change ->
                    change.getType() == type && change.getRunId().startsWith(FeedProbes.PREFIX))
            .toList());
  }

  /** One partition of an idle cluster gets a change, which a waiting reader must get in time. */
  private void checkDelay() {
    List<FeedPage> pages = new ArrayList<>();
    FeedCursor cursor = client.readToEnd(ALL, null).cursor();
    client.readPage(
        ALL, cursor, Operator.TIMEOUT.toMillis(), page -> pages.add(requireNonNull(page)));
    scheduler.runFor(Latency.ofMillis(0, 2_000).draw(random));
    var start = StartRun.newBuilder().setWorkflow("without-worker");
    operator.executeCommands(
        Stream.of(Command.newBuilder().setRunId("late").setStart(start).build()));
    if (!scheduler.runUntil(() -> !pages.isEmpty(), MAX_DELAY)
        || !pages.getFirst().changes().getFirst().getRunId().equals("late")) {
      throw new Violation("feed", "a waiting reader got " + pages + " within " + MAX_DELAY);
    }
    operator.executeCommands(Stream.of(RestoreScenario.createTermination("late")));
  }

  private void checkRestore() {
    FeedCursor cursor = client.readToEnd(ALL, null).cursor();
    List<RunRow> rows = new ArrayList<>();
    simulation.cluster.waitUntil(
        "a backup is complete",
        () -> rows.addAll(new SimulatedBackup(scheduler, random).readRows(simulation.cluster)),
        Operator.TIMEOUT);
    var target =
        new SimulatedCluster(scheduler, ClusterShape.draw(random), List.of(), random.split());
    target.initializeForRestore();
    new Operator(scheduler, target, random)
        .restoreRows(rows, PartitionEngine.STATE_MACHINE_VERSION);
    var targetClient = new FeedClient(scheduler, target.getClients().getFirst(), random);
    if (!targetClient.readToEnd(ALL, cursor).expired()
        || !targetClient.readToEnd(ALL, null).changes().isEmpty()) {
      throw new Violation("feed", "a restored cluster accepts an earlier cursor, or has changes");
    }
    target.getNodes().forEach(SimulatedNode::kill);
  }

  /** Checks that {@code forkNode} refuses a cursor of the cluster that it was forked from. */
  static void checkFork(Simulation simulation, SimulatedNode forkNode) {
    SplittableRandom random = simulation.random.split();
    FeedCursor cursor =
        new FeedClient(simulation.scheduler, simulation.cluster.getClients().getFirst(), random)
            .readToEnd(ALL, null)
            .cursor();
    Gateway gateway = task -> forkNode.execute(node -> task.accept(node.getClient()));
    if (!new FeedClient(simulation.scheduler, gateway, random).readToEnd(ALL, cursor).expired()) {
      throw new Violation("feed", "a fork accepts a cursor of its source");
    }
  }

  /**
   * Changes pass their retention, in half of the seeds after a correction of time. Each earlier
   * cursor must give all later changes or expire, and finally every one must expire.
   */
  static void runUntilExpiry(Simulation simulation) {
    new FeedScenario(simulation).expireChanges();
  }

  private void expireChanges() {
    Duration error = Duration.ofSeconds(random.nextBoolean() ? 0 : 4);
    FeedFollower follower = startFollower(SlotRange.ALL, 200);
    ClockScenarios.restartWithWallError(simulation, error);
    probes.planRuns(PROBE_COUNT, Duration.ofSeconds(2));
    scheduler.runFor(Duration.ofSeconds(2));
    if (!error.isZero()) {
      ClockScenarios.setWallError(simulation.cluster.getNodes(), Duration.ZERO);
      operator.correctTime();
    }
    simulation.cluster.waitUntil("the probes end", probes::areFinished, Operator.TIMEOUT);
    follower.finish();
    probes.checkChanges(follower.changes);

    List<FeedFollower.Mark> marks = new ArrayList<>(follower.marks);
    simulation.cluster.waitUntil(
        "every cursor has expired",
        () -> {
          scheduler.runFor(Latency.ofMillis(0, 300).draw(random));
          FeedFollower.Mark mark = marks.getFirst();
          FeedClient.Contents rest = client.readToEnd(ALL, mark.cursor());
          while (rest.expired() && marks.remove(mark) && !marks.isEmpty()) {
            mark = marks.getFirst();
            rest = client.readToEnd(ALL, mark.cursor());
          }
          if (!rest.expired()) {
            FeedChecker.checkEqual(
                "an old cursor",
                rest.changes(),
                follower.changes.subList(mark.changeCount(), follower.changes.size()));
          }
          return marks.isEmpty();
        },
        Operator.TIMEOUT);
    simulation.cluster.waitUntil(
        "no replica has a row",
        () -> ReplicaComparison.hasNoRunKeys(simulation.faults.listMembers()),
        Operator.TIMEOUT);
    simulation.heal();
  }
}
