package dev.mailrun.sdk.internal.replay;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.HistoryEntry;
import java.util.List;

/**
 * What a handler needs before it can go on.
 *
 * @param commands CommitTask and FailTask commands, each to be sent after the previous one
 *     succeeded. Empty if the handler needs the history page that starts at {@code resumePosition}
 * @param resumePosition the position of the next entry that the handler reads
 * @param blocked true if the handler's thread waits for {@link HandlerExecution#resume} or {@link
 *     HandlerExecution#abandon}; false if the handler has unwound and must be replayed
 */
public record Decision(List<Command> commands, int resumePosition, boolean blocked) {
  /** Returns whether the last entry of {@code commands} announces an at-most-once step. */
  public boolean announcesStep() {
    List<HistoryEntry> entries =
        commands.isEmpty() ? List.of() : commands.getLast().getCommit().getEntriesList();
    return !entries.isEmpty() && StepRunner.announcesStep(entries.getLast());
  }
}
