package dev.mailrun.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BlockDevicesTest {
  @TempDir private Path sysfs;

  @BeforeEach
  void createSysfs() throws IOException {
    addDevice("diska", "8:0");
    Files.createFile(addDevice("diska/diska1", "8:1").resolve("partition"));
    Path partition = addDevice("diska/diska2", "8:2");
    Files.createFile(partition.resolve("partition"));
    addDevice("diskb", "8:16");
    Path slaves = Files.createDirectory(addDevice("dm-0", "253:0").resolve("slaves"));
    Files.createSymbolicLink(slaves.resolve("diska2"), partition);
  }

  @ParameterizedTest
  @CsvSource({
    "8:1, /dev/diska1, 8:16, /dev/diskb, true",
    "8:1, /dev/diska1, 8:2, /dev/diska2, false",
    "8:1, /dev/diska1, 253:0, /dev/mapper/data, false",
    "8:16, /dev/diskb, 253:0, /dev/mapper/data, true",
    "0:40, /dev/diska2, 0:41, /dev/diska2, false",
    "0:40, /dev/diska2, 8:1, /dev/diska1, false",
    "0:40, tank/home, 0:41, tank/data, false",
    "0:40, root/home, 0:41, tank/data, true"
  })
  void fileSystemsAreSeparateUnlessTheyShareADiskOrPool(
      String firstNumber,
      String firstSource,
      String secondNumber,
      String secondSource,
      boolean expected)
      throws IOException {
    assertThat(
            Collections.disjoint(
                BlockDevices.listDisks(sysfs, firstNumber, firstSource),
                BlockDevices.listDisks(sysfs, secondNumber, secondSource)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "device/serial, 'vol0123456789abcdef0 ', vol0123456789abcdef0",
    "serial, 3f2a9c1e-77b0-4d5e-a, 3f2a9c1e-77b0-4d5e-a",
    "device/serial, nvme_card-pd,",
    "serial, disk-1,",
    "serial, '',"
  })
  void onlySerialNumbersOfKnownProvidersAreVolumeIds(
      String fileName, String serialNumber, String expectedId) throws IOException {
    Path file = sysfs.resolve("devices/diska").resolve(fileName);
    Files.createDirectories(sysfs.resolve("devices/diska/device"));
    Files.writeString(file, serialNumber + "\n");

    for (String deviceNumber : List.of("8:0", "8:1", "253:0")) {
      assertThat(BlockDevices.listVolumeIds(sysfs, deviceNumber, "/dev/data"))
          .isEqualTo(expectedId == null ? Set.of() : Set.of(expectedId));
    }
    assertThat(BlockDevices.listVolumeIds(sysfs, "8:16", "/dev/diskb")).isEmpty();
    assertThat(BlockDevices.listVolumeIds(sysfs, "0:40", "tank/data")).isEmpty();
  }

  @Test
  void procfsIsSeparateFromADirectory() {
    assertThat(BlockDevices.areSeparate(sysfs, Path.of("/proc/self"))).isTrue();
    assertThat(BlockDevices.areSeparate(sysfs, sysfs.resolve("devices"))).isFalse();
  }

  private Path addDevice(String path, String number) throws IOException {
    Path device = Files.createDirectories(sysfs.resolve("devices").resolve(path));
    Path byNumber = Files.createDirectories(sysfs.resolve("dev/block"));
    Path byName = Files.createDirectories(sysfs.resolve("class/block"));
    Files.createSymbolicLink(byNumber.resolve(number), device);
    Files.createSymbolicLink(byName.resolve(device.getFileName()), device);
    return device;
  }
}
