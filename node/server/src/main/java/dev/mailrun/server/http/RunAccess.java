package dev.mailrun.server.http;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.Results;
import dev.mailrun.server.access.Confinement;
import dev.mailrun.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The only way from a route to the runs. The cluster sees the node's token, so this applies the
 * prefix of each request's own.
 */
final class RunAccess {
  private final RunService runs;

  RunAccess(RunService runs) {
    this.runs = runs;
  }

  /** See {@link RunService#submit}. */
  void submit(Exchange exchange, Command command, Consumer<CommandResult> callback) {
    String prefix = exchange.getPrefix();
    CommandResult denial = Confinement.checkCommand(prefix, command);
    if (denial == null) {
      runs.submit(Confinement.restrictCommand(prefix, command), callback);
    } else {
      getLoop().execute(() -> callback.accept(denial));
    }
  }

  /** See {@link RunService#submitBatch}. Each send is allowed or denied by itself. */
  void submitBatch(Exchange exchange, List<Command> sends, Consumer<List<CommandResult>> callback) {
    String prefix = exchange.getPrefix();
    if (prefix.isEmpty()) {
      runs.submitBatch(sends, callback);
      return;
    }
    List<Command> allowedSends = new ArrayList<>(sends.size());
    Map<Integer, CommandResult> denialsByIndex = new TreeMap<>();
    for (int index = 0; index < sends.size(); index++) {
      CommandResult denial = Confinement.checkCommand(prefix, sends.get(index));
      if (denial == null) {
        allowedSends.add(Confinement.restrictCommand(prefix, sends.get(index)));
      } else {
        denialsByIndex.put(index, denial);
      }
    }
    runs.submitBatch(
        allowedSends,
        results -> {
          List<CommandResult> allResults = new ArrayList<>(results);
          denialsByIndex.forEach(allResults::add);
          callback.accept(allResults);
        });
  }

  /** See {@link RunService#query}. */
  Runnable query(Exchange exchange, Query query, Consumer<QueryResult> callback) {
    String prefix = exchange.getPrefix();
    CommandResult denial = Confinement.checkQuery(prefix, query);
    if (denial != null) {
      getLoop().execute(() -> callback.accept(Results.toQueryResult(denial)));
      return () -> {};
    }
    return runs.query(
        Confinement.restrictQuery(prefix, query),
        result -> callback.accept(Confinement.restrictResult(prefix, result)));
  }

  boolean isOverloaded(String runId, int sizeBytes) {
    return runs.isOverloaded(runId, sizeBytes);
  }

  int getStateMachineVersion() {
    return runs.getStateMachineVersion();
  }

  EventLoop getLoop() {
    return runs.getLoop();
  }
}
