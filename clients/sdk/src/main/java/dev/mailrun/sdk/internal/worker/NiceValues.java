package dev.mailrun.sdk.internal.worker;

import java.lang.invoke.MethodHandle;
import java.lang.reflect.Array;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lowers the priority of a thread on Linux, where {@link Thread#setPriority} has no effect. */
final class NiceValues {
  private static final Logger LOG = LoggerFactory.getLogger(NiceValues.class);

  /** On other operating systems, {@code nice} applies to the whole process. */
  private static final @Nullable MethodHandle NICE =
      "Linux".equals(System.getProperty("os.name")) ? tryLinkNice() : null;

  private NiceValues() {}

  /**
   * Adds to the nice value of the calling thread for good, and returns whether that is possible.
   */
  static boolean tryAddToCurrentThread(int increment) {
    if (NICE == null) {
      return false;
    }
    try {
      var unusedValue = (int) NICE.invokeExact(increment);
      return true;
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call nice(" + increment + ")", e);
    }
  }

  private static @Nullable MethodHandle tryLinkNice() {
    try {
      return linkNice();
    } catch (ReflectiveOperationException e) {
      LOG.warn(
          "Cannot lower the priority of steps, so many that compute at once can delay heartbeats."
              + " Start the JVM with --enable-native-access=ALL-UNNAMED",
          e);
      return null;
    }
  }

  /** It needs reflection, because java.lang.foreign is a preview API in Java 21. */
  private static MethodHandle linkNice() throws ReflectiveOperationException {
    Class<?> linkerType = loadForeignClass("Linker");
    Object linker = linkerType.getMethod("nativeLinker").invoke(null);
    Object lookup = linkerType.getMethod("defaultLookup").invoke(linker);
    var address =
        (Optional<?>)
            loadForeignClass("SymbolLookup").getMethod("find", String.class).invoke(lookup, "nice");
    Class<?> layoutType = loadForeignClass("MemoryLayout");
    Object intLayout = loadForeignClass("ValueLayout").getField("JAVA_INT").get(null);
    Object parameters = Array.newInstance(layoutType, 1);
    Array.set(parameters, 0, intLayout);
    Class<?> descriptorType = loadForeignClass("FunctionDescriptor");
    Object descriptor =
        descriptorType
            .getMethod("of", layoutType, parameters.getClass())
            .invoke(null, intLayout, parameters);
    Object options = Array.newInstance(loadForeignClass("Linker$Option"), 0);
    return (MethodHandle)
        linkerType
            .getMethod(
                "downcallHandle",
                loadForeignClass("MemorySegment"),
                descriptorType,
                options.getClass())
            .invoke(
                linker,
                address.orElseThrow(() -> new NoSuchMethodException("nice")),
                descriptor,
                options);
  }

  private static Class<?> loadForeignClass(String name) throws ClassNotFoundException {
    return Class.forName("java.lang.foreign." + name);
  }
}
