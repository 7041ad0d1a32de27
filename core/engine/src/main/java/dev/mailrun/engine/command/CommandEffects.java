package dev.mailrun.engine.command;

import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.CommandResult;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What applying one command did to its run.
 *
 * @param dueIndexes the due indexes whose entry was added or changed, or whose work must be done
 *     again. The store may show such an entry only after the next checkpoint.
 * @param activity null if the command has done nothing that is monitored
 */
public record CommandEffects(
    CommandResult result,
    Set<Table> dueIndexes,
    boolean closedRun,
    @Nullable RunActivity activity) {
  public static CommandEffects createRefusal(CommandResult result) {
    return new CommandEffects(result, Set.of(), false, null);
  }
}
