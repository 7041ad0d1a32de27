package dev.mailrun.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lowers the Linux scheduling priority of threads that no acknowledgement waits for. At equal
 * priority, a checkpoint and a flush leave the event loop of a two-core node less CPU than it
 * needs. {@link Thread#setPriority} has no effect on Linux, and RocksDB offers only the lowest
 * priority. See journal/tail-latency.md.
 */
final class ThreadPriorities {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadPriorities.class);
  private static final int PRIO_PROCESS = 0;
  private static final MethodHandle SET_PRIORITY = findSetPriority();

  private ThreadPriorities() {}

  /**
   * Sets the nice value of each running thread whose native name, without a number, is a key of the
   * map.
   */
  static void setNiceValues(Map<String, Integer> niceValuesByName) throws IOException {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        Integer niceValue = niceValuesByName.get(readName(thread));
        if (niceValue != null) {
          setNiceValue(Integer.parseInt(thread.getFileName().toString()), niceValue);
        }
      }
    }
  }

  private static String readName(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).replaceFirst("[-\\d\\s]+$", "");
    } catch (IOException threadExited) {
      return "";
    }
  }

  /** Fails if the process was started with a higher nice value, which then remains. */
  private static void setNiceValue(int threadId, int niceValue) {
    int status;
    try {
      status = (int) SET_PRIORITY.invokeExact(PRIO_PROCESS, threadId, niceValue);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call setpriority", e);
    }
    if (status != 0) {
      LOG.warn("Cannot set the nice value of thread {} to {}", threadId, niceValue);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle findSetPriority() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("setpriority"),
        FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
  }
}
