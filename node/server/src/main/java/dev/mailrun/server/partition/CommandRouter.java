package dev.mailrun.server.partition;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import java.util.function.Consumer;

/** Delivers a command to the leader of its run, on any node. */
public interface CommandRouter {
  /** Calls {@code callback} once, on the loop, within a bounded time. */
  void submit(Command command, Consumer<CommandResult> callback);

  /** Like {@link #submit}. */
  void query(Query query, Consumer<QueryResult> callback);

  /** Returns the index in the cluster map of the partition of {@code runId}, or 0 without a map. */
  int getPartitionIndex(String runId);
}
