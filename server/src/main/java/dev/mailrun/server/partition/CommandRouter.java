package dev.mailrun.server.partition;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import java.util.function.Consumer;

/** Delivers a command to the leader of its run, on any node. */
public interface CommandRouter {
  /** Calls {@code callback} once, on the loop, within a bounded time. */
  void submit(Command command, Consumer<CommandResult> callback);
}
