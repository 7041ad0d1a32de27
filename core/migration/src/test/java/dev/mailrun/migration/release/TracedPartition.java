package dev.mailrun.migration.release;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.BackupChunk;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.SlotRange;
import java.lang.reflect.Constructor;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.Comparator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.zip.CRC32C;

/**
 * The engine on the class path, of any release, with a digest of its commands, results and rows.
 * Reflection and the protobuf text format cover the differences between the releases.
 */
final class TracedPartition {
  interface EngineFactory {
    PartitionEngine openEngine(ByteString metadata, DigestStore store);
  }

  DigestStore store = new DigestStore();
  PartitionEngine engine;

  /** Gets each command before it is applied. */
  Consumer<Command> commandListener = command -> {};

  private final EngineFactory engineFactory;
  private final CRC32C checksum = new CRC32C();
  private ByteString metadata = ByteString.EMPTY;

  TracedPartition(EngineFactory engineFactory) {
    this.engineFactory = engineFactory;
    restart();
  }

  static <T extends Message.Builder> T parseText(T builder, String text) {
    try {
      TextFormat.merge(text, builder);
      return builder;
    } catch (TextFormat.ParseException e) {
      throw new IllegalArgumentException("Invalid text format: " + text, e);
    }
  }

  String formatDigests() {
    return "%08x %x".formatted(checksum.getValue(), store.getDigest());
  }

  /** Adds the answer of a read to the digest. */
  void recordAnswer(Object answer) {
    checksum.update(
        answer instanceof Message message
            ? message.toByteArray()
            : String.valueOf(answer).getBytes(UTF_8));
  }

  /** Returns the conversion of stored rows to those of a backup. It needs release 0.3.0. */
  UnaryOperator<BackupChunk> createExporter() {
    boolean isRelease =
        Arrays.stream(PartitionEngine.class.getMethods())
            .anyMatch(method -> method.getName().equals("getTimeAdjustment"));
    Object exporter =
        invokeMethod(engine, isRelease ? "getTimeAdjustment" : "createBackupExporter");
    return chunk -> (BackupChunk) invokeMethod(exporter, "exportChunk", chunk);
  }

  /** Calls a public method that some releases lack. */
  static Object invokeMethod(Object target, String name, Object... arguments) {
    Class<?>[] types = Arrays.stream(arguments).map(Object::getClass).toArray(Class<?>[]::new);
    try {
      return target.getClass().getMethod(name, types).invoke(target, arguments);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("The call of " + name + " failed", e);
    }
  }

  <T> T callPinned(String runId, Function<RunHandle, T> action) {
    RunHandle handle = engine.pinRun(runId);
    try {
      return action.apply(handle);
    } finally {
      handle.unpin();
    }
  }

  CommandResult apply(String runId, String commandText) {
    return apply(parseText(Command.newBuilder().setRunId(runId), commandText).build());
  }

  CommandResult apply(Command command) {
    commandListener.accept(command);
    Object effects = callPinned(command.getRunId(), handle -> engine.apply(handle, command));
    // Release 0.1.0 returns the result itself.
    var result =
        (CommandResult)
            (effects instanceof CommandResult ? effects : invokeMethod(effects, "result"));
    checksum.update(command.toByteArray());
    checksum.update(result.toByteArray());
    return result;
  }

  QueryResult query(String runId, String queryText) {
    Query query = parseText(Query.newBuilder().setRunId(runId), queryText).build();
    return callPinned(runId, handle -> engine.query(handle, query));
  }

  void writeCheckpoint() {
    var batch = new WriteBatch();
    metadata = engine.drainWrites(batch);
    store.write(batch);
    engine.onWritesStored();
    checksum.update(metadata.toByteArray());
  }

  void replaceWithEmptyPartition() {
    store = new DigestStore();
    metadata = ByteString.EMPTY;
    restart();
  }

  /** Opens the engine at the last checkpoint. */
  void restart() {
    engine = engineFactory.openEngine(metadata, store);
  }

  /** Opens the engine of the release on the class path. */
  static PartitionEngine openReleasedEngine(ByteString metadata, DigestStore store) {
    Constructor<?> constructor =
        Arrays.stream(PartitionEngine.class.getConstructors())
            .min(Comparator.comparingInt(Constructor::getParameterCount))
            .orElseThrow();
    Class<?>[] types = constructor.getParameterTypes();
    Object[] arguments =
        Arrays.copyOf(new Object[] {SlotRange.ALL, metadata, store, 1L << 20}, types.length);
    if (types.length == 5) {
      // Release 0.1.0 takes a listener.
      arguments[4] =
          Proxy.newProxyInstance(
              types[4].getClassLoader(),
              new Class<?>[] {types[4]},
              (proxy, method, values) -> null);
    }
    try {
      return (PartitionEngine) constructor.newInstance(arguments);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("PartitionEngine has an unknown constructor", e);
    }
  }
}
