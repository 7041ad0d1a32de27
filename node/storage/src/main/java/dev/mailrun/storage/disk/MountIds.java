package dev.mailrun.storage.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/** Asks Linux which mount and subvolume, of which boot, holds a path. */
final class MountIds {
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
  private static final String PROCESS_ID = UUID.randomUUID().toString();
  private static final int AT_FDCWD = -100;

  /** Kernels before 6.8 ignore the flag, and return an ID that a later mount can get again. */
  private static final int STATX_MNT_ID_UNIQUE = 0x4000;

  /** From Linux 6.10. A btrfs snapshot can replace its subvolume within one mount. */
  private static final int STATX_SUBVOL = 0x8000;

  private static final long ZFS_SUPER_MAGIC = 0x2fc12fc1L;
  private static final long EXT4_SUPER_MAGIC = 0xef53L;
  private static final long XFS_SUPER_MAGIC = 0x58465342L;
  private static final long TMPFS_MAGIC = 0x01021994L;
  private static final long NFS_SUPER_MAGIC = 0x6969L;
  private static final long BTRFS_SUPER_MAGIC = 0x9123683eL;

  private static final int STATFS_BYTES = 120;
  private static final int STATX_BYTES = 0x100;
  private static final int STX_DEV_MAJOR_OFFSET = 0x88;
  private static final int STX_DEV_MINOR_OFFSET = 0x8c;
  private static final int STX_MNT_ID_OFFSET = 0x90;
  private static final int STX_SUBVOL_OFFSET = 0xa0;
  private static final MethodHandle STATX =
      NativeMemory.findFunction(
          "statx", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT, ADDRESS));

  private static final MethodHandle STATFS =
      NativeMemory.findFunction("statfs", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));

  private MountIds() {}

  static long readMountId(Path path) throws IOException {
    String bootId = readBootId(BOOT_ID_FILE);
    try (Arena arena = Arena.ofConfined()) {
      return computeMountId(bootId, readStatus(arena, path), Path.of("/sys"));
    }
  }

  /** If {@code /proc} hides the boot ID, each process counts as a reboot. */
  static String readBootId(Path file) throws IOException {
    return Files.exists(file) ? Files.readAllLines(file).getFirst() : PROCESS_ID;
  }

  static boolean canRollBackWhileMounted(Path path) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      return canRollBackWhileMounted(readFileSystemType(path), readStatus(arena, path));
    }
  }

  /**
   * An NFS server can restore an export without the knowledge of its clients. Where the kernel
   * reuses mount IDs, only ext4 and XFS show a new mount, and tmpfs is empty after one.
   */
  static boolean canRollBackWhileMounted(long fileSystemType, MemorySegment status) {
    boolean hasSubvolumeId = (status.get(JAVA_INT, 0) & STATX_SUBVOL) != 0;
    boolean showsNewMount =
        (status.get(JAVA_INT, 0) & STATX_MNT_ID_UNIQUE) != 0
            || fileSystemType == EXT4_SUPER_MAGIC
            || fileSystemType == XFS_SUPER_MAGIC
            || fileSystemType == TMPFS_MAGIC;
    return !showsNewMount
        || fileSystemType == ZFS_SUPER_MAGIC
        || fileSystemType == NFS_SUPER_MAGIC
        || (fileSystemType == BTRFS_SUPER_MAGIC && !hasSubvolumeId);
  }

  /** Returns {@code f_type}, the first field of {@code struct statfs}. */
  static long readFileSystemType(Path path) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment status = arena.allocate(STATFS_BYTES, Long.BYTES);
      if (callStatfs(arena.allocateFrom(path.toString()), status) != 0) {
        throw new IOException("statfs failed");
      }
      return status.get(JAVA_LONG, 0);
    }
  }

  private static MemorySegment readStatus(Arena arena, Path path) throws IOException {
    MemorySegment status = arena.allocate(STATX_BYTES, Long.BYTES);
    if (callStatx(arena.allocateFrom(path.toString()), status) != 0) {
      throw new IOException("statx failed");
    }
    return status;
  }

  /** {@code status} is a {@code struct statx}, with 0 in the fields that the kernel lacks. */
  static long computeMountId(String bootId, MemorySegment status, Path sysfs) throws IOException {
    String device =
        status.get(JAVA_INT, STX_DEV_MAJOR_OFFSET)
            + ":"
            + status.get(JAVA_INT, STX_DEV_MINOR_OFFSET);
    String inode = readSysfsInode(sysfs, device);
    String mount = inode.isEmpty() ? "id " + status.get(JAVA_LONG, STX_MNT_ID_OFFSET) : inode;
    String subvolume = Long.toString(status.get(JAVA_LONG, STX_SUBVOL_OFFSET));
    String identity = String.join(" ", bootId, device, mount, subvolume);
    return UUID.nameUUIDFromBytes(identity.getBytes(UTF_8)).getLeastSignificantBits();
  }

  /**
   * Returns the inode of the directory that ext4 and XFS create for each mounted device, or "". It
   * changes also where the kernel reuses the mount ID, and not with a further bind mount.
   */
  private static String readSysfsInode(Path sysfs, String device) throws IOException {
    Path link = sysfs.resolve("dev", "block", device);
    if (!Files.isSymbolicLink(link)) {
      return "";
    }
    String deviceName = String.valueOf(Files.readSymbolicLink(link).getFileName());
    for (String type : List.of("ext4", "xfs")) {
      Path directory = sysfs.resolve("fs", type, deviceName);
      if (Files.isDirectory(directory)) {
        return String.valueOf(Files.getAttribute(directory, "unix:ino"));
      }
    }
    return "";
  }

  private static int callStatfs(MemorySegment path, MemorySegment status) {
    try {
      return (int) STATFS.invokeExact(path, status);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call statfs", e);
    }
  }

  private static int callStatx(MemorySegment path, MemorySegment status) {
    try {
      return (int) STATX.invokeExact(AT_FDCWD, path, 0, STATX_MNT_ID_UNIQUE | STATX_SUBVOL, status);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call statx", e);
    }
  }
}
