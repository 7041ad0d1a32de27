package dev.mailrun.server.partition;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Bounds the history entries of a leadership's large commits that precede a send in the log. The
 * commits beyond that wait here, as many as the dispatcher admits. Those of each power of two in
 * size take turns, so a backlog of the largest delays no smaller one.
 */
final class LargeCommits {
  /** A smaller commit costs about as much as a send. */
  private static final int LARGE_COMMIT_DIVISOR = 256;

  private record WaitingCommit(Command command, Consumer<CommandResult> callback) {}

  private final PartitionContext context;
  private final BiConsumer<Command, Consumer<CommandResult>> proposer;

  /** 4,096, for which the loop needs about 20 ms. The last commit may exceed it. */
  private final int maxEntryCount;

  private final SequencedMap<Integer, ArrayDeque<WaitingCommit>> commitsBySize =
      new LinkedHashMap<>();
  private int proposedEntryCount;

  LargeCommits(PartitionContext context, BiConsumer<Command, Consumer<CommandResult>> proposer) {
    this.context = context;
    this.proposer = proposer;
    maxEntryCount = context.limits().queueCapacity();
  }

  boolean isLarge(Command command) {
    return command.getCommit().getEntriesCount()
        > Math.ceilDiv(maxEntryCount, LARGE_COMMIT_DIVISOR);
  }

  void addCommit(Command command, Consumer<CommandResult> callback) {
    commitsBySize
        .computeIfAbsent(
            Integer.highestOneBit(command.getCommit().getEntriesCount()), _ -> new ArrayDeque<>())
        .add(new WaitingCommit(command, callback));
    proposeCommits();
  }

  /** Passes as many commits to the proposer as the bound allows. */
  void proposeCommits() {
    while (!commitsBySize.isEmpty() && proposedEntryCount < maxEntryCount) {
      Map.Entry<Integer, ArrayDeque<WaitingCommit>> first = commitsBySize.pollFirstEntry();
      WaitingCommit commit = first.getValue().removeFirst();
      if (!first.getValue().isEmpty()) {
        commitsBySize.putLast(first.getKey(), first.getValue());
      }
      int entryCount = commit.command().getCommit().getEntriesCount();
      Consumer<CommandResult> callback = commit.callback();
      proposedEntryCount += entryCount;
      proposer.accept(
          commit.command(),
          result -> {
            proposedEntryCount -= entryCount;
            if (!commitsBySize.isEmpty()) {
              context.turns().requestTurn();
            }
            callback.accept(result);
          });
    }
  }

  void refuseCommits(CommandResult refusal) {
    List<WaitingCommit> refused =
        commitsBySize.values().stream().flatMap(ArrayDeque::stream).toList();
    commitsBySize.clear();
    refused.forEach(commit -> commit.callback().accept(refusal));
  }
}
