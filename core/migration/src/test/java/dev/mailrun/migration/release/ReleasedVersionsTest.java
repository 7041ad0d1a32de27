package dev.mailrun.migration.release;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.migration.release.SeededWorkload.AcceptedEvent;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.RunDescription;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Replicas of different releases execute one log and copy each other's rows, so a released state
 * machine version must never change. If the digests differ, put the change behind a new version.
 */
@Execution(ExecutionMode.CONCURRENT)
class ReleasedVersionsTest {
  private record Generation(String runId, long instanceId, int number) {}

  static Stream<Arguments> listVersionsAndSeeds() {
    return Stream.of(1, 2, 3)
        .flatMap(
            version ->
                IntStream.range(0, SeededWorkload.SEED_COUNT)
                    .mapToObj(seed -> Arguments.of(version, seed)));
  }

  @ParameterizedTest
  @MethodSource("listVersionsAndSeeds")
  void versionMatchesItsReleaseAndTheCurrentVersionContinuesItsRuns(int version, int seed)
      throws IOException {
    SeededWorkload workload = FeatureWorkload.createBaseWorkload(seed);
    assertThat(workload.execute(version)).isEqualTo(readReleasedDigests(version, seed));

    Map<Generation, List<HistoryEntry>> histories = readHistories(workload);
    if (seed >= 8) {
      workload.restoreBackup(PartitionEngine.STATE_MACHINE_VERSION);
    }
    workload.version = PartitionEngine.STATE_MACHINE_VERSION;
    for (int entryCount : List.of(1, 300, workload.profile.entryCount())) {
      workload.applyEntries(entryCount);
      assertEventsAreDeduplicated(workload);
      readHistories(workload)
          .forEach(
              (generation, history) -> {
                List<HistoryEntry> earlier = histories.getOrDefault(generation, List.of());
                assertThat(history.subList(0, earlier.size())).isEqualTo(earlier);
              });
    }
    assertRunsAreDeletedCompletely(workload);
  }

  static IntStream listFeatureSeeds() {
    return IntStream.range(0, FeatureWorkload.SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listFeatureSeeds")
  void version4MatchesItsRelease(int seed) throws IOException {
    var workload = new FeatureWorkload(seed);

    assertThat(workload.execute(4)).isEqualTo(readReleasedDigests(4, seed));
    assertThat(workload.outcomes)
        .contains(
            "CLAIM_KEY OK",
            "CLAIM_KEY KEY_MOVED",
            "SEND QUEUED",
            "DELIVER_KEY_EVENTS OK",
            "RESET OK",
            "ERASE OK",
            "CHANGE_TYPE_OPERATION");
  }

  private static List<String> readReleasedDigests(int version, int seed) throws IOException {
    try (InputStream input =
        SeededWorkload.class.getResourceAsStream("version-" + version + ".txt")) {
      String text = new String(input.readAllBytes(), UTF_8);
      return text.lines().filter(line -> line.startsWith("seed " + seed + " ")).toList();
    }
  }

  /** Returns the histories that are not purged, without their last entries, which may be open. */
  private static Map<Generation, List<HistoryEntry>> readHistories(SeededWorkload workload) {
    Map<Generation, List<HistoryEntry>> histories = new HashMap<>();
    for (String runId : workload.runIds) {
      RunDescription run = workload.describeRun(runId);
      List<HistoryEntry> history = new ArrayList<>();
      while (history.size() < run.getHistoryLength()) {
        String query =
            "read_history { include_payloads: true from_position: " + history.size() + " }";
        List<HistoryEntry> page = workload.partition.query(runId, query).getHistoryList();
        assertThat(page).isNotEmpty().noneMatch(HistoryEntry::hasBlock);
        history.addAll(page);
      }
      if (!history.isEmpty()) {
        history.removeLast();
        histories.put(new Generation(runId, run.getInstanceId(), run.getGeneration()), history);
      }
    }
    return histories;
  }

  private static void assertEventsAreDeduplicated(SeededWorkload workload) {
    Map<String, Long> instanceIds = new HashMap<>();
    workload.runIds.forEach(id -> instanceIds.put(id, workload.describeRun(id).getInstanceId()));
    for (AcceptedEvent event : workload.acceptedEvents) {
      if (instanceIds.get(event.runId()) == event.instanceId()) {
        CommandResult result =
            workload.partition.apply(
                event.runId(), "send { name: 'n0' reference_id: '" + event.referenceId() + "' }");
        assertThat(result.getCode()).isEqualTo(RESULT_CODE_DUPLICATE);
        assertThat(result.getSequence()).isEqualTo(event.sequence());
      }
    }
  }

  private static void assertRunsAreDeletedCompletely(SeededWorkload workload) {
    for (int round = 0; round < 2_000 && workload.partition.store.countRows() > 0; round++) {
      workload.now += 1_000;
      workload.beginBatch();
      for (String runId : List.copyOf(workload.runIds)) {
        workload.partition.apply(runId, "terminate {}");
        for (int count = 0; count < 10; count++) {
          workload.deliverMessage(runId);
        }
        if (workload.describeRun(runId).getDeadLetterCount() > 0) {
          workload.acknowledgeDeadLetters(runId);
        }
        workload.partition.apply(runId, "purge {}");
      }
      workload.partition.writeCheckpoint();
    }
    assertThat(workload.partition.store.countRows()).isZero();
  }
}
