package dev.mailrun.engine.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.engine.record.Run;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunCacheTest {
  private final TestPartition partition = new TestPartition(InlineLimits.DEFAULT);

  @Test
  void runStaysDecodedUntilOnlyTheCheckpointPinsIt() {
    TestRun run = partition.startRun("first");
    RunHandle handle = partition.engine.pinRun("first");
    Run decoded = handle.getRun();

    run.send("a", "r1");
    partition.startRun("second").send("a", "r1");
    assertThat(handle.getRun()).isSameAs(decoded);

    handle.unpin();
    assertThat(handle.isDecoded()).isFalse();
    assertThat(run.describe().getEventCount()).isEqualTo(1);
  }

  @Test
  void decodedRunsAreBoundedAndKeepTheirChanges() {
    List<RunHandle> handles = new ArrayList<>();
    for (int index = 0; index < 1_000; index++) {
      handles.add(partition.engine.pinRun("run-" + index));
      partition.startRun("run-" + index).send("a", "r1");
    }

    assertThat(handles).filteredOn(RunHandle::isDecoded).hasSize(512);
    assertThat(handles).allMatch(handle -> handle.getRun().mailbox.getEventCount() == 1);
  }
}
