package dev.mailrun.simulator;

import dev.mailrun.cluster.member.ClusterMember;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.DescribeRun;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.Slots;
import dev.mailrun.replication.ReplicaStatus;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.simulator.cluster.NodeCopies;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.fault.FaultKind;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.workload.Operator;
import dev.mailrun.simulator.workload.OrderWorkflows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Orders start children between the copies of a fork. The fork must not serve a parent whose child
 * it has lost, unless the operator accepts that. Copies that agree must all be served.
 */
final class ForkDeliveryScenario {
  private static final List<String> ORDER_IDS =
      IntStream.range(0, 16).mapToObj(index -> "order-" + index).toList();
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_QUERY_ATTEMPTS = 3;
  private static final Duration LEADER_POLL_INTERVAL = Duration.ofNanos(250_000);
  private static final int LEADER_POLL_COUNT = 10_000;

  private final Simulation simulation;
  private final List<SimulatedNode> fork = new ArrayList<>();
  private final NodeCopies copies;
  private final DeliveryRecord deliveries;

  private ForkDeliveryScenario(Simulation simulation) {
    this.simulation = simulation;
    this.deliveries = DeliveryRecord.startRecording(simulation);
    this.copies =
        new NodeCopies(simulation.scheduler, simulation.cluster, simulation.random.split());
  }

  static void run(Simulation simulation) {
    var scenario = new ForkDeliveryScenario(simulation);
    int earlyCopyCount =
        simulation.random.nextInt(3) == 0
            ? 0
            : simulation.random.nextInt(3, simulation.cluster.getNodes().size());
    scenario.copyBeforePayments(earlyCopyCount);
    scenario.copyNodes(simulation.cluster.getNodes().size());
    scenario.checkFork(earlyCopyCount == 0, false);
    // A further fork must neither hide a loss nor report one.
    scenario.forkAgain("second", false);
    scenario.checkFork(earlyCopyCount == 0, false);
    scenario.forkAgain("third", true);
    scenario.checkFork(true, true);
    simulation.heal();
  }

  /**
   * Only the last node is copied after the payments, at best while a drain has made it a learner.
   * If its copy wins an election, it may crash before any voter has its log.
   */
  static void runWithLearnerCopy(Simulation simulation) {
    var scenario = new ForkDeliveryScenario(simulation);
    List<SimulatedNode> nodes = simulation.cluster.getNodes();
    scenario.copyBeforePayments(nodes.size() - 1);
    simulation.scheduler.runFor(Duration.ofSeconds(1));
    SimulatedNode drainedNode = nodes.get(simulation.random.nextInt(nodes.size() - 1));
    simulation.faults.inject(FaultKind.DRAIN_NODE, drainedNode, Operator.TIMEOUT);
    simulation.scheduler.runUntil(
        () -> !listLearners(nodes.getLast()).isEmpty(), Duration.ofSeconds(3));
    List<ReplicaStatus> learners = listLearners(nodes.getLast());
    SimulatedNode copy = scenario.copies.forkNode(nodes.size() - 1);
    scenario.fork.add(copy);
    if (simulation.random.nextBoolean()) {
      scenario.restartOnceElected(copy, LEADER_POLL_COUNT);
    }
    Map<String, QueryResult> resultsByRunId = scenario.checkFork(false, false);
    learners.stream()
        .filter(scenario.deliveries::hasUsableCopy)
        .forEach(learner -> checkPayments(learner, resultsByRunId));
    simulation.heal();
  }

  private static void checkPayments(
      ReplicaStatus learner, Map<String, QueryResult> resultsByRunId) {
    for (String orderId : ORDER_IDS) {
      QueryResult order = Objects.requireNonNull(resultsByRunId.get(orderId));
      if (learner.slots().contains(Slots.computeSlot(orderId))
          && isServed(order)
          && order.getRun().getEventCount() == 0) {
        throw new Violation("fork", orderId + " lacks the payment that a learner's copy has");
      }
    }
  }

  private void restartOnceElected(SimulatedNode copy, int pollCount) {
    if (listLearners(copy).stream()
        .anyMatch(replica -> replica.role() == ReplicaStatus.Role.LEADER)) {
      copy.kill();
      copy.start();
    } else if (pollCount > 0) {
      simulation.scheduler.schedule(
          LEADER_POLL_INTERVAL, () -> restartOnceElected(copy, pollCount - 1));
    }
  }

  private static List<ReplicaStatus> listLearners(SimulatedNode node) {
    ClusterMember member = node.getMember();
    return node.listReplicas().stream()
        .filter(replica -> member != null && replica.learners().contains(member.getNodeId()))
        .toList();
  }

  /** The receiver answers no delivery of its own, so only its record of the sender protects it. */
  static void runOneWayTransfer(Simulation simulation) {
    var scenario = new ForkDeliveryScenario(simulation);
    String senderId = "transfer-" + simulation.random.nextInt(1_000);
    String receiverId = "ledger-" + simulation.random.nextInt(1_000);
    scenario.copyAroundTransfer(senderId, receiverId);
    Map<String, QueryResult> results = scenario.describeRunsInFork(Stream.of(senderId, receiverId));
    QueryResult sender = Objects.requireNonNull(results.get(senderId));
    QueryResult receiver = Objects.requireNonNull(results.get(receiverId));
    if (isServed(sender)
        && isServed(receiver)
        && sender.hasRun() != (receiver.getRun().getEventCount() > 0)) {
      throw new Violation("fork", "a sender and its receiver disagree: " + sender + receiver);
    }
    simulation.heal();
  }

  private void copyAroundTransfer(String senderId, String receiverId) {
    var isSent = new AtomicBoolean();
    var operator = new Operator(simulation.scheduler, simulation.cluster, simulation.random);
    List<WorkflowDefinition<?>> definitions =
        new ArrayList<>(new OrderWorkflows().createDefinitions());
    definitions.add(
        WorkflowDefinition.of(
            "transfer",
            OrderWorkflows.Order.class,
            (context, _) -> {
              context.send(receiverId, EventKey.of("entry", Integer.class), 1);
              isSent.set(true);
              return true;
            }));
    simulation.cluster.addWorker(definitions);
    operator.executeCommands(Stream.of(OrderWorkflows.createStart(receiverId, Integer.MAX_VALUE)));
    copyNodes(simulation.cluster.getNodes().size() - 1);
    Command.Builder start = OrderWorkflows.createStart(senderId, 0).toBuilder();
    start.getStartBuilder().setWorkflow("transfer");
    operator.executeCommands(Stream.of(start.build()));
    simulation.cluster.waitUntil("the transfer is sent", isSent::get, Operator.TIMEOUT);
    copyNodes(simulation.cluster.getNodes().size());
  }

  private void copyBeforePayments(int earlyCopyCount) {
    var orders = new OrderWorkflows();
    var operator = new Operator(simulation.scheduler, simulation.cluster, simulation.random);
    simulation.cluster.addWorker(orders.createDefinitions());
    operator.executeCommands(
        ORDER_IDS.stream().map(runId -> OrderWorkflows.createStart(runId, Integer.MAX_VALUE)));
    copyNodes(earlyCopyCount);
    operator.executeCommands(
        ORDER_IDS.stream().map(runId -> OrderWorkflows.createSend(runId, OrderWorkflows.PAYMENT)));
    simulation.cluster.waitUntil(
        "every order is paid",
        () -> orders.getPaidRunIds().size() == ORDER_IDS.size(),
        Operator.TIMEOUT);
  }

  private void copyNodes(int totalCount) {
    simulation.scheduler.runFor(Duration.ofSeconds(1));
    while (fork.size() < totalCount) {
      fork.add(copies.forkNode(fork.size()));
    }
  }

  private void forkAgain(String name, boolean acceptsDataLoss) {
    fork.forEach(node -> copies.forkAgain(node, name, acceptsDataLoss));
  }

  private Map<String, QueryResult> checkFork(boolean mustServeAllRuns, boolean acceptsDataLoss) {
    Map<String, QueryResult> resultsByRunId =
        describeRunsInFork(
            ORDER_IDS.stream().flatMap(orderId -> Stream.of(orderId, "payout-" + orderId)));
    for (String orderId : ORDER_IDS) {
      QueryResult parent = Objects.requireNonNull(resultsByRunId.get(orderId));
      QueryResult child = Objects.requireNonNull(resultsByRunId.get("payout-" + orderId));
      if (mustServeAllRuns && !(isServed(parent) && isServed(child))) {
        throw new Violation("fork", orderId + " or its child is not served: " + parent + child);
      }
      boolean isOnlyOneClosed =
          (parent.getRun().getClosedAt() == 0) != (child.getRun().getClosedAt() == 0);
      if (!acceptsDataLoss && isServed(parent) && isServed(child) && isOnlyOneClosed) {
        throw new Violation("fork", orderId + " and its child disagree: " + parent + child);
      }
    }
    return resultsByRunId;
  }

  private static boolean isServed(QueryResult result) {
    return !Results.isRetryable(Results.create(result.getCode(), ""));
  }

  private Map<String, QueryResult> describeRunsInFork(Stream<String> runIds) {
    deliveries.startFork(fork);
    Map<String, QueryResult> resultsByRunId = new TreeMap<>();
    Query.Builder describe = Query.newBuilder().setDescribe(DescribeRun.getDefaultInstance());
    List<Query> queries = runIds.map(runId -> describe.setRunId(runId).build()).toList();
    long deadlineNanos = simulation.scheduler.getNowNanos() + QUERY_TIMEOUT.toNanos();
    queries.forEach(query -> submitQuery(query, deadlineNanos, 1, resultsByRunId));
    simulation.cluster.waitUntil(
        "the fork answers", () -> resultsByRunId.size() == queries.size(), Operator.TIMEOUT);
    fork.forEach(SimulatedNode::kill);
    resultsByRunId.forEach(
        (runId, result) -> {
          if (!isServed(result)) {
            deliveries.checkRefusal(runId);
          }
        });
    return resultsByRunId;
  }

  /** Retries after OVERLOADED, since the concurrent queries can exceed {@code maxQueryCount}. */
  private void submitQuery(
      Query query, long deadlineNanos, int attemptCount, Map<String, QueryResult> resultsByRunId) {
    long timeoutNanos = deadlineNanos - simulation.scheduler.getNowNanos();
    Consumer<QueryResult> onResult =
        result -> {
          if (result.getCode() == ResultCode.RESULT_CODE_OVERLOADED
              && attemptCount < MAX_QUERY_ATTEMPTS
              && simulation.scheduler.getNowNanos() < deadlineNanos) {
            submitQuery(query, deadlineNanos, attemptCount + 1, resultsByRunId);
          } else {
            resultsByRunId.put(query.getRunId(), result);
          }
        };
    fork.getFirst().execute(node -> node.getClient().query(query, timeoutNanos, onResult));
  }
}
