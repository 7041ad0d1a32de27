package dev.mailrun.engine.label;

import static dev.mailrun.engine.Commands.createCommit;
import static dev.mailrun.engine.Commands.createEntry;
import static dev.mailrun.engine.Commands.createSend;
import static dev.mailrun.engine.Commands.createStart;
import static dev.mailrun.engine.Commands.createStep;
import static dev.mailrun.engine.Commands.createWait;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_INVALID_ARGUMENT;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_COMPLETED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_PARKED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.CommandHandlers;
import dev.mailrun.engine.EngineTestBase;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.LabelChanges;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.StartChildEntry;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LabelsTest extends EngineTestBase {
  private static LabelChanges.Builder createChanges(String... labels) {
    return LabelChanges.newBuilder().addAllLabels(List.of(labels));
  }

  private static List<String> createLabels(int count) {
    return IntStream.range(0, count).mapToObj(index -> "n" + index + ":v").toList();
  }

  private List<String> findRunIds(String label) {
    return partition.listRunIds(ListRuns.newBuilder().addLabels(label));
  }

  @Test
  void commitSetsReplacesAndRemovesLabels() {
    run.commit(createCommit().setLabelChanges(createChanges("b:1", "a:1", "c:x:y")));
    assertThat(findRunIds("a:1")).containsExactly(run.describe().getRunId());

    run.commit(createCommit().setLabelChanges(createChanges("a:2", "d:").addRemovedNames("b")));

    assertThat(run.describe().getLabelsList()).containsExactly("a:2", "c:x:y", "d:");
    assertThat(findRunIds("a:1")).isEmpty();
    assertThat(findRunIds("b:1")).isEmpty();
    assertThat(findRunIds("c:x")).isEmpty();
    assertThat(findRunIds("a:2")).hasSize(1);
    assertThat(findRunIds("d:")).hasSize(1);
  }

  @Test
  void everyKindOfStartSetsLabelsAndARepetitionDoesNot() {
    partition.getRun("started").start(createStart("w").addLabels("a:1"));
    CommandResult repeated = partition.getRun("started").start(createStart("w").addLabels("a:2"));
    partition.getRun("sent").send(createSend("e", "r").setStart(createStart("w").addLabels("a:1")));
    var child = StartChildEntry.newBuilder().setRunId("child").setWorkflow("w").addLabels("a:1");
    run.commit(createCommit(HistoryEntry.newBuilder().setStartChild(child).build()));
    run.deliverNext();

    assertThat(findRunIds("a:1")).containsExactlyInAnyOrder("started", "sent", "child");
    assertThat(repeated.getConflict()).isFalse();
  }

  @Test
  void labelsOutliveGenerationsAndHistoryButNotTheRun() {
    run.commit(createCommit().setLabelChanges(createChanges("a:1")));
    run.continueAsNew();
    run.complete();
    partition.now += PartitionEngine.DEFAULT_POLICY.getHistoryRetentionMs();
    partition.runBackgroundWork();
    assertThat(run.describe().getHistoryPurged()).isTrue();
    assertThat(findRunIds("a:1")).hasSize(1);

    partition.now += PartitionEngine.DEFAULT_POLICY.getRunRetentionMs();
    partition.runBackgroundWork();

    assertThat(findRunIds("a:1")).isEmpty();
    assertThat(partition.store.getKeyCount(Table.LABELS)).isZero();
  }

  @Test
  void restoreDerivesTheIndex() {
    run.commit(createCommit().setLabelChanges(createChanges("a:1")));
    var restored = new TestPartition(InlineLimits.DEFAULT);

    restored.restoreRows(partition.exportRows(), PartitionEngine.STATE_MACHINE_VERSION);

    assertThat(restored.listRunIds(ListRuns.newBuilder().addLabels("a:1"))).hasSize(1);
  }

  @Test
  void excessLabelParksTheRunAndKeepsOnlyTheEntriesBeforeIt() {
    TestRun full = partition.getRun("full");
    full.start(createStart("w").addAllLabels(createLabels(16)));

    CommandResult result =
        full.commit(
            createCommit(createStep("s", "1"), createEntry(createWait("e")))
                .setLabelChanges(createChanges("n0:changed", "extra:v").setEntryIndex(1)));

    assertThat(result.getTaskContinues()).isFalse();
    assertThat(full.describe().getStatus()).isEqualTo(RUN_STATUS_PARKED);
    assertThat(full.describe().getFailure().getMessage()).contains("17 labels", "extra");
    assertThat(full.describe().getLabelsList()).hasSameElementsAs(createLabels(16));
    assertThat(full.readHistory()).singleElement().matches(HistoryEntry::hasStep);

    var completion = createCommit().setComplete(Payload.getDefaultInstance());
    full.commit(completion.setLabelChanges(createChanges("extra:v")));
    assertThat(full.describe().getStatus()).isEqualTo(RUN_STATUS_PARKED);
    full.commit(completion.setLabelChanges(createChanges("extra:v").addRemovedNames("n0")));
    assertThat(full.describe().getStatus()).isEqualTo(RUN_STATUS_COMPLETED);
    assertThat(findRunIds("extra:v")).containsExactly("full");
  }

  @Test
  void invalidLabelsAreRefused() {
    for (List<String> labels :
        List.of(
            List.of("a"),
            List.of(":v"),
            List.of("a:1", "a:2"),
            List.of("a".repeat(513) + ":v"),
            List.of("a:" + "v".repeat(513)),
            createLabels(129))) {
      requireInvalid(Command.newBuilder().setStart(createStart("w").addAllLabels(labels)));
      requireInvalid(
          Command.newBuilder()
              .setCommit(createCommit().setLabelChanges(createChanges().addAllLabels(labels))));
    }
    requireInvalid(Command.newBuilder().setStart(createStart("w").addAllLabels(createLabels(17))));
    for (int entryIndex : new int[] {-1, 1, 2}) {
      requireInvalid(
          Command.newBuilder()
              .setCommit(
                  createCommit(createEntry(createWait("e")))
                      .setLabelChanges(createChanges("a:1").setEntryIndex(entryIndex))));
    }
  }

  private static void requireInvalid(Command.Builder command) {
    assertThat(CommandHandlers.validateCommand(command.setRunId("r").build()))
        .extracting(CommandResult::getCode)
        .isEqualTo(RESULT_CODE_INVALID_ARGUMENT);
  }
}
