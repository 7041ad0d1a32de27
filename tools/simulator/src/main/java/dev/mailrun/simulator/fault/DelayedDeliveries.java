package dev.mailrun.simulator.fault;

import com.google.protobuf.MessageLite;
import dev.mailrun.engine.command.OutboxCommands;
import dev.mailrun.protocol.ClientFrame;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.Request;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.simulator.workload.Clients;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Repeats the outbox commands that cross the network, as a deposed leader does that resumes from a
 * pause. The longer delay can exceed a short run retention.
 */
public final class DelayedDeliveries {
  private static final List<Latency> DELAYS =
      List.of(Latency.ofMillis(0, 2_000), Latency.ofMillis(0, 30_000));
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

  private final Scheduler scheduler;
  private final Clients clients;
  private final SplittableRandom random;
  private final Set<Command> repeatedCommands = new HashSet<>();

  public DelayedDeliveries(Scheduler scheduler, Clients clients, SplittableRandom random) {
    this.scheduler = scheduler;
    this.clients = clients;
    this.random = random;
  }

  public void observeFrames(SimulatedCluster cluster) {
    cluster.getNetwork().addFrameListener(this::onFrame);
  }

  private void onFrame(MessageLite message) {
    if (message instanceof ClientFrame frame) {
      for (Request request : frame.getRequestsList()) {
        Command command = request.getCommand();
        if (OutboxCommands.isOutboxCommand(command)
            && repeatedCommands.add(
                command.toBuilder().clearSenderSlot().clearSenderPosition().build())) {
          DELAYS.forEach(
              delay -> scheduler.schedule(delay.draw(random), () -> submitCommand(command)));
        }
      }
    }
  }

  private void submitCommand(Command command) {
    clients.drawGateway().execute(client -> client.submit(command, TIMEOUT_NANOS, _ -> {}));
  }
}
