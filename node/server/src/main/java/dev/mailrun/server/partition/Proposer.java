package dev.mailrun.server.partition;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.Policies;
import dev.mailrun.protocol.BuildRecord;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.FieldVersions;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.protocol.PermitBounds;
import dev.mailrun.replication.Replica;
import dev.mailrun.transport.Job;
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

  /** A queued or proposed entry, with one callback per command. */
  final class Proposal {
    final PinnedCommands commands = new PinnedCommands(engine, loader, window);
    final List<Consumer<CommandResult>> callbacks = new ArrayList<>();

    /** The fields of the entry other than its commands. */
    CommandBatch header = CommandBatch.getDefaultInstance();

    long proposedNanos;

    /** Whether the partition has taken over the pins of {@link #commands}. */
    private boolean announced;

    /** The entry of {@link #header} and {@link #commands}, or null if those have changed. */
    private @Nullable ByteString data;

    private Proposal() {}

    private void addCommand(Command command, Consumer<CommandResult> callback) {
      commands.addCommand(command);
      callbacks.add(callback);
      data = null;
    }

    /** Adopts {@code newHeader}, and returns the data of the entry. */
    private ByteString encodeEntry(CommandBatch newHeader) {
      if (data == null || !header.equals(newHeader)) {
        header = newHeader;
        CommandBatch entry = header.toBuilder().addAllCommands(commands.getCommands()).build();
        data = EntryCompression.compressEntry(entry);
      }
      return data;
    }

    private boolean isFull() {
      return commands.getCount() == MAX_BATCH_COMMANDS
          || commands.getSizeBytes() >= Limits.PAGE_BYTES;
    }

    private void failCommands(CommandResult result) {
      if (!announced) {
        commands.unpinRuns();
      }
      callbacks.forEach(callback -> callback.accept(result));
    }
  }

  private record WaitingCommand(
      Command command, Consumer<CommandResult> callback, long arrivalNanos) {}

  private final PartitionContext context;
  private final Replica replica;
  private final PartitionEngine engine;
  private final BatchTimer batchTimer;
  private final RunLoader loader;
  private final RecordWindow window;
  private final LargeCommits largeCommits;

  /**
   * The commands whose runs are not yet pinned, because the window is full. They follow the queue.
   */
  private final ArrayDeque<WaitingCommand> waiting = new ArrayDeque<>();

  private final ArrayDeque<Proposal> queue = new ArrayDeque<>();
  private final Map<Long, Proposal> proposalsByIndex = new LinkedHashMap<>();
  private final List<BuildRecord> queuedBuilds = new ArrayList<>();
  private long queuedSinceNanos;
  private boolean isBlocked;
  private boolean awaitsLoads;
  private boolean lastBatchMayLag;
  private boolean forkVerificationQueued;
  private @Nullable PermitBounds queuedPermitBounds;

  Proposer(
      PartitionContext context,
      RunLoader loader,
      RecordWindow window,
      Replica replica,
      PartitionEngine engine,
      BatchTimer batchTimer) {
    this.context = context;
    this.loader = loader;
    this.window = window;
    this.largeCommits = new LargeCommits(context, this::addToQueue);
    this.replica = replica;
    this.engine = engine;
    this.batchTimer = batchTimer;
  }

  void enqueue(Command command, Consumer<CommandResult> callback) {
    if (!FieldVersions.isSupported(command, getNextPolicy().getStateMachineVersion())) {
      callback.accept(FieldVersions.UPGRADE_IN_PROGRESS);
      return;
    }
    if (largeCommits.isLarge(command)) {
      largeCommits.addCommit(command, callback);
      return;
    }
    // The run of an expiry or a commit is already in memory, and neither needs an order.
    if (command.hasExpire() || command.hasCommit() || (waiting.isEmpty() && window.hasRoom())) {
      addToQueue(command, callback);
      return;
    }
    waiting.add(new WaitingCommand(command, callback, context.loop().getNanoTime()));
    if (waiting.size() == 1) {
      awaitRoom();
    }
  }

  /**
   * Queues the waiting commands for which the window has room. If one has waited for a second, it
   * refuses all of them, so that no send overtakes one that its client will repeat.
   */
  void admitWaiting() {
    largeCommits.proposeCommits();
    if (!waiting.isEmpty()
        && context.loop().getNanoTime() - waiting.getFirst().arrivalNanos() > MAX_BLOCKED_NANOS) {
      takeWaiting().forEach(command -> command.callback().accept(NodeResults.UNAVAILABLE));
    }
    while (!waiting.isEmpty() && window.hasRoom()) {
      WaitingCommand next = waiting.removeFirst();
      addToQueue(next.command(), next.callback());
    }
    if (!waiting.isEmpty()) {
      awaitRoom();
    }
  }

  private List<WaitingCommand> takeWaiting() {
    List<WaitingCommand> taken = List.copyOf(waiting);
    waiting.clear();
    return taken;
  }

  /** An applied entry makes room too, so {@link #takeProposal} requests a turn. */
  private void awaitRoom() {
    context.time().requestTurnAfter(NANOSECONDS.toMillis(MAX_BLOCKED_NANOS));
    if (!awaitsLoads && window.hasLoads()) {
      awaitsLoads = true;
      loader.afterLoads(
          () -> {
            awaitsLoads = false;
            admitWaiting();
          });
      loader.expediteLoads();
    }
  }

  private void addToQueue(Command command, Consumer<CommandResult> callback) {
    if (queue.isEmpty()) {
      queuedSinceNanos = context.loop().getNanoTime();
      context.turns().requestTurn();
    }
    if (queue.isEmpty() || queue.getLast().isFull()) {
      queue.add(new Proposal());
    }

    queue.getLast().addCommand(command, callback);
  }

  void enqueueBuild(BuildRecord record) {
    queuedBuilds.add(record);
    context.turns().requestTurn();
  }

  void enqueuePermitBounds(PermitBounds bounds) {
    queuedPermitBounds = bounds;
    context.turns().requestTurn();
  }

  void enqueueForkVerification() {
    forkVerificationQueued = true;
    context.turns().requestTurn();
  }

  /** Proposes the queue. Commands that cannot be proposed for a second are refused. */
  void proposeQueued() {
    while (!queue.isEmpty() && canStampEntry() && proposeBatch()) {
      queuedSinceNanos = context.loop().getNanoTime();
    }
    isBlocked = !queue.isEmpty();
    if (!isBlocked) {
      proposeNewerPolicy();
      if ((forkVerificationQueued || queuedPermitBounds != null || !queuedBuilds.isEmpty())
          && !(canStampEntry() && proposeBatch())) {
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
   * A restarted leader cannot tell the time since the previous entry from a catch-up, so the engine
   * adds it to timeouts if a possible lag ends then. Entries without commands keep that time short.
   */
  private void proposeTimeIfLagPossible() {
    if (!engine.isLagPossible() && !hasNewEpoch()) {
      return;
    }
    NodeTime time = context.time();
    long dueTime = engine.getLogTime() + LAG_ENTRY_INTERVAL_MILLIS;
    if (proposalsByIndex.isEmpty()
        && canStampEntry()
        && (time.getEarliest() >= dueTime || hasNewEpoch())) {
      proposeBatch();
    }
    time.requestTurnAfter(LAG_ENTRY_INTERVAL_MILLIS);
  }

  /** Switches the state machine version or the settings of a partition that has no commands. */
  private void proposeNewerPolicy() {
    if (Policies.isOlder(engine.getPolicy(), context.policy().get())
        && proposalsByIndex.isEmpty()
        && !(canStampEntry() && proposeBatch())) {
      context.time().requestTurnAfter(BLOCKED_RETRY_MILLIS);
    }
  }

  /** Returns the policy of the next entry. The log can be ahead of this node's cluster map. */
  private PartitionPolicy getNextPolicy() {
    PartitionPolicy policy = context.policy().get();
    return Policies.isOlder(policy, engine.getPolicy()) ? engine.getPolicy() : policy;
  }

  /** Returns whether the group has been recovered by force since the last applied entry. */
  boolean hasNewRecovery() {
    return replica.getRecoveryEpoch() > 0 && computeRecoveryId() != engine.getRecoveryId();
  }

  private long computeRecoveryId() {
    return (long) replica.getGroupId() << Integer.SIZE | replica.getRecoveryEpoch();
  }

  /** Returns whether time has been corrected since the last applied entry. */
  boolean hasNewEpoch() {
    return context.time().getEpoch() > engine.getTimeEpoch();
  }

  /**
   * Within an epoch, an entry must not be stamped far below log time, because its timeouts could be
   * early. The clock drops such a time at its next sample. After a full-stop upgrade, the first
   * entry waits for a supported version.
   */
  private boolean canStampEntry() {
    NodeTime time = context.time();
    if (!time.isConfirmed()
        || getNextPolicy().getStateMachineVersion() < Limits.MIN_SUPPORTED_VERSION) {
      return false;
    }
    if (hasNewEpoch()) {
      return true;
    }
    if (time.getEpoch() < engine.getTimeEpoch()
        || engine.isLogTimeAheadOf(time.getLatest() + time.getPossibleLagMillis())) {
      time.recordLogTime(engine);
      return false;
    }
    return true;
  }

  /**
   * Returns a job that does most of the next {@link #proposeQueued} ahead of it, or null. A queue
   * that the log has refused gets none, because each turn would encode all of it again.
   */
  @Nullable Job createProposalJob() {
    if (queue.isEmpty() || isBlocked || !canStampEntry()) {
      return null;
    }
    CommandBatch header = createHeader();
    int commandCount = queue.stream().mapToInt(proposal -> proposal.commands.getCount()).sum();
    return new Job(
        2 * commandCount / PinnedCommands.STEPS_PER_COMMAND,
        () -> {
          for (Proposal proposal : queue) {
            proposal.encodeEntry(header);
            proposal.commands.ruleOutReads();
          }
        });
  }

  private CommandBatch createHeader() {
    CommandBatch.Builder builder =
        CommandBatch.newBuilder()
            .setEarliest(context.time().getEarliest())
            .setLatest(context.time().getLatest())
            .setPossibleLagMs(context.time().getPossibleLagMillis());
    PartitionPolicy policy = getNextPolicy();
    if (!policy.equals(engine.getPolicy())) {
      builder.setPolicy(policy);
    }
    if (engine.isLagPossible() || lastBatchMayLag) {
      batchTimer.setElapsedTime(builder);
    }
    if (builder.hasElapsedMs() || builder.getPossibleLagMs() > 0) {
      builder.addAllUptimes(context.time().listUptimes());
    }
    builder.setLagIsDisputed(context.time().isLagDisputed());
    if (hasNewEpoch()) {
      builder.setCorrectionEpoch(context.time().getEpoch());
    }
    if (hasNewRecovery()) {
      builder.setRecoveryId(computeRecoveryId());
    }
    if (queuedPermitBounds != null) {
      builder.setPermitBounds(queuedPermitBounds);
    }
    return builder.addAllBuilds(queuedBuilds).setForkVerified(forkVerificationQueued).build();
  }

  private boolean proposeBatch() {
    CommandBatch batch = createHeader();
    Proposal proposal = queue.isEmpty() ? new Proposal() : queue.getFirst();
    long index = replica.propose(proposal.encodeEntry(batch));
    if (index == 0) {
      return false;
    }
    batchTimer.onBatchProposed(batch);
    lastBatchMayLag = batch.getPossibleLagMs() > 0;
    queuedBuilds.clear();
    forkVerificationQueued = false;
    queuedPermitBounds = null;
    queue.pollFirst();

    proposal.proposedNanos = context.loop().getNanoTime();
    proposalsByIndex.put(index, proposal);
    return true;
  }

  /** Returns the proposal at {@code index} at most once. The caller takes over its pins. */
  @Nullable Proposal announceProposal(long index) {
    Proposal proposal = proposalsByIndex.get(index);
    if (proposal == null || proposal.announced) {
      return null;
    }
    proposal.announced = true;
    return proposal;
  }

  @Nullable Proposal takeProposal(long index) {
    if (!waiting.isEmpty()) {
      context.turns().requestTurn();
    }
    return proposalsByIndex.remove(index);
  }

  /** Answers every command. A proposed entry may still commit under the next leader. */
  void abort() {
    largeCommits.refuseCommits(NodeResults.NOT_LEADER);
    refuseQueued(NodeResults.NOT_LEADER);
    for (Proposal proposal : proposalsByIndex.values()) {
      proposal.failCommands(NodeResults.UNKNOWN);
    }
    proposalsByIndex.clear();
  }

  private void refuseQueued(CommandResult refusal) {
    // A callback may enqueue another command.
    List<Proposal> refused = List.copyOf(queue);
    List<WaitingCommand> refusedWaiting = takeWaiting();
    queue.clear();
    refused.forEach(proposal -> proposal.failCommands(refusal));
    refusedWaiting.forEach(command -> command.callback().accept(refusal));
    queuedSinceNanos = context.loop().getNanoTime();
  }
}
