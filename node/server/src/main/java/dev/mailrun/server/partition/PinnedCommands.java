package dev.mailrun.server.partition;

import com.google.protobuf.CodedOutputStream;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.cache.MemoryPrefetcher;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandBatch;
import java.util.ArrayList;
import java.util.List;

/** The commands of one log entry, and the pins of their runs. */
final class PinnedCommands {
  /** A command whose run was not loaded, or needed items, when the command was added. */
  record ReadingCommand(int position, Command.KindCase kind) {}

  private final PartitionEngine engine;
  private final RunLoader loader;
  private final MemoryPrefetcher prefetcher = new MemoryPrefetcher();
  private final List<Command> commands = new ArrayList<>();
  private final List<RunHandle> runs = new ArrayList<>();
  private final List<ReadingCommand> readingCommands = new ArrayList<>();

  private int sizeBytes;
  private int liveCount;

  PinnedCommands(PartitionEngine engine, RunLoader loader) {
    this.engine = engine;
    this.loader = loader;
  }

  /** Adds {@code command}, pins its run and starts to load that. */
  void addCommand(Command command) {
    commands.add(command);
    sizeBytes += CodedOutputStream.computeMessageSize(CommandBatch.COMMANDS_FIELD_NUMBER, command);
    RunHandle run = engine.pinRun(command.getRunId());
    loader.prefetch(run);
    if (!run.isLoaded()
        || (engine.mayReadItems(run, command.getKindCase())
            && engine.createCommandPrefetch(run, command) != null)) {
      readingCommands.add(new ReadingCommand(runs.size(), command.getKindCase()));
    }
    runs.add(run);
    liveCount += command.hasSend() || command.hasStart() ? 1 : 0;
  }

  List<Command> getCommands() {
    return commands;
  }

  Command getCommand(int position) {
    return commands.get(position);
  }

  int getCount() {
    return runs.size();
  }

  int getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the number of sends and starts. */
  int getLiveCount() {
    return liveCount;
  }

  List<ReadingCommand> getReadingCommands() {
    return readingCommands;
  }

  /** Is called before the command at {@code position} is applied. */
  void prefetchMemory(int position) {
    prefetcher.prefetchHandles(runs, position);
  }

  /** Returns the run of the command at {@code position}, which the caller unpins once applied. */
  RunHandle getRun(int position) {
    return runs.get(position);
  }

  /** Unpins the runs of commands that will not be applied. */
  void unpinRuns() {
    runs.forEach(RunHandle::unpin);
  }
}
