package dev.mailrun.storage.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Asks Linux which whole disks hold a path. A snapshot usually covers a whole disk. */
public final class BlockDevices {
  private static final Path SYSFS = Path.of("/sys");

  /**
   * The serial numbers that are a provider's volume ID: that of Amazon EBS, and the UUID of
   * OpenStack Cinder, of which virtio keeps 20 characters. Others can change when a volume is
   * attached again.
   */
  private static final Pattern VOLUME_ID =
      Pattern.compile("vol\\p{XDigit}{8,17}|\\p{XDigit}{8}(-\\p{XDigit}{4}){2}-\\p{XDigit}");

  private BlockDevices() {}

  /** Returns whether two existing paths share no file system, disk or pool. */
  public static boolean areSeparate(Path first, Path second) {
    try {
      MountEntry firstMount = MountEntry.findMount(first);
      MountEntry secondMount = MountEntry.findMount(second);
      // An overlay does not name the file system that takes its writes, but reports its size.
      boolean mayBeSameOverlay =
          (firstMount.type().equals("overlay") || secondMount.type().equals("overlay"))
              && first.toFile().getTotalSpace() == second.toFile().getTotalSpace();
      return !mayBeSameOverlay
          && Collections.disjoint(
              listDisks(SYSFS, readDeviceNumber(first), firstMount.source()),
              listDisks(SYSFS, readDeviceNumber(second), secondMount.source()));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot find the disk of " + first + ": " + e, e);
    }
  }

  /** Returns the volume IDs of the disks that hold {@code path}, for those that have one. */
  static Set<String> listVolumeIds(Path path) throws IOException {
    return listVolumeIds(SYSFS, readDeviceNumber(path), MountEntry.findMount(path).source());
  }

  static Set<String> listVolumeIds(Path sysfs, String deviceNumber, String source)
      throws IOException {
    Set<String> volumeIds = new TreeSet<>();
    for (String name : listDisks(sysfs, deviceNumber, source)) {
      // A virtio disk has the serial number itself, and an NVMe namespace at its controller.
      for (Path file : List.of(Path.of(name, "serial"), Path.of(name, "device", "serial"))) {
        if (file.startsWith(sysfs) && Files.isReadable(file)) {
          volumeIds.add(readSerialNumber(file));
        }
      }
    }
    volumeIds.removeIf(VOLUME_ID.asMatchPredicate().negate());
    return volumeIds;
  }

  private static String readSerialNumber(Path file) {
    try {
      return Files.readString(file, ISO_8859_1).strip();
    } catch (IOException e) {
      return ""; // virtio asks the hypervisor at each read, which need not support the request.
    }
  }

  /** Decodes {@code st_dev} as glibc's {@code major} and {@code minor} do. */
  private static String readDeviceNumber(Path path) throws IOException {
    long device = (Long) Files.getAttribute(path, "unix:dev");
    long major = ((device >>> 8) & 0xfff) | ((device >>> 32) & 0xfffff000L);
    long minor = (device & 0xff) | ((device >>> 12) & 0xffffff00L);
    return major + ":" + minor;
  }

  /**
   * Returns names that two file systems have in common if they share a disk.
   *
   * @param source the mount's source, which decides where the device number is of no block device:
   *     a device for btrfs, {@code pool/dataset} for ZFS, {@code server:/export} for NFS
   */
  static Set<String> listDisks(Path sysfs, String deviceNumber, String source) throws IOException {
    Set<String> names = new TreeSet<>();
    names.add(deviceNumber);
    Path byNumber = sysfs.resolve("dev", "block", deviceNumber);
    if (Files.exists(byNumber)) {
      addDisks(byNumber.toRealPath(), names);
    } else if (source.startsWith("/dev/")) {
      names.add(source);
      Path device = Files.exists(Path.of(source)) ? Path.of(source).toRealPath() : Path.of(source);
      Path byName = sysfs.resolve("class", "block", String.valueOf(device.getFileName()));
      if (Files.exists(byName)) {
        addDisks(byName.toRealPath(), names);
      }
    } else {
      names.add(source.split("/", 2)[0]);
    }
    return names;
  }

  /** Follows a partition to its disk, and a logical volume or an array to its members. */
  private static void addDisks(Path device, Set<String> names) throws IOException {
    Path parent = device.getParent();
    if (parent != null && Files.exists(device.resolve("partition"))) {
      addDisks(parent, names);
      return;
    }
    names.add(device.toString());
    Path slaves = device.resolve("slaves");
    if (Files.isDirectory(slaves)) {
      List<Path> members;
      try (Stream<Path> entries = Files.list(slaves)) {
        members = entries.toList();
      }
      for (Path member : members) {
        addDisks(member.toRealPath(), names);
      }
    }
  }
}
