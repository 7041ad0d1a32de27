package dev.mailrun.engine.build;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.mailrun.protocol.SourceBuild;
import dev.mailrun.protocol.SourceBuilds;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The last builds of each workflow, which a backup names: those that were active in any partition,
 * or else those that became inactive last. An instance is immutable.
 */
public final class LastBuilds {
  /** Every checkpoint of a restored partition stores them. */
  public static final int MAX_BYTES = 256 << 10;

  public static final LastBuilds NONE = new LastBuilds(SourceBuilds.getDefaultInstance());

  private final SourceBuilds message;
  private final Map<String, List<SourceBuild>> buildsByWorkflow;

  public LastBuilds(SourceBuilds message) {
    this.message = message;
    buildsByWorkflow =
        message.getBuildsList().stream().collect(groupingBy(SourceBuild::getWorkflow));
  }

  public SourceBuilds toMessage() {
    return message;
  }

  public boolean isEmpty() {
    return buildsByWorkflow.isEmpty();
  }

  List<SourceBuild> listBuilds(String workflow) {
    return buildsByWorkflow.getOrDefault(workflow, List.of());
  }

  /** Returns the builds of one partition that may be among the last of its cluster. */
  public static Stream<SourceBuild> streamCandidates(BuildLedger ledger) {
    return ledger.listRecords().stream()
        .filter(record -> record.getActive() || record.getDeactivatedAt() != 0)
        .map(
            record ->
                SourceBuild.newBuilder()
                    .setWorkflow(record.getWorkflow())
                    .setBuildId(record.getBuildId())
                    .putAllVersions(record.getVersionsMap())
                    .setDeactivatedAt(record.getDeactivatedAt())
                    .build());
  }

  /** Returns each last build once, with all its known versions. Results can be combined again. */
  public static List<SourceBuild> selectLast(Stream<SourceBuild> candidates) {
    return candidates
        .collect(groupingBy(SourceBuild::getWorkflow, TreeMap::new, toList()))
        .values()
        .stream()
        .flatMap(LastBuilds::selectLastOfWorkflow)
        .toList();
  }

  private static Stream<SourceBuild> selectLastOfWorkflow(List<SourceBuild> candidates) {
    long lastTime = candidates.stream().mapToLong(LastBuilds::getDepartureTime).max().orElseThrow();
    Map<String, SourceBuild> buildsById = new TreeMap<>();
    candidates.forEach(
        build -> buildsById.merge(build.getBuildId(), build, LastBuilds::mergeBuilds));
    return buildsById.values().stream().filter(build -> getDepartureTime(build) == lastTime);
  }

  private static SourceBuild mergeBuilds(SourceBuild first, SourceBuild second) {
    SourceBuild later = getDepartureTime(first) >= getDepartureTime(second) ? first : second;
    return later.toBuilder()
        .putAllVersions(first.getVersionsMap())
        .putAllVersions(second.getVersionsMap())
        .build();
  }

  private static long getDepartureTime(SourceBuild build) {
    return build.getDeactivatedAt() == 0 ? Long.MAX_VALUE : build.getDeactivatedAt();
  }
}
