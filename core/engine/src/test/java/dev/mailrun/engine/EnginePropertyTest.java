package dev.mailrun.engine;

import static dev.mailrun.engine.Commands.createCommit;
import static dev.mailrun.engine.Commands.createPayload;
import static dev.mailrun.engine.Commands.createSend;
import static dev.mailrun.engine.Commands.createStart;
import static dev.mailrun.engine.Commands.createStep;
import static dev.mailrun.engine.Commands.createWait;
import static dev.mailrun.protocol.EventState.EVENT_STATE_DEAD_LETTER;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_TASK_LOST;
import static dev.mailrun.protocol.WaitResolution.WAIT_RESOLUTION_OPEN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.PartitionPolicy;
import dev.mailrun.protocol.ResendDeadLetter;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.WaitEntry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class EnginePropertyTest {
  private static final List<String> NAMES = List.of("a", "b", "c", "d");
  private static final List<String> RUN_IDS = List.of("r", "r1", "r2", "r3");

  @Property(tries = 400, shrinking = ShrinkingMode.OFF)
  void engineAgreesWithTheModel(@ForAll long seed, @ForAll boolean spilled) {
    var random = new Random(seed);
    var partition = new TestPartition(spilled ? TestPartition.TINY_LIMITS : InlineLimits.DEFAULT);
    TestRun run = partition.startRun("run");
    var model = new RunModel();

    for (int step = 0; step < 150; step++) {
      disturbStorage(partition, random);
      partition.now += random.nextInt(4);
      model.expire(partition.now);
      applyToBoth(run, model, random);

      assertThat(run.describe().getStatus()).isEqualTo(model.getVisibleStatus());
      assertThat(run.buildTask(0, 0) != null).isEqualTo(model.isRunnable());
      assertThat(run.getEventStates()).isEqualTo(model.states);
      assertThat(readOutcomes(run, model)).isEqualTo(model.outcomes);
    }
    assertThat(partition.listDeadLetters(3))
        .hasSize(Collections.frequency(model.states, EVENT_STATE_DEAD_LETTER));
  }

  /** Covers what the model lacks: outboxes, parking, policies, retention and reuse of run IDs. */
  @Property(tries = 200, shrinking = ShrinkingMode.OFF)
  void replicasAgreeWhateverTheirCheckpointsAndPurgeEveryKey(
      @ForAll long seed, @ForAll boolean spilled) {
    InlineLimits limits = spilled ? TestPartition.TINY_LIMITS : InlineLimits.DEFAULT;
    var undisturbed = new TestPartition(limits);
    var disturbed = new TestPartition(limits);
    var random = new Random(seed);
    PartitionPolicy.Builder policy =
        PartitionEngine.DEFAULT_POLICY.toBuilder()
            .setHistoryRetentionMs(5)
            .setRunRetentionMs(20)
            .setRunQuotaBytes(6000);
    undisturbed.setPolicy(policy);
    disturbed.setPolicy(policy);

    for (int step = 0; step < 400; step++) {
      disturbStorage(disturbed, random);
      long stepSeed = random.nextLong();
      assertThat(applyAnyCommand(disturbed, new Random(stepSeed)))
          .isEqualTo(applyAnyCommand(undisturbed, new Random(stepSeed)));
    }
    assertThat(disturbed.notifications).isEqualTo(undisturbed.notifications);
    undisturbed.writeCheckpoint();
    disturbed.writeCheckpoint();
    assertThat(disturbed.store.dumpContents()).isEqualTo(undisturbed.store.dumpContents());
    assertThat(disturbed.listDeadLetters(5)).hasSize((int) disturbed.deadLetterCount);
    assertThat(disturbed.countIndexedDeadLetters()).isEqualTo(disturbed.deadLetterCount);

    closeAndExpireAll(disturbed);
    assertThat(disturbed.store.dumpContents()).isEmpty();
  }

  private static void disturbStorage(TestPartition partition, Random random) {
    switch (random.nextInt(12)) {
      case 0 -> partition.beginCheckpoint();
      case 1 -> partition.finishCheckpoint();
      case 2 -> partition.restart(SlotRange.ALL);
      case 3 -> partition.engine.setCacheBytes(random.nextInt(2) * 100_000L);
      default -> {}
    }
  }

  private static void applyToBoth(TestRun run, RunModel model, Random random) {
    int choice = random.nextInt(300);
    if (choice < 140) {
      SendEvent.Builder send = generateSend(random);
      assertThat(run.send(send).toBuilder().clearMessage().clearRunStatus().build())
          .isEqualTo(model.send(send.build()).build());
    } else if (choice == 140) {
      run.cancel();
      model.cancel();
    } else if (choice == 141) {
      run.terminate();
      model.terminate();
    } else if (!model.isRunnable()) {
      assertThat(run.complete().getCode()).isEqualTo(RESULT_CODE_TASK_LOST);
    } else if (choice == 142) {
      run.complete();
      model.complete();
    } else if (choice < 148) {
      run.continueAsNew();
      run.purge();
      model.continueAsNew();
    } else {
      WaitEntry.Builder wait = generateWait(random, run.partition().now);
      run.openWait(wait);
      model.openWait(wait.build(), run.partition().now);
    }
  }

  /** Also checks the payload of each event in the history. */
  private static List<RunModel.Outcome> readOutcomes(TestRun run, RunModel model) {
    List<RunModel.Outcome> outcomes = new ArrayList<>();
    for (HistoryEntry entry : run.readHistory()) {
      WaitEntry wait = entry.getWait();
      for (MailboxEvent event : wait.getEventsList()) {
        assertThat(event.getPayload())
            .isEqualTo(model.events.get((int) event.getSequence() - 1).getPayload());
      }
      if (wait.getResolution() != WAIT_RESOLUTION_OPEN) {
        outcomes.add(
            new RunModel.Outcome(
                wait.getResolution(),
                wait.getEventsList().stream().map(MailboxEvent::getSequence).toList()));
      }
    }
    return outcomes;
  }

  /** Returns everything that a client can observe of the run afterwards. */
  private static List<Object> applyAnyCommand(TestPartition partition, Random random) {
    partition.now += random.nextInt(3);
    TestRun run = partition.getRun(chooseElement(RUN_IDS, random));
    String otherId = chooseElement(RUN_IDS, random);
    int choice = random.nextInt(53);
    CommandResult result =
        switch (choice) {
          case 0 -> random.nextBoolean() ? run.cancel() : run.terminate();
          case 1 -> random.nextBoolean() ? run.complete() : run.closeMailbox();
          case 2 -> run.continueAsNew();
          case 3, 4 -> run.startChild(otherId);
          case 5 -> run.sendToRun(otherId, chooseElement(NAMES, random));
          case 6 -> run.failTask(random.nextBoolean());
          case 7 -> run.resume();
          case 8, 9 -> run.setUnreadEventPolicy(random.nextBoolean() ? "refund" : "", "a", "b");
          case 10 ->
              run.commit(
                  createCommit(createStep("s", "x".repeat(random.nextInt(700))))
                      .setStatusValue(createPayload("a status value")));
          case 11 -> run.openWait(createWait(Limits.CHILD_EVENT_PREFIX + otherId).setTimeoutMs(20));
          case 12, 13, 14, 15 -> run.purge();
          case 16, 17, 18, 19 -> deliverIfPending(run);
          case 20, 21 -> run.acknowledge(random.nextInt(5));
          case 22 ->
              run.send(generateSend(random).setStart(createStart(chooseElement(NAMES, random))));
          case 23 -> random.nextInt(3) == 0 ? run.fail() : run.continueAsNew();
          case 24, 25 -> run.commit(createCommit(Commands.createDecodeFailure(random.nextInt(5))));
          case 26, 27 ->
              run.resend(
                  ResendDeadLetter.newBuilder()
                      .setSequence(random.nextInt(5))
                      .setTargetRunId(otherId)
                      .setRequestToken(random.nextInt(1, 4))
                      .setStartWorkflow(random.nextBoolean() ? "refund" : "")
                      .setForce(random.nextBoolean()));
          default ->
              choice < 37
                  ? run.openWait(generateWait(random, partition.now))
                  : run.send(generateSend(random));
        };
    return List.of(result, run.describe(), run.listEvents(), run.readHistory());
  }

  private static CommandResult deliverIfPending(TestRun run) {
    run.deliverNextIfPending();
    return run.expire();
  }

  private static void closeAndExpireAll(TestPartition partition) {
    // Closing a run can start a child or a follow-up run, which the next round closes.
    for (int round = 0; round < 5; round++) {
      partition
          .listRunIds(ListRuns.newBuilder())
          .forEach(runId -> partition.getRun(runId).terminate());
      partition.runBackgroundWork();
      partition
          .listDeadLetters(5)
          .forEach(
              letter ->
                  partition.getRun(letter.getRunId()).acknowledge(letter.getEvent().getSequence()));
      partition.now += 20;
      partition.runBackgroundWork();
    }
  }

  private static SendEvent.Builder generateSend(Random random) {
    return createSend(chooseElement(NAMES, random), "r" + random.nextInt(120))
        .setPayload(createPayload("x".repeat(chooseElement(List.of(0, 200, 600), random))));
  }

  private static WaitEntry.Builder generateWait(Random random, long now) {
    WaitEntry.Builder wait =
        createWait().setMaxEvents(random.nextInt(4)).setCloseOnTimeout(random.nextInt(12) == 0);
    for (int count = random.nextInt(3); count > 0; count--) {
      wait.addNames(chooseElement(NAMES, random));
    }
    return wait.getNamesCount() > 0 && random.nextInt(4) == 0
        ? wait
        : wait.setDeadline(now + random.nextInt(-2, 12));
  }

  private static <T> T chooseElement(List<T> elements, Random random) {
    return elements.get(random.nextInt(elements.size()));
  }
}
