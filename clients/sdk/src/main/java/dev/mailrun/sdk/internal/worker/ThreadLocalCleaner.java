package dev.mailrun.sdk.internal.worker;

import dev.mailrun.sdk.internal.codec.ObjectGraphs;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.CharArrayReader;
import java.io.CharArrayWriter;
import java.io.StringReader;
import java.io.StringWriter;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.ref.Reference;
import java.lang.reflect.Field;
import java.nio.Buffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Removes the {@link ThreadLocal} values of the current thread. The JDK has no public method that
 * lists them, so this class reads the thread's maps: by reflection if {@code java.lang} is open to
 * it, and otherwise with {@code sun.misc.Unsafe}. It changes them only through {@link
 * ThreadLocal#remove}.
 *
 * <p>It keeps the resources of the thread, which each job would otherwise open again and never
 * close.
 */
final class ThreadLocalCleaner {
  private static final int MAX_INSPECTED_OBJECTS = 64;
  private static final Set<Class<?>> IN_MEMORY_STREAMS =
      Set.of(
          ByteArrayInputStream.class,
          ByteArrayOutputStream.class,
          CharArrayReader.class,
          CharArrayWriter.class,
          StringReader.class,
          StringWriter.class);
  private static final @Nullable ThreadLocalCleaner INSTANCE = createIfSupported();

  private final List<MethodHandle> mapGetters;
  private final MethodHandle tableGetter;
  private final MethodHandle valueGetter;

  /** The JDK's own caches of native buffers, whose removal would leak those. */
  private final Class<?> carrierLocalClass;

  private ThreadLocalCleaner() throws ReflectiveOperationException {
    Field map = Thread.class.getDeclaredField("threadLocals");
    Field inheritableMap = Thread.class.getDeclaredField("inheritableThreadLocals");
    mapGetters = List.of(createGetter(map), createGetter(inheritableMap));
    Field table = map.getType().getDeclaredField("table");
    tableGetter = createGetter(table);
    valueGetter = createGetter(table.getType().getComponentType().getDeclaredField("value"));
    carrierLocalClass = Class.forName("jdk.internal.misc.CarrierThreadLocal");
  }

  /** Returns false if the current thread may still have a value that is no resource. */
  static boolean removeValues() {
    if (INSTANCE == null) {
      return false;
    }
    try {
      INSTANCE.listThreadLocals().forEach(ThreadLocal::remove);
      // A subclass can override remove, to keep its value, to set another or to throw.
      return INSTANCE.listThreadLocals().isEmpty();
    } catch (Throwable e) {
      return false;
    }
  }

  private List<ThreadLocal<?>> listThreadLocals() throws Throwable {
    List<ThreadLocal<?>> threadLocals = new ArrayList<>();
    for (MethodHandle mapGetter : mapGetters) {
      Object map = (Object) mapGetter.invokeExact((Object) Thread.currentThread());
      if (map == null) {
        continue;
      }
      Object table = (Object) tableGetter.invokeExact(map);
      for (Reference<?> entry : (Reference<?>[]) table) {
        if (entry != null
            && entry.get() instanceof ThreadLocal<?> key
            && !carrierLocalClass.isInstance(key)
            && !holdsResource(key, (Object) valueGetter.invokeExact((Object) entry))) {
          threadLocals.add(key);
        }
      }
    }
    return threadLocals;
  }

  /**
   * Only a subclass creates a value for each thread. A value that a job sets may be the context of
   * its run, and merely refer to a shared resource.
   */
  private static boolean holdsResource(ThreadLocal<?> key, @Nullable Object value) {
    boolean isSubclass =
        key.getClass() != ThreadLocal.class && key.getClass() != InheritableThreadLocal.class;
    return ObjectGraphs.containsMatch(
        value, isSubclass ? MAX_INSPECTED_OBJECTS : 1, ThreadLocalCleaner::isResource);
  }

  private static boolean isResource(Object object) {
    return object instanceof Buffer buffer
        ? buffer.isDirect()
        : object instanceof AutoCloseable && !IN_MEMORY_STREAMS.contains(object.getClass());
  }

  private static @Nullable ThreadLocalCleaner createIfSupported() {
    try {
      return new ThreadLocalCleaner();
    } catch (ReflectiveOperationException | RuntimeException e) {
      LoggerFactory.getLogger(ThreadLocalCleaner.class)
          .warn(
              "Cannot list ThreadLocal values, so each task starts a new thread, which is slow."
                  + " Pass --add-opens=java.base/java.lang=ALL-UNNAMED to the JVM",
              e);
      return null;
    }
  }

  /** Returns a handle of type {@code (Object)Object}. */
  private static MethodHandle createGetter(Field field) throws ReflectiveOperationException {
    if (field.trySetAccessible()) {
      MethodHandle getter = MethodHandles.lookup().unreflectGetter(field);
      return getter.asType(getter.type().erase());
    }
    Class<?> unsafeClass = Class.forName("sun.misc.Unsafe");
    Field unsafeField = unsafeClass.getDeclaredField("theUnsafe");
    unsafeField.setAccessible(true);
    Object unsafe = unsafeField.get(null);
    Object offset = unsafeClass.getMethod("objectFieldOffset", Field.class).invoke(unsafe, field);
    MethodHandle getter =
        MethodHandles.lookup()
            .unreflect(unsafeClass.getMethod("getObject", Object.class, long.class));
    return MethodHandles.insertArguments(getter.bindTo(unsafe), 1, offset);
  }
}
