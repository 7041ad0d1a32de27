package dev.mailrun.server.dispatch;

import static dev.mailrun.protocol.KeyScheme.KEY_SCHEME_INHERITED_POSITION;
import static dev.mailrun.protocol.KeyScheme.KEY_SCHEME_POSITION;
import static dev.mailrun.protocol.KeyScheme.KEY_SCHEME_UNSPECIFIED;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.HistoryBlocks;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Task;
import java.util.List;

/**
 * Translates for workers of protocol 2, which know neither uncompressed history blocks nor
 * inherited position keys. {@code KEY_SCHEME_POSITION} gives their steps the same keys.
 */
final class Protocol2Adapter {
  private Protocol2Adapter() {}

  static Task.Builder adaptTask(Task.Builder task) {
    if (task.getKeyScheme() == KEY_SCHEME_INHERITED_POSITION
        || (task.getKeyScheme() == KEY_SCHEME_UNSPECIFIED && task.getInheritsPositionKeys())) {
      task.setKeyScheme(KEY_SCHEME_POSITION);
    }
    List<HistoryEntry> history = HistoryBlocks.expandPlainBlocks(task.getHistoryList());
    return task.clearHistory().addAllHistory(history);
  }

  /**
   * Adds the scheme that the worker omits from a first commit because {@link #adaptTask} has
   * presented it as recorded. Without it, the run could go to a worker of protocol 1.
   */
  static Command adaptCommand(Command command) {
    CommitTask commit = command.getCommit();
    return command.hasCommit()
            && commit.getPosition() == 0
            && commit.getKeyScheme() == KEY_SCHEME_UNSPECIFIED
        ? command.toBuilder()
            .setCommit(commit.toBuilder().setKeyScheme(KEY_SCHEME_POSITION))
            .build()
        : command;
  }
}
