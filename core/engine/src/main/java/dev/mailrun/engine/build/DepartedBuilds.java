package dev.mailrun.engine.build;

import dev.mailrun.engine.format.BuildDepartures;
import dev.mailrun.engine.format.PartitionMetadata;
import dev.mailrun.protocol.BuildRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The last builds that have left a partition, whether or not they lost a task. With the present
 * builds, they tell which code may have recorded the entries that a reset discards.
 */
final class DepartedBuilds {
  private final List<BuildRecord> builds;

  /** 0 until a leader sets {@code activated_at}, which it does from state machine version 5. */
  private long completeSince;

  DepartedBuilds(BuildDepartures stored) {
    builds = new ArrayList<>(stored.getBuildsList());
    completeSince = stored.getCompleteSince();
  }

  void writeTo(PartitionMetadata.Builder metadata) {
    if (completeSince != 0) {
      metadata.getBuildDeparturesBuilder().addAllBuilds(builds).setCompleteSince(completeSince);
    }
  }

  /** Forgets all departures, because a restore loads the entries of another cluster's builds. */
  void clear() {
    builds.clear();
    completeSince = 0;
  }

  /** Notes that the ledger replaces the record {@code previous} by {@code next}. */
  void recordUpdate(BuildRecord previous, BuildRecord next, long indexTime) {
    if (completeSince == 0 && next.getActivatedAt() != 0) {
      completeSince = indexTime;
    }
    if (completeSince == 0
        || !isPresent(previous)
        || (isPresent(next) && hasSameCode(previous, next))) {
      return;
    }
    BuildRecord.Builder departed =
        previous.toBuilder().clearHolderIds().clearVersions().setDeactivatedAt(indexTime);
    // Workers that reconnect must not displace the departures of other builds.
    for (BuildRecord earlier : List.copyOf(builds)) {
      if (earlier.getWorkflow().equals(previous.getWorkflow())
          && hasSameCode(earlier, previous)
          && previous.getChangeIdsList().containsAll(earlier.getChangeIdsList())) {
        departed.setActivatedAt(Math.min(departed.getActivatedAt(), earlier.getActivatedAt()));
        builds.remove(earlier);
      }
    }
    builds.add(departed.build());
    if (builds.size() > BuildLedger.MAX_INACTIVE_BUILDS) {
      completeSince = builds.removeFirst().getDeactivatedAt() + 1;
    }
  }

  /** Returns the builds that have left since {@code startTime}; an empty record if unknown. */
  Stream<BuildRecord> streamBuilds(String workflow, long startTime) {
    return completeSince == 0 || startTime < completeSince
        ? Stream.of(BuildRecord.getDefaultInstance())
        : builds.stream()
            .filter(build -> build.getWorkflow().equals(workflow))
            .filter(build -> build.getDeactivatedAt() >= startTime);
  }

  /** Returns whether {@code build} may have a task. */
  static boolean isPresent(BuildRecord build) {
    return build.getActive() && !build.getIdle();
  }

  /** Workers with different calls have different code, even if they share a build ID. */
  static boolean hasSameCode(BuildRecord first, BuildRecord second) {
    return BuildLedger.isSameBuild(first, second)
        && first.getDeclaredChanges().equals(second.getDeclaredChanges());
  }
}
