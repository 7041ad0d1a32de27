package dev.mailrun.replication.group;

import dev.mailrun.replication.HostEnvironment;
import dev.mailrun.replication.MissedChildren;
import dev.mailrun.replication.ReplicationSettings;
import dev.mailrun.replication.StateMachine;
import dev.mailrun.replication.checkpoint.BlockingTasks;
import dev.mailrun.replication.checkpoint.CheckpointFiles;
import dev.mailrun.replication.fitness.PeerFitness;
import dev.mailrun.replication.peer.PeerLinks;
import dev.mailrun.replication.recovery.HostRecovery;
import dev.mailrun.storage.StateStore;
import dev.mailrun.storage.wal.WriteAheadLog;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The services that all parts of a {@code ReplicaHost} share. Confined to the loop. */
public final class HostContext {
  public final int nodeId;
  public final ReplicationSettings settings;
  public final HostEnvironment environment;
  final StateMachine.Factory factory;
  public final WriteAheadLog wal;
  public final BlockingTasks tasks;
  public final PeerLinks peers;
  public final CheckpointFiles checkpointFiles;
  public final CatchUpPacer catchUpPacer;

  /** Whether the change listeners must run in the next turn. */
  public boolean statusChanged;

  /** Whether the {@code StartupReplay} is in progress. */
  public boolean replaying;

  /** Whether evidence may still show that the remounted disk was rolled back. */
  public boolean awaitingEvidence;

  /** Whether the suspect member of a group ID may campaign. */
  public IntPredicate isSuspectCandidate = _ -> true;

  /** Whether the leader of a group ID may tell its state machine that it leads. */
  public IntPredicate mayServe = _ -> true;

  /** See {@code ReplicaManager.preserveMissedChildren}. */
  public @Nullable MissedChildren missedChildren;

  /** The size of the log at which a refill loses its entries, as of the last flush. */
  long maxRefillBytes = Long.MAX_VALUE;

  /** Whether the host starts no new work. */
  public boolean shuttingDown;

  /** Whether the host has also left its groups. */
  public boolean stopped;

  public HostContext(
      int nodeId,
      ReplicationSettings settings,
      HostEnvironment environment,
      StateMachine.Factory factory,
      HostRecovery.Result recovered) {
    this.nodeId = nodeId;
    this.settings = settings;
    this.environment = environment;
    this.factory = factory;
    this.wal = recovered.wal();
    this.tasks = new BlockingTasks(environment);
    this.peers =
        new PeerLinks(
            environment.loop(),
            environment.turns(),
            environment.messenger(),
            recovered.ledger(),
            new PeerFitness(environment.loop(), environment.messenger()));
    this.checkpointFiles = new CheckpointFiles(environment, settings.log(), tasks);
    this.catchUpPacer =
        new CatchUpPacer(
            environment.loop(),
            settings.snapshots().chunkBytes() / 16,
            settings.tickInterval().toNanos());
  }

  public long getNanoTime() {
    return environment.loop().getNanoTime();
  }

  public void requestPartialTurn() {
    environment.turns().requestPartialTurn();
  }

  public void requestTurn() {
    environment.turns().requestTurn();
  }

  public void markStatusChanged() {
    statusChanged = true;
    requestTurn();
  }

  /** Runs {@code write} after all earlier ones, and then {@code onVisible} on the loop. */
  public void writeStore(Consumer<StateStore> write, Runnable onVisible) {
    tasks.run(
        environment.executors().storeWriter(), () -> write.accept(environment.store()), onVisible);
  }
}
