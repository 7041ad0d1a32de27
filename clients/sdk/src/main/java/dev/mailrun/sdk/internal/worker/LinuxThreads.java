package dev.mailrun.sdk.internal.worker;

import java.lang.reflect.Array;
import java.util.Arrays;
import java.util.Optional;
import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The kernel's view of this process's threads. {@link Thread#setPriority} has no effect there. */
final class LinuxThreads {
  /** The ID of a virtual thread, and of every thread on another operating system. */
  static final int NO_THREAD_ID = -1;

  private static final int PRIO_PROCESS = 0;
  private static final int MAX_NICE_VALUE = 19;

  /** Exceeds the calls after which the JIT compiler takes a method. */
  private static final int WARM_UP_CALL_COUNT = 20_000;

  private final MethodHandle setPriority;

  /** It needs reflection, because java.lang.foreign is a preview API in Java 21. */
  private LinuxThreads() throws ReflectiveOperationException {
    Class<?> linkerType = loadForeignClass("Linker");
    Object linker = linkerType.getMethod("nativeLinker").invoke(null);
    Object lookup = linkerType.getMethod("defaultLookup").invoke(linker);
    var address =
        (Optional<?>)
            loadForeignClass("SymbolLookup")
                .getMethod("find", String.class)
                .invoke(lookup, "setpriority");
    Class<?> layoutType = loadForeignClass("MemoryLayout");
    Object intLayout = loadForeignClass("ValueLayout").getField("JAVA_INT").get(null);
    var parameters = (Object[]) Array.newInstance(layoutType, 3);
    Arrays.fill(parameters, intLayout);
    Class<?> descriptorType = loadForeignClass("FunctionDescriptor");
    Object descriptor =
        descriptorType
            .getMethod("of", layoutType, parameters.getClass())
            .invoke(null, intLayout, parameters);
    Object options = Array.newInstance(loadForeignClass("Linker$Option"), 0);
    setPriority =
        (MethodHandle)
            linkerType
                .getMethod(
                    "downcallHandle",
                    loadForeignClass("MemorySegment"),
                    descriptorType,
                    options.getClass())
                .invoke(linker, address.orElseThrow(), descriptor, options);
  }

  private static Class<?> loadForeignClass(String name) throws ClassNotFoundException {
    return Class.forName("java.lang.foreign." + name);
  }

  /**
   * Links and warms up the calls, which must be fast when the caller gets little CPU. Returns null
   * on another operating system, or if the JVM denies native access.
   */
  static @Nullable LinuxThreads link() {
    int threadId = getCurrentThreadId();
    if (threadId == NO_THREAD_ID) {
      return null;
    }
    try {
      var threads = new LinuxThreads();
      var unused = isRunnable(threadId);
      for (int count = 0; count < WARM_UP_CALL_COUNT; count++) {
        threads.lowerPriority(NO_THREAD_ID);
      }
      return threads;
    } catch (ReflectiveOperationException nativeAccessDenied) {
      return null;
    }
  }

  static int getCurrentThreadId() {
    try {
      // The link is PID/task/TID, with the numbers of the PID namespace that mounted /proc.
      Path link = Files.readSymbolicLink(Path.of("/proc/thread-self"));
      return !Thread.currentThread().isVirtual()
              && link.startsWith(Long.toString(ProcessHandle.current().pid()))
          ? Integer.parseInt(link.getFileName().toString())
          : NO_THREAD_ID;
    } catch (IOException | UnsupportedOperationException notLinux) {
      return NO_THREAD_ID;
    }
  }

  /** Returns whether the thread is on a processor or waits for one, in Java or native code. */
  static boolean isRunnable(int threadId) {
    try {
      Path path = Path.of("/proc/self/task", Integer.toString(threadId), "stat");
      String status = Files.readString(path, StandardCharsets.ISO_8859_1);
      return status.startsWith(") R", status.lastIndexOf(')'));
    } catch (IOException threadExited) {
      return false;
    }
  }

  /** Gives the thread the lowest priority for good. It does nothing for {@link #NO_THREAD_ID}. */
  void lowerPriority(int threadId) {
    try {
      var unusedStatus = (int) setPriority.invokeExact(PRIO_PROCESS, threadId, MAX_NICE_VALUE);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call setpriority for thread " + threadId, e);
    }
  }
}
