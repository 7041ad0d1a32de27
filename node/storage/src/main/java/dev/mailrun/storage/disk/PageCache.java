package dev.mailrun.storage.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;

/** The system calls for the cached pages of one file that the JDK lacks. Thread-safe. */
@SuppressWarnings("restricted")
final class PageCache implements AutoCloseable {
  private static final int MAX_READ_BYTES = 256 << 10;
  private static final int O_RDONLY_CLOEXEC = 0x80000;
  private static final int POSIX_FADV_RANDOM = 1;
  private static final int POSIX_FADV_DONTNEED = 4;
  private static final int RWF_NOWAIT = 8;
  private static final int SYNC_FILE_RANGE_WRITE = 2;
  private static final int IOVEC_BYTES = 2 * Long.BYTES;

  /** A {@code struct iovec}, and then its buffer. */
  private static final ThreadLocal<MemorySegment> SCRATCH =
      ThreadLocal.withInitial(
          () -> Arena.ofAuto().allocate(IOVEC_BYTES + MAX_READ_BYTES, Long.BYTES));

  /** Initialized only where the C library has these functions. */
  private static final class Functions {
    static final MethodHandle OPEN =
        NativeMemory.findFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    static final MethodHandle FADVISE =
        NativeMemory.findFunction(
            "posix_fadvise", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    static final MethodHandle PREADV2 =
        NativeMemory.findFunction(
            "preadv2",
            FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, JAVA_LONG, JAVA_INT));
    static final MethodHandle SYNC_FILE_RANGE =
        NativeMemory.findFunction(
            "sync_file_range", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    static final MethodHandle CLOSE =
        NativeMemory.findFunction("close", FunctionDescriptor.ofVoid(JAVA_INT));
  }

  /** Negative if the file could not be opened, or is closed. Every read then misses. */
  private final AtomicInteger descriptor = new AtomicInteger(-1);

  PageCache(Path path) {
    if (Linker.nativeLinker().defaultLookup().find("preadv2").isEmpty()) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment name = arena.allocateFrom(path.toString());
      descriptor.set((int) Functions.OPEN.invokeExact(name, O_RDONLY_CLOEXEC));
      Functions.FADVISE.invokeExact(descriptor.get(), 0L, 0L, POSIX_FADV_RANDOM);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call open or posix_fadvise", e);
    }
  }

  /**
   * Fills {@code buffer} from cached pages, or returns false and leaves it unchanged, also on any
   * error. Recent kernels answer a miss by starting the disk read.
   */
  boolean tryRead(long offset, ByteBuffer buffer) {
    int sizeBytes = buffer.remaining();
    if (descriptor.get() < 0 || sizeBytes > MAX_READ_BYTES) {
      return false;
    }
    MemorySegment scratch = SCRATCH.get();
    scratch.set(JAVA_LONG, 0, scratch.address() + IOVEC_BYTES);
    scratch.set(JAVA_LONG, Long.BYTES, sizeBytes);
    long readBytes;
    try {
      readBytes =
          (long) Functions.PREADV2.invokeExact(descriptor.get(), scratch, 1, offset, RWF_NOWAIT);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call preadv2", e);
    }
    if (readBytes == sizeBytes) {
      buffer.put(scratch.asSlice(IOVEC_BYTES, sizeBytes).asByteBuffer());
    }
    return readBytes == sizeBytes;
  }

  /** Starts to write dirty pages to the disk. The next sync of the file reports any error. */
  void startWriteback(long offset, long sizeBytes) {
    try {
      if (descriptor.get() >= 0) {
        Functions.SYNC_FILE_RANGE.invokeExact(
            descriptor.get(), offset, sizeBytes, SYNC_FILE_RANGE_WRITE);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call sync_file_range", e);
    }
  }

  void evictPages(long offset, long sizeBytes) {
    try {
      // A size of 0 would mean the rest of the file.
      if (descriptor.get() >= 0 && sizeBytes > 0) {
        Functions.FADVISE.invokeExact(descriptor.get(), offset, sizeBytes, POSIX_FADV_DONTNEED);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call posix_fadvise", e);
    }
  }

  /** Must not overlap a read, which could get the descriptor of another file. */
  @Override
  public void close() {
    int openDescriptor = descriptor.getAndSet(-1);
    try {
      if (openDescriptor >= 0) {
        Functions.CLOSE.invokeExact(openDescriptor);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call close", e);
    }
  }
}
