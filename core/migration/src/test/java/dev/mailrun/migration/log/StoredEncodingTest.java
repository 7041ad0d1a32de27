package dev.mailrun.migration.log;

import static dev.mailrun.engine.Commands.createCommit;
import static dev.mailrun.engine.Commands.createPayload;
import static dev.mailrun.engine.Commands.createSend;
import static dev.mailrun.engine.Commands.createStep;
import static dev.mailrun.engine.Commands.createWait;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.TestRun;
import dev.mailrun.migration.EarlierPartitions;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/**
 * Replicas of different releases patch each other's run records, so the same commands must give the
 * same bytes in every release that supports a state machine version. If this test fails, put the
 * change behind a new version. Never change the checksum of a released one.
 */
class StoredEncodingTest {
  private static final Map<Integer, Long> CHECKSUMS_BY_VERSION = Map.of(1, 1_486_924_797L);

  private final TestPartition partition = EarlierPartitions.createPartition(1);
  private final CRC32C checksum = new CRC32C();

  @Test
  void commandsStoreTheBytesOfTheirStateMachineVersion() {
    TestRun parent = partition.startRun("parent");
    receiveEvents(parent);
    parkAndResume(parent);
    closeRuns(parent);
    applyAndRecord(() -> partition.now += PartitionEngine.DEFAULT_POLICY.getHistoryRetentionMs());
    applyAndRecord(partition::runBackgroundWork);

    assertThat(checksum.getValue()).isEqualTo(CHECKSUMS_BY_VERSION.get(1));
  }

  /** Passes every inline limit, with events that are read at once and events that stay unread. */
  private void receiveEvents(TestRun run) {
    List<Integer> payloadSizes = List.of(0, 512, 513, 4096, 4097);
    for (int index = 0; index < 40; index++) {
      String data = "x".repeat(payloadSizes.get(index % payloadSizes.size()));
      String suffix = Integer.toString(index);
      applyAndRecord(() -> run.openWait(createWait("a", "b").setTimeoutMs(100_000)));
      applyAndRecord(() -> run.send("unread-" + suffix, "u" + suffix));
      applyAndRecord(() -> run.send(createSend("a", "r" + suffix).setPayload(createPayload(data))));
      applyAndRecord(() -> run.commit(createCommit(createStep("step", data))));
    }
    applyAndRecord(() -> run.openWait(createWait("c").setTimeoutMs(1).setCloseOnTimeout(true)));
    applyAndRecord(run::expire);
  }

  private void parkAndResume(TestRun run) {
    applyAndRecord(() -> run.failTask(false));
    applyAndRecord(() -> run.failTask(true));
    applyAndRecord(run::resume);
    applyAndRecord(() -> run.commit(createCommit().setStatusValue(createPayload("status"))));
    applyAndRecord(run::continueAsNew);
  }

  private void closeRuns(TestRun parent) {
    TestRun child = partition.getRun("child");
    applyAndRecord(() -> parent.startChild("child"));
    applyAndRecord(partition::runBackgroundWork);
    applyAndRecord(() -> parent.sendToRun("child", "a"));
    applyAndRecord(partition::runBackgroundWork);
    applyAndRecord(child::cancel);
    applyAndRecord(child::terminate);
    applyAndRecord(() -> child.acknowledge(1));
    applyAndRecord(() -> parent.setUnreadEventPolicy("follow-up", "unread-1"));
    applyAndRecord(parent::complete);
    applyAndRecord(partition::runBackgroundWork);
  }

  private void applyAndRecord(Runnable action) {
    partition.now += 1_000;
    action.run();
    partition.writeCheckpoint();
    partition.store.dumpContents().forEach(row -> checksum.update(row.getBytes(UTF_8)));
  }
}
