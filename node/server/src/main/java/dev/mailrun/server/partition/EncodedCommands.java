package dev.mailrun.server.partition;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.cache.MemoryPrefetcher;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The commands of one log entry in their serialized form, and the pins of their runs. While an
 * entry is replicated, its commands leave the processor's cache, and parsing them from one array is
 * faster than reading their objects back. See journal/event-loop-cpu.md.
 */
final class EncodedCommands {
  /** A command whose run was not loaded, or needed items, when the command was added. */
  record ReadingCommand(int position, Command.KindCase kind) {}

  private final PartitionEngine engine;
  private final RunLoader loader;
  private final MemoryPrefetcher prefetcher = new MemoryPrefetcher();
  private final List<RunHandle> runs = new ArrayList<>();
  private final List<ReadingCommand> readingCommands = new ArrayList<>();

  /** The start and the length of each command in {@link #bytes}. */
  private int[] bounds = new int[16];

  /** A serialized {@link CommandBatch}. */
  private byte[] bytes;

  private int sizeBytes;
  private int liveCount;

  EncodedCommands(PartitionEngine engine, RunLoader loader, int expectedBytes) {
    this.engine = engine;
    this.loader = loader;
    bytes = new byte[expectedBytes];
  }

  /** Parses a part of a log entry. The {@code bytes} fields of the result refer to {@code data}. */
  static <T> T parseMessage(Parser<T> parser, ByteString data) {
    CodedInputStream input = data.newCodedInput();
    input.enableAliasing(true);
    try {
      return parser.parseFrom(input);
    } catch (IOException e) {
      throw new UncheckedIOException("A log entry is not a CommandBatch", e);
    }
  }

  /** Adds {@code command}, pins its run and starts to load that. */
  void addCommand(Command command) {
    encodeCommand(command);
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

  private void encodeCommand(Command command) {
    int fieldBytes =
        CodedOutputStream.computeMessageSize(CommandBatch.COMMANDS_FIELD_NUMBER, command);
    if (sizeBytes + fieldBytes > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * sizeBytes + fieldBytes);
    }
    try {
      CodedOutputStream.newInstance(bytes, sizeBytes, fieldBytes)
          .writeMessage(CommandBatch.COMMANDS_FIELD_NUMBER, command);
    } catch (IOException e) {
      throw new UncheckedIOException("A command exceeds its computed size of " + fieldBytes, e);
    }
    sizeBytes += fieldBytes;
    int boundIndex = 2 * runs.size();
    if (boundIndex == bounds.length) {
      bounds = Arrays.copyOf(bounds, 2 * boundIndex);
    }
    bounds[boundIndex] = sizeBytes - command.getSerializedSize();
    bounds[boundIndex + 1] = command.getSerializedSize();
  }

  /** Returns the data of a log entry with these commands and the fields of {@code header}. */
  byte[] encodeEntry(CommandBatch header) {
    // Serialized messages merge when they are concatenated.
    byte[] entry = Arrays.copyOf(bytes, sizeBytes + header.getSerializedSize());
    header.toByteString().copyTo(entry, sizeBytes);
    return entry;
  }

  Command parseCommand(int position) {
    return parseMessage(
        Command.parser(),
        UnsafeByteOperations.unsafeWrap(bytes, bounds[2 * position], bounds[2 * position + 1]));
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
