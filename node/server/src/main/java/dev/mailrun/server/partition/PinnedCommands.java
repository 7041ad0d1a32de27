package dev.mailrun.server.partition;

import com.google.protobuf.CodedOutputStream;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.cache.ItemPrefetch;
import dev.mailrun.engine.cache.MemoryPrefetcher;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.transport.Job;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The commands of one log entry, and the pins of their runs. */
final class PinnedCommands {
  /** Applying a command takes about as long as decoding, or compressing, this many. */
  static final int STEPS_PER_COMMAND = 3;

  private final PartitionEngine engine;
  private final RunLoader loader;
  private final RecordWindow.Charge charge;
  private final MemoryPrefetcher prefetcher = new MemoryPrefetcher();
  private final List<Command> commands = new ArrayList<>();
  private final List<RunHandle> runs = new ArrayList<>();

  /** The positions of the commands that may have to wait for a record or for items. */
  private final BitSet readingPositions = new BitSet();

  private int sizeBytes;
  private int liveCount;
  private boolean unpinned;

  PinnedCommands(PartitionEngine engine, RunLoader loader, RecordWindow window) {
    this.charge = window.new Charge();
    this.engine = engine;
    this.loader = loader;
  }

  /** Adds {@code command}, pins its run and starts to load that. */
  void addCommand(Command command) {
    commands.add(command);
    sizeBytes += CodedOutputStream.computeMessageSize(CommandBatch.COMMANDS_FIELD_NUMBER, command);
    RunHandle run = engine.pinRun(command.getRunId());
    if (run.hasOnePin()) {
      charge.addRun(run);
    }
    loader.prefetch(run);
    readingPositions.set(runs.size());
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

  /** Returns the positions of the commands that may have to wait for a record or for items. */
  int[] listReadingPositions() {
    return readingPositions.stream().toArray();
  }

  /** Returns null if the command at {@code position}, whose run is loaded, reads no item. */
  @Nullable ItemPrefetch createPrefetch(int position) {
    RunHandle run = runs.get(position);
    Command command = commands.get(position);
    return engine.mayReadItems(run, command.getKindCase())
            && run.findCompletedPrefetch(command) == null
        ? engine.createCommandPrefetch(run, command)
        : null;
  }

  /**
   * Removes the commands that wait for nothing from {@link #listReadingPositions}. That decodes
   * their runs, which a job can do in place of the loop.
   */
  void ruleOutReads() {
    for (int position : listReadingPositions()) {
      if (runs.get(position).isLoaded() && createPrefetch(position) == null) {
        readingPositions.clear(position);
      }
    }
  }

  /** Returns jobs that call {@link #ruleOutReads}: one for all {@code entries} of a partition. */
  static List<Job> createReadJobs(List<PinnedCommands> entries) {
    Map<PartitionEngine, List<PinnedCommands>> entriesByEngine =
        entries.stream()
            .filter(entry -> !entry.unpinned)
            .collect(
                Collectors.groupingBy(
                    entry -> entry.engine, LinkedHashMap::new, Collectors.toList()));
    return entriesByEngine.values().stream()
        .map(
            group ->
                new Job(
                    group.stream().mapToInt(entry -> entry.readingPositions.cardinality()).sum()
                        / STEPS_PER_COMMAND,
                    () -> group.forEach(PinnedCommands::ruleOutReads)))
        .toList();
  }

  /** Is called before the command at {@code position} is applied. */
  void prefetchMemory(int position) {
    prefetcher.prefetchHandles(runs, position);
  }

  /** Returns the run of the command at {@code position}, which the caller unpins once applied. */
  RunHandle getRun(int position) {
    return runs.get(position);
  }

  /** Makes room in the {@link RecordWindow}, once the runs are unpinned. */
  void releaseRecords() {
    charge.releaseRuns();
  }

  /** Unpins the runs of commands that will not be applied. */
  void unpinRuns() {
    unpinned = true;
    runs.forEach(RunHandle::unpin);
    releaseRecords();
  }
}
