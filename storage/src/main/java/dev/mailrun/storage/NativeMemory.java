package dev.mailrun.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * The C allocator. A direct buffer is freed only by a full collection once it is old, and closing a
 * shared arena interrupts every thread.
 */
@SuppressWarnings("restricted")
final class NativeMemory {
  private static final MethodHandle CALLOC =
      findFunction("calloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle FREE = findFunction("free", FunctionDescriptor.ofVoid(ADDRESS));

  private NativeMemory() {}

  static MemorySegment allocateZeroed(long sizeBytes) {
    MemorySegment memory;
    try {
      memory = (MemorySegment) CALLOC.invokeExact(1L, sizeBytes);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call calloc", e);
    }
    if (memory.address() == 0) {
      throw new OutOfMemoryError("cannot allocate " + sizeBytes + " bytes outside the heap");
    }
    return memory.reinterpret(sizeBytes);
  }

  /** Frees a result of {@link #allocateZeroed}, or does nothing for {@link MemorySegment#NULL}. */
  static void freeMemory(MemorySegment memory) {
    try {
      if (memory.address() != 0) {
        FREE.invokeExact(memory);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call free", e);
    }
  }

  private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }
}
