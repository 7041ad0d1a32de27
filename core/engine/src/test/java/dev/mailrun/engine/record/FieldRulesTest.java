package dev.mailrun.engine.record;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_QUEUED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestPartition;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.archive.ArchivedRun;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.EraseRun;
import dev.mailrun.protocol.PurgeRun;
import dev.mailrun.protocol.ResetRun;
import dev.mailrun.protocol.ResultCode;
import java.io.IOException;
import java.io.InputStream;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Checks that field-rules.txt declares, for every field of a record, what each operation does to
 * it. It executes the operation on each {@link RecordSample}, after it has set the field if that
 * was absent.
 */
class FieldRulesTest {
  private enum Operation {
    RESET,
    ERASURE,
    REWIND,
    ARCHIVING,
    RESTORE
  }

  private enum Effect {
    KEEP,
    CLEAR,
    CHANGE,
    REFUSE
  }

  @Test
  void everyFieldHasTheDeclaredEffects() throws IOException {
    List<String> declared;
    try (InputStream input = FieldRulesTest.class.getResourceAsStream("field-rules.txt")) {
      declared =
          new String(input.readAllBytes(), UTF_8)
              .lines()
              .map(line -> line.replaceAll("#.*", "").strip().replaceAll(" +", " "))
              .filter(line -> !line.isEmpty())
              .toList();
    }
    List<String> observed =
        FieldPath.listAll().parallelStream().map(FieldRulesTest::describeField).toList();

    assertThat(observed.stream().filter(line -> !declared.contains(line)))
        .as(
            "Effects of reset, erasure, rewind, archiving and restore that field-rules.txt does not declare. Decide whether each is right before you add it")
        .isEmpty();
    assertThat(declared).containsExactlyInAnyOrderElementsOf(observed);
  }

  private static String describeField(FieldPath field) {
    return Stream.of(Operation.values())
        .map(operation -> describeEffect(field, operation))
        .collect(Collectors.joining(" ", field.getName() + " ", ""));
  }

  private static String describeEffect(FieldPath field, Operation operation) {
    Set<Effect> effects = EnumSet.noneOf(Effect.class);
    for (RecordSample sample : RecordSample.values()) {
      boolean needsFailure = operation != Operation.REWIND && operation != Operation.RESTORE;
      if (field.isOfKey() == (sample == RecordSample.KEY)
          && !(needsFailure && sample == RecordSample.OPEN)) {
        Effect effect = observeEffect(field, operation, sample);
        if (effect != null) {
          effects.add(effect);
        }
      }
    }
    if (effects.size() > 1) {
      effects.remove(Effect.REFUSE);
    }
    return effects.isEmpty()
        ? "-"
        : (effects.size() > 1 ? Effect.CHANGE : effects.iterator().next())
            .name()
            .toLowerCase(Locale.ROOT);
  }

  /** Returns null if the sample cannot have the field. */
  private static @Nullable Effect observeEffect(
      FieldPath field, Operation operation, RecordSample sample) {
    TestRun run = sample.createRecord();
    if (field.findValue(readRecord(run)) != null) {
      return executeOperation(field, operation, run);
    }
    try {
      run.partition()
          .callPinned(
              run.runId(),
              handle -> {
                field.setValue(
                    handle.getRun().record, field.isTime() ? run.partition().now - 1 : 1);
                handle.update(handle.getRun());
                return null;
              });
      return executeOperation(field, operation, run);
    } catch (RuntimeException inconsistentRecord) {
      // The value refers to an item that the sample lacks.
      return null;
    }
  }

  private static Effect executeOperation(FieldPath field, Operation operation, TestRun run) {
    Object before = field.findValue(readRecord(run));
    TestRun result =
        switch (operation) {
          case RESET ->
              applyIfAccepted(
                  run,
                  Command.newBuilder()
                      .setReset(
                          ResetRun.newBuilder()
                              .setPosition(RecordSample.RESET_POSITION)
                              .setForce(true)
                              .setRequestToken(7)));
          case ERASURE ->
              applyIfAccepted(run, Command.newBuilder().setErase(EraseRun.getDefaultInstance()));
          case REWIND -> rewindTime(run);
          case ARCHIVING -> archiveRun(run);
          case RESTORE -> restoreRun(run);
        };
    if (result == null) {
      return Effect.REFUSE;
    }
    Object after = field.findValue(readRecord(result));
    if (after == null) {
      return Effect.CLEAR;
    }
    return after.equals(before) ? Effect.KEEP : Effect.CHANGE;
  }

  private static @Nullable TestRun applyIfAccepted(TestRun run, Command.Builder command) {
    run.partition().now += 2_000;
    ResultCode code = run.apply(command).getCode();
    return code == RESULT_CODE_OK || code == RESULT_CODE_QUEUED ? run : null;
  }

  private static TestRun rewindTime(TestRun run) {
    run.partition().correctTime(-5_000);
    run.apply(Command.newBuilder().setPurge(PurgeRun.newBuilder().setConvertsOnly(true)));
    return run;
  }

  private static @Nullable TestRun archiveRun(TestRun run) {
    TestPartition partition = run.partition();
    for (int count = 0; count < 20; count++) {
      run.purge();
      if (partition.callPinned(run.runId(), RunHandle::isArchived)) {
        return run;
      }
    }
    return null;
  }

  private static TestRun restoreRun(TestRun run) {
    TestPartition source = run.partition();
    var target = new TestPartition(source.callPinned(run.runId(), RunHandle::getInlineLimits));
    target.now = source.now + 1_000;
    target.restoreRows(source.exportRows(), PartitionEngine.STATE_MACHINE_VERSION);
    return target.getRun(run.runId());
  }

  /** Reads an archived record as commands and queries see it. */
  private static RunRecord readRecord(TestRun run) {
    return run.partition()
        .callPinned(
            run.runId(),
            handle -> {
              Run opened =
                  handle.isArchived()
                      ? ArchivedRun.open(handle.getRun(), run.partition().engine.getContext()).run
                      : handle.getRun();
              return opened.record.build();
            });
  }
}
