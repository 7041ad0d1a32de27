package dev.mailrun.server.dispatch;

import java.util.HashSet;
import java.util.Set;

/** The builds of one workflow whose workers are attached only to other nodes. */
final class RemoteBuilds {
  private Set<String> buildIds = Set.of();
  private Set<String> requestedBuildIds = new HashSet<>();
  private long discoveryMillis = WorkerDiscovery.MIN_DISCOVERY_MILLIS;

  /** Replaces the builds, and returns those that were requested since the previous call. */
  Set<String> update(Set<String> newBuildIds, long newDiscoveryMillis) {
    buildIds = newBuildIds;
    discoveryMillis = newDiscoveryMillis;
    Set<String> requested = requestedBuildIds;
    requestedBuildIds = new HashSet<>();
    return requested;
  }

  /** Returns how long it can take this node to learn of a build that is running. */
  long getDiscoveryMillis() {
    return discoveryMillis;
  }

  /** Requests a worker of each build but {@code excludedBuildIds}. Returns false if none exists. */
  boolean requestOtherBuilds(Set<String> excludedBuildIds) {
    buildIds.stream().filter(id -> !excludedBuildIds.contains(id)).forEach(requestedBuildIds::add);
    return !excludedBuildIds.containsAll(buildIds);
  }
}
