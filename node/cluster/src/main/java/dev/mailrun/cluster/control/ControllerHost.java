package dev.mailrun.cluster.control;

import com.google.protobuf.ByteString;
import dev.mailrun.cluster.ClusterTimeouts;
import dev.mailrun.cluster.MemberEnvironment;
import dev.mailrun.cluster.map.MapHistory;
import dev.mailrun.replication.Replica;
import dev.mailrun.replication.StateMachine;
import org.jspecify.annotations.Nullable;

/** Creates the controller group's state machine, and runs a {@link Controller} while it leads. */
public final class ControllerHost implements StateMachine.Factory {
  private final MemberEnvironment environment;
  private final ClusterTimeouts timeouts;
  private final MapHistory history;
  private @Nullable Controller controller;

  public ControllerHost(
      MemberEnvironment environment, ClusterTimeouts timeouts, MapHistory history) {
    this.environment = environment;
    this.timeouts = timeouts;
    this.history = history;
  }

  @Override
  public StateMachine create(Replica replica, ByteString metadata) {
    return new MapStateMachine(replica, metadata, history, this::onLeadershipChange);
  }

  /** Returns null unless this node leads the controller group. */
  @Nullable Controller getController() {
    return controller;
  }

  private void onLeadershipChange(@Nullable MapStateMachine leadingMachine) {
    if (controller != null) {
      controller.stop();
      controller = null;
    }
    if (leadingMachine != null) {
      controller = new Controller(environment, timeouts, leadingMachine, history);
      controller.start();
    }
  }
}
