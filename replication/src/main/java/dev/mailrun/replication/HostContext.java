package dev.mailrun.replication;

import dev.mailrun.storage.StateStore;
import dev.mailrun.storage.WriteAheadLog;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The services that all parts of a {@link ReplicaHost} share. Confined to the loop. */
final class HostContext {
  final int nodeId;
  final ReplicationSettings settings;
  final HostEnvironment environment;
  final StateMachine.Factory factory;
  final WriteAheadLog wal;
  final BlockingTasks tasks;
  final PeerLinks peers;
  final CheckpointFiles checkpointFiles;

  /** Whether the change listeners must run in the next turn. */
  boolean statusChanged;

  /** Whether the {@link StartupReplay} is in progress. */
  boolean replaying;

  /** Whether peers that the disk does not know may still be reconnecting after the start. */
  boolean awaitingUnknownPeers = true;

  /** Whether the suspect member of a group ID may campaign. */
  IntPredicate isSuspectCandidate = _ -> true;

  /** Whether the leader of a group ID may tell its state machine that it leads. */
  IntPredicate mayServe = _ -> true;

  /** See {@link ReplicaManager#preserveMissedChildren}. */
  @Nullable MissedChildren missedChildren;

  /** The size of the log at which a refill loses its entries, as of the last flush. */
  long maxRefillBytes = Long.MAX_VALUE;

  /** Whether the host starts no new work. */
  boolean shuttingDown;

  /** Whether the host has also left its groups. */
  boolean stopped;

  HostContext(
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
            environment.messenger(),
            recovered.ledger(),
            new PeerFitness(environment.loop(), environment.messenger()));
    this.checkpointFiles = new CheckpointFiles(environment, settings.log(), tasks);
  }

  long getNanoTime() {
    return environment.loop().getNanoTime();
  }

  void requestPartialTurn() {
    environment.turns().requestPartialTurn();
  }

  void requestTurn() {
    environment.turns().requestTurn();
  }

  void markStatusChanged() {
    statusChanged = true;
    requestTurn();
  }

  /** Runs {@code write} after all earlier ones, and then {@code onVisible} on the loop. */
  void writeStore(Consumer<StateStore> write, Runnable onVisible) {
    tasks.run(
        environment.executors().storeWriter(), () -> write.accept(environment.store()), onVisible);
  }
}
