package dev.mailrun.server;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Divides the process's file descriptors, so that connections cannot take those that the store and
 * the log need. The last eighth is for outgoing connections, log segments and the JVM.
 */
record FileDescriptorLimits(int totalCount) {
  static FileDescriptorLimits readFromProcess() {
    return new FileDescriptorLimits(
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                && system.getMaxFileDescriptorCount() > 0
            ? (int) Math.min(system.getMaxFileDescriptorCount(), Integer.MAX_VALUE)
            : Integer.MAX_VALUE);
  }

  /** Returns the limit for each of the HTTP, client and peer ports. */
  int getMaxConnectionsPerPort() {
    return totalCount / 4;
  }

  int getMaxStoreFiles() {
    return totalCount / 8;
  }
}
