package dev.mailrun.server.partition;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.cache.ItemPrefetch;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.command.CommandEffects;
import dev.mailrun.engine.command.OutboxCommands;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Executes the commands of one committed entry, in order. It uses only the state of its partition
 * and the store, so the entries of several partitions can execute on several threads.
 */
final class EntryExecution {
  /**
   * An executed command, whose effects are still to be reported.
   *
   * @param expiredDeadline the deadline of an ExpireWait's wait, or {@link Long#MAX_VALUE}
   */
  record ExecutedCommand(
      Command command, CommandEffects effects, CommandResult result, long expiredDeadline) {}

  private final AnnouncedEntry entry;
  private final PartitionEngine engine;
  private final DeliveryDependencies dependencies;
  private final int firstSlot;
  private final List<ExecutedCommand> executedAhead = new ArrayList<>();

  /** Begins the entry. */
  EntryExecution(
      AnnouncedEntry entry,
      PartitionEngine engine,
      DeliveryDependencies dependencies,
      int firstSlot) {
    this.entry = entry;
    this.engine = engine;
    this.dependencies = dependencies;
    this.firstSlot = firstSlot;
    engine.beginBatch(entry.header);
    dependencies.beginEntry(entry.header, engine.getPolicy(), engine.getLogTime());
  }

  /**
   * Executes every command before any is reported. It also does what the loop would otherwise do
   * afterwards: it measures each result, and encodes each run that has no handler work.
   *
   * @param prepareRunnable gets each other run, after its last command
   */
  void executeAhead(Consumer<RunHandle> prepareRunnable) {
    int count = entry.commands.getCount();
    Map<RunHandle, Integer> lastPositions = HashMap.newHashMap(count);
    for (int position = 0; position < count; position++) {
      lastPositions.put(entry.commands.getRun(position), position);
    }
    for (int position = 0; position < count; position++) {
      ExecutedCommand executed = executeCommand(position);
      executedAhead.add(executed);
      var _ = executed.result().getSerializedSize();
      RunHandle run = entry.commands.getRun(position);
      if (!lastPositions.remove(run, position)) {
        continue;
      }
      if (run.getDueTime(Table.RUNNABLE) == Long.MAX_VALUE) {
        run.updateEncoding();
      } else {
        prepareRunnable.accept(run);
      }
    }
  }

  /** Returns the command at {@code position}, executed. It is called once for each, in order. */
  ExecutedCommand takeCommand(int position) {
    return executedAhead.isEmpty() ? executeCommand(position) : executedAhead.get(position);
  }

  private ExecutedCommand executeCommand(int position) {
    entry.commands.prefetchMemory(position);
    RunHandle run = entry.commands.getRun(position);
    Command command = entry.commands.getCommand(position);
    long expiredDeadline = command.hasExpire() ? run.getDeadline() : Long.MAX_VALUE;
    ItemPrefetch prefetch = entry.getItemPrefetch(position);
    CommandEffects effects =
        prefetch == null
            ? engine.apply(run, command)
            : prefetch.callWithItems(() -> engine.apply(run, command));
    CommandResult result = effects.result();
    if (OutboxCommands.isOutboxCommand(command)) {
      dependencies.recordDelivery(command);
      result = dependencies.addPosition(result, firstSlot);
    } else if (command.hasCompleteDelivery()) {
      dependencies.recordCompletion(command.getCompleteDelivery());
    } else if (command.hasMaintainKey()) {
      command
          .getMaintainKey()
          .getReceiptsList()
          .forEach(receipt -> dependencies.recordAnswer(receipt.getResult()));
    }
    return new ExecutedCommand(command, effects, result, expiredDeadline);
  }
}
