package dev.mailrun.cli;

import dev.mailrun.cli.dev.LocalResources;

/** Gives each test JVM its own ports, so that none takes those of another's stopped node. */
final class TestPorts {
  /** Browsers refuse to connect to some ports, such as 6000 and 6667. This is the highest. */
  private static final int LAST_BLOCKED_PORT = 10_080;

  private static final int RANGE_SIZE = 1_700;
  private static final int RANGE_COUNT = 8;
  private static final int FIRST_PORT =
      LAST_BLOCKED_PORT + 1 + Integer.getInteger("forkNumber", 0) % RANGE_COUNT * RANGE_SIZE;

  private TestPorts() {}

  static int findFreePorts(int count) {
    return LocalResources.findFreePorts(count, FIRST_PORT, FIRST_PORT + RANGE_SIZE);
  }
}
