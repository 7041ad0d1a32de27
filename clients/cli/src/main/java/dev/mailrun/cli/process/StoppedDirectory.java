package dev.mailrun.cli.process;

import dev.mailrun.cli.common.CommandException;
import dev.mailrun.cli.common.ExitCode;
import dev.mailrun.storage.directory.DataDirectory;
import dev.mailrun.storage.disk.FileSystemDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Gives a command access to the data directory of a node that is not running. */
final class StoppedDirectory {
  private StoppedDirectory() {}

  static void editDirectory(Path path, Consumer<DataDirectory> edit) {
    if (!Files.isDirectory(path) || !DataDirectory.hasData(new FileSystemDisk(path))) {
      throw new IllegalArgumentException(path + " is not a data directory");
    }
    try (DataDirectory directory = DataDirectory.open(new FileSystemDisk(path))) {
      edit.accept(directory);
    } catch (IllegalStateException e) {
      throw new CommandException(ExitCode.FAILED, String.valueOf(e.getMessage()));
    }
  }
}
