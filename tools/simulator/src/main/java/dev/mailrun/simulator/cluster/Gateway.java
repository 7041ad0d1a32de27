package dev.mailrun.simulator.cluster;

import dev.mailrun.transport.client.ClusterClient;
import java.util.function.Consumer;

/** An entry point for requests: an SDK client, or the client with which a node forwards HTTP. */
public interface Gateway {
  /** Runs {@code task} on the client's loop. If its process dies, no callback ever runs. */
  void execute(Consumer<ClusterClient> task);
}
