package dev.mailrun.sdk.internal.worker;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.ref.Reference;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Removes the {@link ThreadLocal} values of the current thread. The JDK has no public method that
 * lists them, so this class reads the thread's maps: by reflection if {@code java.lang} is open to
 * it, and otherwise with {@code sun.misc.Unsafe}. It changes them only through {@link
 * ThreadLocal#remove}.
 */
final class ThreadLocalCleaner {
  private static final @Nullable ThreadLocalCleaner INSTANCE = createIfSupported();

  private final List<MethodHandle> mapGetters;
  private final MethodHandle tableGetter;

  /** The JDK's own caches of native buffers, whose removal would leak those. */
  private final Class<?> carrierLocalClass;

  private ThreadLocalCleaner() throws ReflectiveOperationException {
    Field map = Thread.class.getDeclaredField("threadLocals");
    Field inheritableMap = Thread.class.getDeclaredField("inheritableThreadLocals");
    mapGetters = List.of(createGetter(map), createGetter(inheritableMap));
    tableGetter = createGetter(map.getType().getDeclaredField("table"));
    carrierLocalClass = Class.forName("jdk.internal.misc.CarrierThreadLocal");
  }

  /** Returns false if the current thread may still have a value. */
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
        Object key = entry == null ? null : entry.get();
        if (key != null && !carrierLocalClass.isInstance(key)) {
          threadLocals.add((ThreadLocal<?>) key);
        }
      }
    }
    return threadLocals;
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
