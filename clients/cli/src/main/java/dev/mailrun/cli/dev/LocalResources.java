package dev.mailrun.cli.dev;

import dev.mailrun.cli.common.CommandException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Ports and directories for a temporary cluster. */
public final class LocalResources {
  private static final int FIRST_PORT = 24_000;

  /** Linux assigns the ports from 32,768 to outgoing connections. */
  private static final int END_PORT = 32_768;

  private static final int MAX_ATTEMPTS = 100;

  private LocalResources() {}

  /** Returns the first of {@code count} consecutive loopback ports that are free now. */
  public static int findFreePorts(int count) {
    return findFreePorts(count, FIRST_PORT, END_PORT);
  }

  public static int findFreePorts(int count, int firstPort, int endPort) {
    return ThreadLocalRandom.current()
        .ints(MAX_ATTEMPTS, firstPort, endPort - count)
        .filter(first -> IntStream.range(first, first + count).allMatch(LocalResources::isFree))
        .findFirst()
        .orElseThrow(() -> new CommandException("Cannot find " + count + " free ports"));
  }

  /** Deletes everything below {@code directory}, without following links. */
  public static void deleteContents(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.skip(1).sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  private static boolean isFree(int port) {
    try (var socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException e) {
      return false;
    }
  }
}
