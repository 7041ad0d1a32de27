package dev.mailrun.server.partition;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.engine.CommandVersions;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.Policies;
import dev.mailrun.protocol.BuildRecord;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.replication.Replica;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Batches the commands of one leadership into stamped log entries, and keeps their callbacks until
 * the entries are applied. Its callers bound the number of commands that they have in flight.
 */
final class Proposer {
  private static final int MAX_BATCH_COMMANDS = 512;
  private static final long MAX_BLOCKED_NANOS = SECONDS.toNanos(1);
  private static final long BLOCKED_RETRY_MILLIS = 5;
  private static final long LAG_ENTRY_INTERVAL_MILLIS = 100;

  private static final CommandResult UPGRADE_IN_PROGRESS =
      Results.create(
          ResultCode.RESULT_CODE_UNAVAILABLE,
          "The command needs a newer state machine version; upgrade every node first");

  /** A proposed entry, with one callback per command. */
  record Proposal(
      CommandBatch batch, List<Consumer<CommandResult>> callbacks, long proposedNanos) {}

  private record QueuedCommand(Command command, Consumer<CommandResult> callback) {}

  private final PartitionContext context;
  private final Replica replica;
  private final PartitionEngine engine;
  private final ArrayDeque<QueuedCommand> queue = new ArrayDeque<>();
  private final Map<Long, Proposal> proposalsByIndex = new LinkedHashMap<>();
  private final List<BuildRecord> queuedBuilds = new ArrayList<>();
  private long queuedSinceNanos;

  Proposer(PartitionContext context, Replica replica, PartitionEngine engine) {
    this.context = context;
    this.replica = replica;
    this.engine = engine;
  }

  void enqueue(Command command, Consumer<CommandResult> callback) {
    if (CommandVersions.getRequiredVersion(command) > getNextPolicy().getStateMachineVersion()) {
      callback.accept(UPGRADE_IN_PROGRESS);
      return;
    }
    if (queue.isEmpty()) {
      queuedSinceNanos = context.loop().getNanoTime();
      context.turns().requestTurn();
    }
    queue.add(new QueuedCommand(command, callback));
  }

  void enqueueBuild(BuildRecord record) {
    queuedBuilds.add(record);
    context.turns().requestTurn();
  }

  /** Proposes the queue. Commands that cannot be proposed for a second are refused. */
  void proposeQueued() {
    while (!queue.isEmpty() && context.time().isConfirmed() && proposeBatch()) {
      queuedSinceNanos = context.loop().getNanoTime();
    }
    if (queue.isEmpty()) {
      proposeNewerPolicy();
      if (!queuedBuilds.isEmpty() && !(context.time().isConfirmed() && proposeBatch())) {
        context.time().requestTurnAfter(BLOCKED_RETRY_MILLIS);
      }
      proposeTimeIfLagPossible();
      return;
    }
    if (context.loop().getNanoTime() - queuedSinceNanos > MAX_BLOCKED_NANOS) {
      refuseQueued(NodeResults.UNAVAILABLE);
    }
    context.time().requestTurnAfter(BLOCKED_RETRY_MILLIS);
  }

  /**
   * When a possible lag ends, the engine cannot tell the time since the previous entry from a
   * catch-up, and adds it to timeouts. Entries without commands keep that time short.
   */
  private void proposeTimeIfLagPossible() {
    if (!engine.isLagPossible() && !isRewindDue()) {
      return;
    }
    NodeTime time = context.time();
    long dueTime = engine.getLogTime() + LAG_ENTRY_INTERVAL_MILLIS;
    if (proposalsByIndex.isEmpty()
        && time.isConfirmed()
        && (time.getEarliest() >= dueTime || isRewindDue())) {
      proposeBatch();
    }
    time.requestTurnAfter(LAG_ENTRY_INTERVAL_MILLIS);
  }

  /** Switches the state machine version or the settings of a partition that has no commands. */
  private void proposeNewerPolicy() {
    if (Policies.isOlder(engine.getPolicy(), context.policy().get())
        && proposalsByIndex.isEmpty()
        && !(context.time().isConfirmed() && proposeBatch())) {
      context.time().requestTurnAfter(BLOCKED_RETRY_MILLIS);
    }
  }

  /** Returns the policy of the next entry. The log can be ahead of this node's cluster map. */
  private PartitionPolicy getNextPolicy() {
    PartitionPolicy policy = context.policy().get();
    return Policies.isOlder(policy, engine.getPolicy()) ? engine.getPolicy() : policy;
  }

  boolean isRewindDue() {
    NodeTime time = context.time();
    return time.isConfirmed() && engine.isRewindDue(time.getLatest() + time.getPossibleLagMillis());
  }

  private boolean proposeBatch() {
    CommandBatch.Builder builder =
        CommandBatch.newBuilder()
            .setEarliest(context.time().getEarliest())
            .setLatest(context.time().getLatest())
            .setPossibleLagMs(context.time().getPossibleLagMillis());
    PartitionPolicy policy = getNextPolicy();
    if (!policy.equals(engine.getPolicy())) {
      builder.setPolicy(policy);
    }
    List<Consumer<CommandResult>> callbacks =
        new ArrayList<>(Math.min(queue.size(), MAX_BATCH_COMMANDS));
    int sizeBytes = 0;
    for (QueuedCommand queued : queue) {
      builder.addCommands(queued.command());
      callbacks.add(queued.callback());
      sizeBytes += queued.command().getSerializedSize();
      if (callbacks.size() == MAX_BATCH_COMMANDS || sizeBytes >= Limits.PAGE_BYTES) {
        break;
      }
    }
    CommandBatch batch = builder.addAllBuilds(queuedBuilds).build();
    long index = replica.propose(batch.toByteString());
    if (index == 0) {
      return false;
    }
    queuedBuilds.clear();
    for (int count = 0; count < callbacks.size(); count++) {
      queue.removeFirst();
    }
    proposalsByIndex.put(index, new Proposal(batch, callbacks, context.loop().getNanoTime()));
    return true;
  }

  /** Returns the batch that this leadership proposed at {@code index}, which saves parsing it. */
  @Nullable CommandBatch findBatch(long index) {
    Proposal proposal = proposalsByIndex.get(index);
    return proposal == null ? null : proposal.batch();
  }

  @Nullable Proposal takeProposal(long index) {
    return proposalsByIndex.remove(index);
  }

  /** Answers every command. A proposed entry may still commit under the next leader. */
  void abort() {
    refuseQueued(NodeResults.NOT_LEADER);
    for (Proposal proposal : proposalsByIndex.values()) {
      proposal.callbacks().forEach(callback -> callback.accept(NodeResults.UNKNOWN));
    }
    proposalsByIndex.clear();
  }

  private void refuseQueued(CommandResult refusal) {
    for (int remaining = queue.size(); remaining > 0; remaining--) {
      queue.removeFirst().callback().accept(refusal);
    }
    queuedSinceNanos = context.loop().getNanoTime();
  }
}
