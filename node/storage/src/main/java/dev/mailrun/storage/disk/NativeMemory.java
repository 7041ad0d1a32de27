package dev.mailrun.storage.disk;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The C allocator. A direct buffer is freed only by a full collection once it is old, and closing a
 * shared arena interrupts every thread.
 */
@SuppressWarnings("restricted")
public final class NativeMemory {
  private static final MethodHandle CALLOC =
      findFunction("calloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle MALLOC =
      findFunction("malloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG));
  private static final MethodHandle FREE =
      findFunction("free", FunctionDescriptor.ofVoid(JAVA_LONG));
  private static final MemorySegment ADDRESS_SPACE = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
  private static final ValueLayout.OfInt BIG_ENDIAN_INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

  private NativeMemory() {}

  /** Returns the address of new memory, or 0 if {@code sizeBytes} is 0. */
  public static long allocateZeroed(long sizeBytes) {
    long address;
    try {
      address = sizeBytes == 0 ? 0 : (long) CALLOC.invokeExact(1L, sizeBytes);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call calloc", e);
    }
    return sizeBytes == 0 ? 0 : checkAllocation(address, sizeBytes);
  }

  /** Returns the address, which is not 0, of new memory with a copy of a range of {@code bytes}. */
  public static long copyBytes(byte[] bytes, int offset, int length) {
    long address;
    try {
      address = (long) MALLOC.invokeExact(Math.max(1L, length));
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call malloc", e);
    }
    createView(checkAllocation(address, length), length).put(bytes, offset, length);
    return address;
  }

  private static long checkAllocation(long address, long sizeBytes) {
    if (address == 0) {
      throw new OutOfMemoryError("cannot allocate " + sizeBytes + " bytes outside the heap");
    }
    return address;
  }

  /** The view must not be used after the memory is freed. */
  public static ByteBuffer createView(long address, int sizeBytes) {
    return ADDRESS_SPACE.asSlice(address, sizeBytes).asByteBuffer();
  }

  /** Reads like a view, without a check of the bounds. */
  public static int readInt(long address) {
    return ADDRESS_SPACE.get(BIG_ENDIAN_INT, address);
  }

  public static void writeInt(long address, int value) {
    ADDRESS_SPACE.set(BIG_ENDIAN_INT, address, value);
  }

  /** Returns whether the first {@code length} of {@code bytes} are at {@code address}. */
  public static boolean hasBytes(long address, byte[] bytes, int length) {
    MemorySegment expected = MemorySegment.ofArray(bytes);
    return MemorySegment.mismatch(ADDRESS_SPACE, address, address + length, expected, 0, length)
        < 0;
  }

  /** Frees a result of {@link #allocateZeroed} or {@link #copyBytes}. */
  public static void freeMemory(long address) {
    try {
      FREE.invokeExact(address);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call free", e);
    }
  }

  static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }
}
