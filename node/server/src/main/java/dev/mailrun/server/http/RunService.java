package dev.mailrun.server.http;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.transport.EventLoop;
import java.util.List;
import java.util.function.Consumer;

/**
 * Executes commands and queries at the leader of their run, wherever it is. Each callback runs once
 * on the caller's loop. A command that is in doubt is answered with UNKNOWN, never with a refusal.
 */
public interface RunService {
  void submit(Command command, Consumer<CommandResult> callback);

  /** Has the sends to each run or key accepted in their order, which the results also have. */
  void submitBatch(List<Command> sends, Consumer<List<CommandResult>> callback);

  /**
   * Returns whether {@link #submit} would now refuse a command of {@code sizeBytes} as OVERLOADED.
   */
  boolean isOverloaded(String runId, int sizeBytes);

  /** Returns the state machine version of the cluster, or 0 if its map is not yet known. */
  int getStateMachineVersion();

  /** Returns the caller's loop. */
  EventLoop getLoop();

  /** Returns an action that ends the query early, with a retryable result. */
  Runnable query(Query query, Consumer<QueryResult> callback);
}
