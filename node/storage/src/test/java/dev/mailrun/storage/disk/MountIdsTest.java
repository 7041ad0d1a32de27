package dev.mailrun.storage.disk;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MountIdsTest {
  private final MemorySegment status = MemorySegment.ofArray(new long[32]);

  @TempDir Path sysfs;

  @Test
  void hiddenBootIdIsReplacedByOneOfTheProcess() throws IOException {
    Path missingFile = Path.of("missing-boot-id");

    assertThat(MountIds.readBootId(missingFile))
        .isNotBlank()
        .isEqualTo(MountIds.readBootId(missingFile));
  }

  @Test
  void directoriesOfOneMountHaveOneId() throws IOException {
    Path child = Files.createDirectory(sysfs.resolve("child"));

    assertThat(MountIds.readMountId(child)).isEqualTo(MountIds.readMountId(sysfs));
  }

  /** The offsets of {@code stx_dev_minor}, {@code stx_mnt_id} and {@code stx_subvol}. */
  @ParameterizedTest
  @ValueSource(ints = {0x8c, 0x90, 0xa0})
  void idChangesWithTheDeviceMountOrSubvolume(int offset) throws IOException {
    long mountId = computeMountId();
    status.set(JAVA_INT, offset, 1);

    assertThat(computeMountId()).isNotEqualTo(mountId);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ext4", "xfs"})
  void idChangesWithARemountThatReusesTheKernelsId(String type) throws IOException {
    Path directory = createSysfsDirectory(type);
    long mountId = computeMountId();
    assertThat(computeMountId()).isEqualTo(mountId);

    Files.move(directory, sysfs.resolve("unmounted"));
    Files.createDirectory(directory);

    assertThat(computeMountId()).isNotEqualTo(mountId);
  }

  /** A new container, or a service with a mount namespace, has a new {@code stx_mnt_id}. */
  @Test
  void idSurvivesANewBindMountOfAFileSystemThatStaysMounted() throws IOException {
    createSysfsDirectory("ext4");
    long mountId = computeMountId();
    status.set(JAVA_INT, 0x90, 1);

    assertThat(computeMountId()).isEqualTo(mountId);
  }

  /**
   * ZFS, NFS, btrfs without and with {@code STATX_SUBVOL} in {@code stx_mask}, ext4, XFS, tmpfs,
   * and F2FS without and with {@code STATX_MNT_ID_UNIQUE}.
   */
  @ParameterizedTest
  @CsvSource({
    "0x2fc12fc1, 0x8000, true",
    "0x6969, 0, true",
    "0x9123683e, 0x4000, true",
    "0x9123683e, 0xc000, false",
    "0xef53, 0, false",
    "0x58465342, 0, false",
    "0x01021994, 0, false",
    "0xf2f52010, 0, true",
    "0xf2f52010, 0x4000, false"
  })
  void typeShowsWhetherARollbackKeepsTheId(long type, int mask, boolean expected) {
    status.set(JAVA_INT, 0, mask);

    assertThat(MountIds.canRollBackWhileMounted(type, status)).isEqualTo(expected);
  }

  @Test
  void readsTheTypeOfProcfs() throws IOException {
    assertThat(MountIds.readFileSystemType(Path.of("/proc"))).isEqualTo(0x9fa0);
  }

  private Path createSysfsDirectory(String type) throws IOException {
    Path devices = Files.createDirectories(sysfs.resolve("dev", "block"));
    Files.createSymbolicLink(devices.resolve("0:0"), Path.of("../../devices/block/sdb1"));
    return Files.createDirectories(sysfs.resolve("fs", type, "sdb1"));
  }

  private long computeMountId() throws IOException {
    return MountIds.computeMountId("boot", status, sysfs);
  }
}
