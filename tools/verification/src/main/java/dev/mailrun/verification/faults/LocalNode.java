package dev.mailrun.verification.faults;

import dev.mailrun.verification.workload.ManagedProcess;
import java.nio.file.Path;

/** One server process of a {@link LocalCluster}. */
record LocalNode(ManagedProcess process, String httpAddress, Path dataDirectory) {
  @Override
  public String toString() {
    return process.getName();
  }
}
