package dev.mailrun.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/** Asks Linux which mount, of which boot, holds a path. */
final class MountIds {
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
  private static final int AT_FDCWD = -100;

  /** Kernels before 6.8 ignore the flag, and return an ID that a later mount can get again. */
  private static final int STATX_MNT_ID_UNIQUE = 0x4000;

  private static final int STATX_BYTES = 0x100;
  private static final int STX_MNT_ID_OFFSET = 0x90;
  private static final MethodHandle STATX =
      NativeMemory.findFunction(
          "statx", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT, ADDRESS));

  private MountIds() {}

  static long readMountId(Path path) throws IOException {
    UUID bootId = UUID.fromString(Files.readAllLines(BOOT_ID_FILE).getFirst());
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment status = arena.allocate(STATX_BYTES, Long.BYTES);
      if (callStatx(arena.allocateFrom(path.toString()), status) != 0) {
        throw new IOException("statx failed");
      }
      return bootId.getMostSignificantBits() + status.get(JAVA_LONG, STX_MNT_ID_OFFSET);
    }
  }

  private static int callStatx(MemorySegment path, MemorySegment status) {
    try {
      return (int) STATX.invokeExact(AT_FDCWD, path, 0, STATX_MNT_ID_UNIQUE, status);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call statx", e);
    }
  }
}
