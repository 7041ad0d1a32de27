package dev.mailrun.server.partition;

import com.google.protobuf.ByteString;
import dev.mailrun.cluster.time.ClusterClock;
import dev.mailrun.cluster.wire.SettingsReport;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.replication.Replica;
import dev.mailrun.replication.StateMachine;
import dev.mailrun.server.environment.NodeMetrics;
import dev.mailrun.transport.TurnScheduler.Phase;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The partition replicas of one node, by slot. */
public final class Partitions implements StateMachine.Factory {
  /** Finds workers for a follower that is about to lead. */
  public interface WorkerSource {
    /** Returns whether this node has a worker of {@code workflow}, and else asks for one. */
    boolean requestWorker(String workflow, int leaderNodeId);
  }

  private final PartitionContext context;
  private final RunLoader loader;

  /** Reads the items of tasks and deliveries, for which no command should wait. */
  private final RunLoader itemLoader;

  private final QueryLoader queryLoader;
  private final Scheduler scheduler;
  private final long cacheBytes;
  private final @Nullable Partition[] partitionsBySlot = new Partition[Slots.COUNT];
  private final List<Partition> partitions = new ArrayList<>();
  private final List<Leadership> leaderships = new ArrayList<>();
  private final List<Consumer<Leadership>> leadershipListeners = new ArrayList<>();

  private final DeliveryGate deliveryGate = new DeliveryGate();
  private @Nullable WorkerSource workerSource;
  private boolean isChangeJournalEnabled;
  private long commandCount;
  private long proposedCommandCount;

  public Partitions(PartitionContext context, long cacheBytes) {
    this.context = context;
    this.loader = new RunLoader(context);
    this.itemLoader = new RunLoader(context);
    this.queryLoader = new QueryLoader(context);
    this.scheduler = new Scheduler(context);
    NodeMetrics metrics = context.metrics();
    metrics.addGauge(
        "mailrun.scheduler.rate",
        "Background items allowed per second",
        scheduler.getBudget()::getRate);
    metrics.addGauge(
        "mailrun.read.reserved.bytes",
        "Heap reserved for store reads",
        context.readBudget()::getReservedBytes);
    metrics.addGauge(
        "mailrun.runs.pinned",
        "Runs in memory that are in use or not yet stored",
        () -> partitions.stream().mapToInt(Partition::getPinnedRunCount).sum());
    metrics.addGauge(
        "mailrun.unswept.slots",
        "Led slots that may hold long runs in the format of 0.1.0",
        () -> leaderships.stream().mapToInt(led -> led.getEngine().countUnsweptSlots()).sum());
    this.cacheBytes = cacheBytes;
  }

  /** Starts the leader's work. {@code router} delivers the commands of outboxes. */
  public void start(ClusterClock clock, CommandRouter router) {
    var destinations =
        new DestinationBudget(context.readBudget().getShare(ReadBudget.Purpose.DELIVERY));
    addLeadershipListener(
        leadership -> {
          leadership.addService(new TimerService(leadership));
          leadership.addService(new OutboxService(leadership, router, destinations));
          leadership.addService(new KeyService(leadership, router));
          leadership.addService(new RetentionService(leadership));
          leadership.addService(leadership.getArchiveExpiry());
          leadership.addService(new FormatSweep(leadership));
          new ForkVerifier(leadership, router).verifyRemainingDependencies();
        });
    context.confirmer().start(clock);
    context.turns().addStage(Phase.APPLY, () -> context.time().sample(clock));
    context.turns().addStage(Phase.PROPOSE, () -> pollLeaderships(clock));
    context.turns().addStage(Phase.SEND, loader::startRead);
    context.turns().addStage(Phase.SEND, itemLoader::startRead);
  }

  /** Calls {@code listener} at the start of each leadership, so that it can add a service. */
  public void addLeadershipListener(Consumer<Leadership> listener) {
    leadershipListeners.add(listener);
  }

  /** {@code busyNanos} returns, on the loop, the total time that it has had work. */
  public void setLoopMeter(LongSupplier busyNanos) {
    scheduler.getBudget().setLoopMeter(busyNanos);
  }

  /** Returns whether paced work, such as a storm, uses capacity that it would give up. */
  public boolean canBackgroundWorkYield() {
    return scheduler.getBudget().canYield();
  }

  public void setWorkerSource(WorkerSource source) {
    workerSource = source;
  }

  public @Nullable Partition findPartition(int slot) {
    return partitionsBySlot[slot];
  }

  /** Returns the commands applied since the start, without expiries, which no client causes. */
  public long estimateLiveCommandCount() {
    return commandCount - scheduler.getTimeoutCount();
  }

  /** Returns the number of commands that this node has proposed since it started. */
  public long getProposedCommandCount() {
    return proposedCommandCount;
  }

  /** Returns the number of commands applied since the partition was last opened. */
  public long getCommandCount(int partitionId) {
    return partitions.stream()
        .filter(partition -> partition.getReplica().getGroupId() == partitionId)
        .mapToLong(Partition::getCommandCount)
        .sum();
  }

  /** Returns the settings that a partition has applied, or none unless this node leads it. */
  public SettingsReport getSettingsReport(int partitionId) {
    SettingsReport.Builder report = SettingsReport.newBuilder();
    for (Leadership leadership : leaderships) {
      if (leadership.getReplica().getGroupId() == partitionId) {
        PartitionEngine engine = leadership.getEngine();
        report
            .setRevision(engine.getPolicy().getSettingsRevision())
            .setTimeoutsHeld(engine.getPolicy().getTimeoutsHeld())
            .setLoadingBackup(engine.isLoadingBackup())
            .setFirstErasureTime(engine.getFirstErasureTime())
            .setRequiredScrubNumber(engine.getRequiredScrubNumber())
            .setAwaitingRestore(engine.getPolicy().getAwaitingRestore());
      }
    }
    return report.build();
  }

  /** Notes that admission has refused a command, so that archiving yields to live ones. */
  public void recordOverload() {
    scheduler.getDeferrals().recordOverload();
  }

  /** Makes later checkpoints write a {@link ChangeJournal}. */
  public void enableChangeJournal() {
    isChangeJournalEnabled = true;
  }

  /** Returns whether this node leads {@code slot}, and no restore of it is in progress. */
  public boolean isServingAsLeader(int slot) {
    Partition partition = findPartition(slot);
    Leadership leadership = partition == null ? null : partition.getLeadership();
    return leadership != null && !leadership.getEngine().isRestoring();
  }

  public List<SlotRange> listLedSlots() {
    return leaderships.stream().map(leader -> leader.getReplica().getSlots()).toList();
  }

  List<Leadership> getLeaderships() {
    return Collections.unmodifiableList(leaderships);
  }

  @Override
  public StateMachine create(Replica replica, ByteString metadata) {
    var partition =
        new Partition(
            context, loader, itemLoader, queryLoader, scheduler, new Registry(), replica, metadata);
    SlotRange slots = replica.getSlots();
    Arrays.fill(partitionsBySlot, slots.firstSlot(), slots.endSlot(), partition);
    partitions.add(partition);
    return partition;
  }

  private void pollLeaderships(ClusterClock clock) {
    context.time().sample(clock);
    scheduler.getDeferrals().recordTurn(context.loop().getNanoTime());
    List<Leadership> polled = List.copyOf(leaderships);
    polled.forEach(Leadership::poll);
    scheduler.serveFlows();
    if (context.loop().needsJobThreads()) {
      context
          .loop()
          .tryRunJobs(
              polled.stream()
                  .map(leadership -> leadership.getProposer().createProposalJob())
                  .filter(Objects::nonNull)
                  .toList());
    }
    polled.forEach(leadership -> leadership.getProposer().proposeQueued());
  }

  public PartitionContext getContext() {
    return context;
  }

  public DeliveryGate getDeliveryGate() {
    return deliveryGate;
  }

  /** Followers rarely execute commands, so the leaders share the whole cache. */
  private void divideCache() {
    for (Partition partition : partitions) {
      partition.setCacheBytes(
          partition.getLeadership() == null ? 0 : cacheBytes / leaderships.size());
    }
  }

  private final class Registry implements Partition.Listener {
    @Override
    public void onLeadershipStart(Leadership leadership) {
      leaderships.add(leadership);
      divideCache();
      leadershipListeners.forEach(listener -> listener.accept(leadership));
      context.turns().requestTurn();
    }

    @Override
    public void onLeadershipEnd(Leadership leadership) {
      leaderships.remove(leadership);
      divideCache();
    }

    @Override
    public void onCommandsApplied(int count) {
      commandCount += count;
    }

    @Override
    public void onCommandsProposed(int count) {
      proposedCommandCount += count;
    }

    @Override
    public boolean isChangeJournalEnabled() {
      return isChangeJournalEnabled;
    }

    @Override
    public boolean requestWorker(String workflow, int leaderNodeId) {
      return Objects.requireNonNull(workerSource).requestWorker(workflow, leaderNodeId);
    }

    @Override
    public void onClose(Partition partition) {
      partitions.remove(partition);
      for (int slot = 0; slot < Slots.COUNT; slot++) {
        if (partitionsBySlot[slot] == partition) {
          partitionsBySlot[slot] = null;
        }
      }
    }
  }
}
