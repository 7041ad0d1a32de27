package dev.mailrun.transport.client;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The sends of one batch, and the results that they have so far. */
final class SendBatch {
  private final List<Command> sends;
  private final Consumer<List<CommandResult>> callback;
  private final CommandResult[] results;
  private int resultCount;

  SendBatch(List<Command> sends, Consumer<List<CommandResult>> callback) {
    this.sends = sends;
    this.callback = callback;
    this.results = new CommandResult[sends.size()];
  }

  Command getSend(int index) {
    return sends.get(index);
  }

  /** Returns the ascending indexes of the sends to each run or key. */
  Collection<List<Integer>> groupIndexesByRunId() {
    Map<String, List<Integer>> indexes = LinkedHashMap.newLinkedHashMap(sends.size());
    for (int index = 0; index < sends.size(); index++) {
      indexes.computeIfAbsent(sends.get(index).getRunId(), id -> new ArrayList<>(1)).add(index);
    }
    return indexes.values();
  }

  /** Runs the batch's callback if this is the last result. */
  void setResult(int index, CommandResult result) {
    results[index] = result;
    if (++resultCount == results.length) {
      callback.accept(Arrays.asList(results));
    }
  }
}
