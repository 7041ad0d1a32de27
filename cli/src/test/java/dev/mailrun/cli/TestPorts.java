package dev.mailrun.cli;

import dev.mailrun.cli.dev.LocalResources;

/** Gives each test JVM its own ports, so that none takes those of another's stopped node. */
final class TestPorts {
  private static final int RANGE_SIZE = 2_000;
  private static final int RANGE_COUNT = 8;
  private static final int FIRST_PORT =
      4_000 + Integer.getInteger("forkNumber", 0) % RANGE_COUNT * RANGE_SIZE;

  private TestPorts() {}

  static int findFreePorts(int count) {
    return LocalResources.findFreePorts(count, FIRST_PORT, FIRST_PORT + RANGE_SIZE);
  }
}
