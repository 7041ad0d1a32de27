package dev.mailrun.storage.disk;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The crash tests are only as strict as the faults that this disk really injects. */
class MemoryDiskTest {
  private static final int SECTOR_BYTES = 512;

  private final MemoryDisk disk = new MemoryDisk();

  @Test
  void powerLossKeepsEveryCombinationOfUnsyncedSectors() {
    assertThat(IntStream.range(0, 200).mapToObj(MemoryDiskTest::readSectorsAfterPowerLoss))
        .containsOnly("aa", "ab", "ba", "bb");
  }

  @Test
  void powerLossUndoesOnlyUnsyncedDirectoryChanges() {
    assertThat(IntStream.range(0, 50).mapToObj(MemoryDiskTest::listAfterPowerLoss))
        .containsOnly("synced", "renamed", "");
  }

  @Test
  void killedProcessLosesItsHandlesAndLocksButNotItsWrites() {
    Disk.OpenFile file = disk.open("file");
    assertThat(file.tryLock()).isTrue();
    assertThat(disk.open("file").tryLock()).isFalse();
    writeSectors(file, "a");
    disk.killProcess();
    assertThatThrownBy(file::sync).hasMessageContaining("closed");
    assertThat(disk.open("file").tryLock()).isTrue();
    assertThat(disk.open("file").getSize()).isEqualTo(2 * SECTOR_BYTES);
  }

  @Test
  void fullDiskAllowsOverwritesButNoGrowth() {
    writeSectors(disk.open("file"), "a");
    disk.setCapacityBytes(2L * SECTOR_BYTES);
    assertThat(disk.getFreeBytes()).isZero();
    writeSectors(disk.open("file"), "b");
    assertThatThrownBy(() -> writeSectors(disk.open("other"), "a")).hasMessageContaining("space");
  }

  @Test
  void onlyBlockLevelCopyKeepsFileIdentities() {
    disk.open("file").close();
    assertThat(disk.copyBlocks().getIdentity("file")).isEqualTo(disk.getIdentity("file"));
    assertThat(disk.copyFiles().getIdentity("file")).isNotEqualTo(disk.getIdentity("file"));
  }

  private static String readSectorsAfterPowerLoss(int seed) {
    MemoryDisk disk = new MemoryDisk();
    Disk.OpenFile file = disk.open("file");
    writeSectors(file, "a");
    file.sync();
    disk.syncDirectory("");
    writeSectors(file, "b");
    disk.losePower(new SplittableRandom(seed));
    byte[] bytesAtBoundary = new byte[2];
    disk.open("file").read(SECTOR_BYTES - 1, ByteBuffer.wrap(bytesAtBoundary));
    return new String(bytesAtBoundary, US_ASCII);
  }

  private static String listAfterPowerLoss(int seed) {
    MemoryDisk disk = new MemoryDisk();
    disk.open("synced").close();
    disk.syncDirectory("");
    disk.rename("synced", "renamed");
    disk.delete("renamed");
    disk.losePower(new SplittableRandom(seed));
    return String.join(",", disk.list(""));
  }

  private static void writeSectors(Disk.OpenFile file, String letter) {
    file.write(0, US_ASCII.encode(letter.repeat(2 * SECTOR_BYTES)));
  }
}
