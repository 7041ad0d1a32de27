package dev.mailrun.engine.query;

import static dev.mailrun.engine.Commands.createCommit;
import static dev.mailrun.engine.Commands.createStep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.EngineTestBase;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.MarkerKind;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A run lacks a version while a replay executes iterations that precede its marker. */
class RecordedVersionTest extends EngineTestBase {
  /** A marker of release 0.4.0 has no value for {@code followsUnmarkedCall}. */
  @ParameterizedTest
  @CsvSource({"true, 1, 0", "false, 20, 1", ", 20, 0", ", 1, 1"})
  void versionIs0AfterAnUnmarkedCall(
      Boolean followsUnmarkedCall, int iterationCount, int expected) {
    CommitTask.Builder commit = createCommit(createStep("bill", "1"));
    var version = commit.addEntriesBuilder().getMarkerBuilder();
    version.setKind(MarkerKind.MARKER_KIND_VERSION).setName("surcharge").setValue(1);
    if (followsUnmarkedCall != null) {
      version.setFollowsUnmarkedCall(followsUnmarkedCall);
    }
    var loop = commit.addEntriesBuilder().getMarkerBuilder();
    loop.setKind(MarkerKind.MARKER_KIND_LOOP).setName("legs").setValue(iterationCount);
    loop.getScopeBuilder().setSkipFrom(2);
    partition.startRun("shipment").commit(commit);

    RecordedVersion recorded =
        partition.callPinned(
            "shipment", run -> RecordedVersion.find(run.getRun(), "surcharge", new ScanBudget()));

    assertThat(recorded).isEqualTo(new RecordedVersion(expected, true));
  }
}
