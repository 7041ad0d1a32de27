package dev.mailrun.server;

import dev.mailrun.protocol.Fitness;
import dev.mailrun.replication.FitnessInputs;
import dev.mailrun.replication.group.OperationTimer;
import dev.mailrun.server.dispatch.WorkerDiscovery;
import dev.mailrun.server.environment.NodeEnvironment;
import dev.mailrun.server.rpc.ClientReachability;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;

/** Tells replication how long store reads wait, and whether workers and clients reach the node. */
final class NodeFitnessInputs implements FitnessInputs {
  private final NodeEnvironment environment;
  private final WorkerDiscovery workers;
  private final ClientReachability clients;
  private final BooleanSupplier isWarmingUp;
  private final IntSupplier cpuLoadMeter;
  private final OperationTimer readTimer;

  NodeFitnessInputs(
      NodeEnvironment environment,
      WorkerDiscovery workers,
      ClientReachability clients,
      BooleanSupplier isWarmingUp,
      IntSupplier cpuLoadMeter) {
    this.cpuLoadMeter = cpuLoadMeter;
    this.isWarmingUp = isWarmingUp;
    this.environment = environment;
    this.workers = workers;
    this.clients = clients;
    this.readTimer = new OperationTimer(environment.loop());
  }

  /** Times an empty task in the queue of the reads that commands wait for. */
  @Override
  public long pollReadLatencyNanos() {
    long latencyNanos = readTimer.getLatencyNanos();
    if (!readTimer.isRunning()) {
      readTimer.start();
      environment.storage().prefetcher().execute(() -> environment.loop().execute(readTimer::stop));
    }
    return latencyNanos;
  }

  @Override
  public int pollCpuLoadPercent() {
    return cpuLoadMeter.getAsInt();
  }

  @Override
  public boolean isWarmingUp() {
    return isWarmingUp.getAsBoolean();
  }

  @Override
  public Fitness getReachability() {
    if (workers.isUnreachable()) {
      return Fitness.FITNESS_NO_WORKERS;
    }
    return clients.isUnreachable(environment.loop().getNanoTime())
        ? Fitness.FITNESS_NO_CLIENTS
        : Fitness.FITNESS_FIT;
  }
}
