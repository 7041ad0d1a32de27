package dev.mailrun.cli.process;

import dev.mailrun.cli.common.CommandException;
import dev.mailrun.cli.common.ExitCode;
import dev.mailrun.storage.directory.DataDirectory;
import dev.mailrun.storage.disk.Disk;
import dev.mailrun.storage.disk.FileSystemDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Gives a command access to the data directory of a node that is not running. */
final class StoppedDirectory {
  private StoppedDirectory() {}

  /** Returns the files of a data directory, without locking it. */
  static Disk openDisk(Path path) {
    if (!Files.isDirectory(path) || !DataDirectory.hasData(new FileSystemDisk(path))) {
      throw new IllegalArgumentException(path + " is not a data directory");
    }
    return new FileSystemDisk(path);
  }

  static void editDirectory(Path path, Consumer<DataDirectory> edit) {
    try (DataDirectory directory = DataDirectory.open(openDisk(path))) {
      edit.accept(directory);
    } catch (IllegalStateException e) {
      throw new CommandException(ExitCode.FAILED, String.valueOf(e.getMessage()));
    }
  }
}
