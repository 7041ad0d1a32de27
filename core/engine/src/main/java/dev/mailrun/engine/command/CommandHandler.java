package dev.mailrun.engine.command;

import dev.mailrun.engine.cache.ItemPrefetch;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.Command;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a node knows about one kind of command. A handler has no state. Most extend
 * {@link RunCommandHandler}.
 */
public interface CommandHandler {
  /** Returns the permission that the sender of {@code command} needs. */
  Permission getPermission(Command command);

  /**
   * Checks the limits that need no state, with {@link Checks}. The leader calls it before a
   * proposal, so that the log holds only commands whose size and work are bounded.
   */
  void validateCommand(Command command);

  /** Returns whether only a partition's leader creates the command, so that no node accepts it. */
  default boolean isProposedByLeader() {
    return false;
  }

  /** Returns the change feed's name for an operator's {@code command}, and null for any other. */
  default @Nullable String findOperatorAction(Command command) {
    return null;
  }

  /** Returns whether a full disk refuses {@code command}. */
  default boolean addsData(Command command) {
    return false;
  }

  /** Returns whether the worker that has the run's task must be told of a success. */
  default boolean stopsTask() {
    return false;
  }

  default boolean isAllowedDuringRestore() {
    return false;
  }

  /** Returns false if {@link #createPrefetch} is needless. It must not decode the run. */
  default boolean mayReadItems(RunHandle handle) {
    return false;
  }

  /**
   * Returns a prefetch of the items outside the loaded run's record that {@code command} reads, or
   * null. Without one, the reads block the engine's thread.
   *
   * <p>The store may be at another checkpoint than the record. Code that reads items only by number
   * can be executed on the copy; code that follows name queues needs its reads repeated instead.
   */
  default @Nullable ItemPrefetch createPrefetch(
      RunHandle handle, Command command, LogContext context) {
    return null;
  }

  /** Returns whether {@code command} opens the history of the archived run {@code stored}. */
  default boolean readsArchivedHistory(Run stored, Command command, LogContext context) {
    return true;
  }

  /** Applies a valid command. The effect must depend on nothing but the arguments. */
  Outcome applyCommand(CommandTarget partition, RunHandle handle, Command command);
}
