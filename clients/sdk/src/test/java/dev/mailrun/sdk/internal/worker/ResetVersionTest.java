package dev.mailrun.sdk.internal.worker;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.DeclaredChanges;
import dev.mailrun.protocol.NamedNumber;
import dev.mailrun.protocol.ResetRun;
import dev.mailrun.protocol.ResumeRun;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.UnrepeatedEntries;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.workflow.Loop;
import dev.mailrun.sdk.workflow.Received;
import dev.mailrun.sdk.workflow.RunCancelledException;
import dev.mailrun.sdk.workflow.Step;
import dev.mailrun.sdk.workflow.StepFailedException;
import dev.mailrun.sdk.workflow.TerminalException;
import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.testing.ExpectedToFail;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reset or resume keeps a run on the branch that it has begun, unless another is chosen. */
@ParameterizedClass(name = "threaded = {0}")
@ValueSource(booleans = {false, true})
final class ResetVersionTest {
  private static final EventKey<String> PAYMENT = EventKey.of("payment", String.class);

  private final WorkerHarness harness;
  private final List<String> attempts = new CopyOnWriteArrayList<>();
  private volatile boolean isOutage = true;

  ResetVersionTest(boolean threaded) {
    harness = new WorkerHarness(threaded);
  }

  @AfterEach
  void closeHarness() {
    harness.close();
  }

  @Test
  void resetRepeatsTheOldBranchAndTakesALaterChange() {
    failRunAndDeploy(0, 1);

    harness.reset(ResetRun.newBuilder());

    assertThat(attempts).containsExactly("charge-0", "charge-0");
    assertThat(harness.getResultJson()).isEqualTo("1");
  }

  @Test
  void resetToAnEarlierPositionRepeatsTheOldBranch() {
    failRunAndDeploy(0, 1);

    harness.reset(ResetRun.newBuilder().setPosition(0).setForce(true));

    assertThat(attempts).containsExactly("charge-0", "charge-0");
    assertThat(harness.getResultJson()).isEqualTo("1");
  }

  @Test
  void callBeforeADiscardedWaitIsReplayedAsVersion0() {
    harness.run(createHandler(0));
    harness.send(PAYMENT, "paid");
    isOutage = false;
    harness.deploy(
        (context, unused) -> {
          int version = context.getVersion("api", 1);
          context.waitFor(PAYMENT);
          context.step("pack", step -> {});
          return context.step("charge-" + version, String.class, step -> charge(version));
        });

    harness.reset(ResetRun.newBuilder().setPosition(0).setForce(true));

    assertThat(attempts).containsExactly("charge-0", "charge-0");
  }

  @Test
  void callAfterAnotherResultIsNotReplayed() {
    harness.run(
        (context, unused) -> {
          boolean isRisky = context.step("assess", Boolean.class, step -> !isOutage);
          if (isRisky && context.getVersion("api", 1) == 1) {
            context.step("screen", step -> attempts.add("screen"));
          }
          return context.step("charge", String.class, step -> charge(0));
        });
    isOutage = false;

    harness.reset(ResetRun.newBuilder().setPosition(0).setForce(true));
    resumeUnknownVersion("api", 1);

    assertThat(attempts).containsExactly("charge-0", "screen", "charge-0");
  }

  @Test
  void callAfterAnotherOutcomeOfAWaitIsNotReplayed() {
    harness.run(
        (context, unused) -> {
          boolean isPaid =
              context.waitFor(PAYMENT, WaitOptions.timeout(Duration.ofHours(1)))
                  instanceof Received;
          if (isPaid && context.getVersion("api", 1) == 1) {
            context.step("screen", step -> attempts.add("screen"));
          }
          return context.step("charge", String.class, step -> charge(0));
        });
    harness.advanceTime(Duration.ofHours(2));
    isOutage = false;

    harness.reset(ResetRun.newBuilder().setPosition(0).setForce(true));
    harness.send(PAYMENT, "paid");
    resumeUnknownVersion("api", 1);

    assertThat(attempts).containsExactly("charge-0", "screen", "charge-0");
  }

  @Test
  void failedReplayOfACallKeepsOnlyThePrecedingStep() {
    failRunAndDeploy(0, 1);
    harness.deploy(
        (context, unused) -> {
          context.waitFor(PAYMENT);
          context.step("pack", step -> attempts.add("pack"));
          int version = context.getVersion("api", 1);
          if (version == 0) {
            context.setStatusValue("old");
            context.closeEventAt(PAYMENT, Instant.EPOCH);
          }
          context.step("ship-" + version, step -> attempts.add("ship-" + version));
          return version;
        });

    harness.reset(ResetRun.newBuilder().setPosition(0).setForce(true));
    assertThat(harness.describe().hasCustomStatus()).isFalse();
    resumeUnknownVersion("api", 1);

    assertThat(attempts).containsExactly("charge-0", "pack", "ship-1");
  }

  @Test
  void earlierCallDoesNotReplaceADiscardedMarker() {
    failRunAndDeploy(1, 1);
    harness.deploy(
        (context, unused) -> {
          int version = context.getVersion("api", 1);
          context.waitFor(PAYMENT);
          context.step("pack", step -> {});
          return context.step("charge-" + version, String.class, step -> charge(version));
        });

    harness.reset(ResetRun.newBuilder().setPosition(2).setForce(true));
    assertThat(attempts).containsExactly("charge-1");
    resumeUnknownVersion("api", 0);

    assertThat(attempts).containsExactly("charge-1", "charge-0");
  }

  @Test
  void startOfEachStepIsRecordedUntilTheRunHasAVersionOfEachDeclaredChange() {
    List<Boolean> startRecords = new CopyOnWriteArrayList<>();
    var engineNode = new AtomicReference<EngineNode>();
    harness.update(
        node -> {
          node.declaredChanges = DeclaredChanges.newBuilder().addChangeIds("api").build();
          engineNode.set(node);
        });
    harness.run(
        (context, unused) -> {
          for (int index = 0; index < 4; index++) {
            context.waitFor(PAYMENT);
            if (index == 2) {
              var unusedVersion = context.getVersion("api", 1);
            }
            context.step("ship", step -> startRecords.add(engineNode.get().lastCommitStartsStep));
          }
          return 0;
        });

    for (int index = 0; index < 4; index++) {
      harness.send(PAYMENT, "paid");
    }

    assertThat(startRecords).containsExactly(true, true, false, false);
  }

  @Test
  void discardedMarkerNeedsForceAndKeepsItsVersion() {
    failRunAndDeploy(1, 2);

    assertThat(harness.reset(ResetRun.newBuilder().setPosition(2)).getMessage())
        .contains("the version of change \"api\"");
    harness.reset(ResetRun.newBuilder().setPosition(2).setForce(true));

    assertThat(attempts).containsExactly("charge-1", "charge-1");
  }

  @Test
  void chosenVersionReplacesTheMarkerAfterARollback() {
    failRunAndDeploy(1, 2);

    assertThat(harness.reset(chooseVersion(2)).getResetPosition()).isEqualTo(2);

    assertThat(attempts).containsExactly("charge-1", "charge-2");
  }

  @Test
  void runThatHasParkedOnThePreviousBuildIsResetWithAChosenVersion() {
    failRunAndDeploy(1, 0);
    harness.reset(ResetRun.newBuilder());
    assertThat(harness.describe().getFailure().getMessage())
        .endsWith("'mailrun reset --choose-version api:0'");

    assertThat(harness.reset(chooseVersion(0).setDryRun(true)).getCode()).isEqualTo(RESULT_CODE_OK);
    assertThat(harness.describe().getStatus()).isEqualTo(RunStatus.RUN_STATUS_PARKED);
    harness.reset(chooseVersion(0));

    assertThat(attempts).containsExactly("charge-1", "charge-0");
    assertThat(harness.getResultJson()).isEqualTo("0");
  }

  @Test
  void runThatHasParkedOnAnEarlierVersionNamesThatVersion() {
    failRunAndDeploy(2, 1);
    harness.reset(ResetRun.newBuilder());
    assertThat(harness.describe().getFailure().getMessage())
        .endsWith("'mailrun reset --choose-version api:1'");

    harness.reset(chooseVersion(1));

    assertThat(attempts).containsExactly("charge-2", "charge-1");
  }

  @Test
  void resumeOfARunThatParksOnFailureRepeatsTheOldBranch() {
    harness.deployAll(defineParkingWorkflow(0));
    harness.submitStart(WorkerHarness.RUN_ID, null);
    harness.send(PAYMENT, "paid");
    isOutage = false;
    harness.deployAll(defineParkingWorkflow(1));

    harness.resume();

    assertThat(attempts).containsExactly("charge-0", "charge-0");
    assertThat(harness.getResultJson()).isEqualTo("1");
  }

  @Test
  void changeAfterPartlyCompletedParallelStepsHasItsLatestVersion() {
    harness.run(
        (context, unused) -> {
          context.parallel(
              List.of(
                  Step.of("pack", String.class, step -> "packed"),
                  Step.of("charge", String.class, step -> charge(0))));
          return context.getVersion("later", 1);
        });
    isOutage = false;

    harness.reset(ResetRun.newBuilder());

    assertThat(harness.getResultJson()).isEqualTo("1");
  }

  @Test
  void historyThatNoCodeMatchesIsDiscardedOnlyWithForce() {
    harness.run(
        (context, unused) -> {
          context.step("book", step -> attempts.add("book"));
          return context.waitFor(PAYMENT).payload();
        });
    harness.deploy(
        (context, unused) -> {
          var unusedId = context.randomUuid();
          context.step("book", step -> attempts.add("book"));
          return context.waitFor(PAYMENT).payload();
        });
    harness.send(PAYMENT, "paid");

    assertThat(harness.reset(ResetRun.newBuilder().setPosition(0)).getMessage())
        .contains("the completed step \"book\"");
    harness.reset(ResetRun.newBuilder().setPosition(0).setForce(true));

    assertThat(attempts).containsExactly("book", "book");
    assertThat(harness.getResultJson()).isEqualTo("\"paid\"");
  }

  @Test
  void eachChangeBeforeAnUnrepeatedStepNeedsAChosenVersion() {
    harness.run(
        (context, unused) -> {
          try {
            context.step("charge", String.class, step -> charge(0));
          } catch (StepFailedException e) {
            context.step("notify", step -> {});
            throw e;
          }
          int versionSum = context.getVersion("first", 1) + context.getVersion("second", 1);
          context.step("ship-" + versionSum, step -> attempts.add("ship-" + versionSum));
          return versionSum;
        });
    isOutage = false;

    harness.reset(ResetRun.newBuilder().setForce(true));
    resumeUnknownVersion("first", 1);
    resumeUnknownVersion("second", 1);

    assertThat(attempts).containsExactly("charge-0", "charge-0", "ship-2");
  }

  @Test
  void changeBeforeAStepOfTheFailurePathNeedsAChosenVersion() {
    harness.run(
        (context, unused) -> {
          try {
            context.step("charge", String.class, step -> charge(0));
            return context.getVersion("later", 1);
          } finally {
            context.step("release", step -> {});
          }
        });
    isOutage = false;

    harness.reset(ResetRun.newBuilder().setForce(true));
    resumeUnknownVersion("later", 1);

    assertThat(harness.getResultJson()).as("the version of the unreached change").isEqualTo("1");
  }

  @Test
  void stepOfAnotherChangeKeepsTheRunOnTheOldBranch() {
    harness.run((context, unused) -> context.step("charge-0", String.class, step -> charge(0)));
    isOutage = false;
    harness.deploy(
        (context, unused) -> {
          int version = context.getVersion("charge", 1);
          if (context.getVersion("api", 1) == 1) {
            context.step("screen", step -> {});
          }
          return context.step("charge-" + version, String.class, step -> charge(version));
        });

    assertThat(harness.reset(chooseVersion(1)).getCode()).isEqualTo(RESULT_CODE_OK);

    assertThat(attempts).containsExactly("charge-0");
    resumeUnknownVersion("charge", 0);
    assertThat(attempts).containsExactly("charge-0", "charge-0");
  }

  @Test
  void newStepBeforeTheCallDoesNotEndTheOldBranch() {
    harness.run((context, unused) -> context.step("charge-0", String.class, step -> charge(0)));
    isOutage = false;
    harness.deploy(
        (context, unused) -> {
          context.step("remind", step -> attempts.add("remind"));
          int version = context.getVersion("api", 1);
          return context.step("charge-" + version, String.class, step -> charge(version));
        });

    harness.reset(ResetRun.newBuilder());
    resumeUnknownVersion("api", 0);

    assertThat(attempts).containsExactly("charge-0", "remind", "charge-0");
  }

  @Test
  void unknownVersionLeavesNothingOfVersion0() {
    harness.run((context, unused) -> context.step("validate", String.class, step -> charge(0)));
    harness.deploy(
        (context, unused) -> {
          context.setStatusValue("screening");
          int version = context.getVersion("api", 1);
          context.setLabel("version-" + version, "taken");
          context.step("ship-" + version, step -> attempts.add("ship-" + version));
          return version;
        });

    harness.reset(ResetRun.newBuilder());
    resumeUnknownVersion("api", 1);

    assertThat(attempts).containsExactly("charge-0", "ship-1");
    assertThat(harness.describe().getLabelsList()).containsExactly("version-1:taken");
    assertThat(harness.describe().getCustomStatus().getData().toStringUtf8())
        .isEqualTo("\"screening\"");
  }

  @Test
  void resumeOfARunThatParksOnFailureTakesItsChosenVersion() {
    harness.deployAll(defineParkingWorkflow(0));
    harness.submitStart(WorkerHarness.RUN_ID, null);
    harness.send(PAYMENT, "paid");
    isOutage = false;
    harness.deployAll(defineParkingWorkflow(1));

    harness.resume(ResumeRun.newBuilder().setChosenVersion(chooseVersion(1).getChosenVersion()));

    assertThat(attempts).containsExactly("charge-0", "charge-1");
  }

  @Test
  void changeBeforeAnotherSendNeedsAChosenVersion() {
    Workflow<Integer, Integer> sender =
        (context, unused) -> {
          try {
            context.step("charge", String.class, step -> charge(0));
          } catch (StepFailedException e) {
            context.send("operators", EventKey.of("alert", String.class), "failed");
            throw e;
          }
          int version = context.getVersion("later", 1);
          context.send("warehouse", PAYMENT, "paid");
          return version;
        };
    harness.deployAll(
        WorkflowDefinition.of(WorkerHarness.WORKFLOW, Integer.class, sender),
        WorkflowDefinition.of(
            "receiver", Integer.class, (context, unused) -> context.waitFor(PAYMENT).payload()));
    harness.submitStart("receiver", "operators", null);
    harness.submitStart("receiver", "warehouse", null);
    harness.submitStart(WorkerHarness.RUN_ID, null);
    harness.waitUntilIdle();
    isOutage = false;

    harness.reset(ResetRun.newBuilder().setForce(true));
    resumeUnknownVersion("later", 1);

    assertThat(harness.getResultJson()).as("the version of the unreached change").isEqualTo("1");
  }

  @Test
  void unreachedChangeLeavesNoLabelOfVersion0AndKeepsTheStatusValue() {
    harness.run(
        (context, unused) -> {
          try {
            context.step("charge", String.class, step -> charge(0));
          } catch (StepFailedException e) {
            context.step("notify", step -> {});
            throw e;
          }
          context.setStatusValue("charged");
          context.setLabel("stage", "charged");
          var unusedTime = context.currentTime();
          int version = context.getVersion("later", 1);
          if (version == 0) {
            context.setLabel("screening", "skipped");
          }
          context.step("ship", step -> {});
          return version;
        });
    isOutage = false;

    harness.reset(ResetRun.newBuilder().setForce(true));
    resumeUnknownVersion("later", 1);

    assertThat(harness.getResultJson()).isEqualTo("1");
    RunDescription run = harness.describe();
    assertThat(
            tuple(List.copyOf(run.getLabelsList()), run.getCustomStatus().getData().toStringUtf8()))
        .as("the labels and the status value")
        .isEqualTo(tuple(List.of("stage:charged"), "\"charged\""));
  }

  @Test
  void changeAfterARemovedStepNeedsAChosenVersion() {
    harness.run((context, unused) -> context.step("validate", String.class, step -> charge(0)));
    harness.deploy((context, unused) -> context.getVersion("later", 1));

    harness.reset(ResetRun.newBuilder());
    resumeUnknownVersion("later", 1);

    assertThat(harness.getResultJson()).isEqualTo("1");
  }

  @Test
  void chosenVersionOfAParkedRunKeepsAHandledFailure() {
    harness.run(createFallbackHandler(1));
    isOutage = false;
    harness.deploy(createFallbackHandler(0));
    harness.send(PAYMENT, "paid");
    var otherChange = NamedNumber.newBuilder().setName("other");

    assertThat(harness.reset(ResetRun.newBuilder().setChosenVersion(otherChange)).getMessage())
        .contains("no marker of change \"other\"");
    assertThat(harness.reset(chooseVersion(0)).getResetPosition()).isOne();
    assertThat(attempts).containsExactly("charge-0");
  }

  @Test
  void lastMarkerOfAParkedRunIsNotDiscardedWithoutAChoice() {
    harness.run(createFallbackHandler(1));
    harness.deploy(createFallbackHandler(0));
    harness.send(PAYMENT, "paid");

    assertThat(harness.reset(ResetRun.newBuilder().setPosition(1)).getMessage())
        .contains("the version of change \"api\"", "--choose-version api:0");
  }

  @Test
  void choiceEndsWhenCodeWithoutTheCallHasFailedAgain() {
    harness.run(createHandler(0));
    harness.send(PAYMENT, "paid");
    harness.reset(chooseVersion(1));
    isOutage = false;
    harness.deploy(createHandler(1));

    harness.reset(ResetRun.newBuilder());

    assertThat(attempts).containsExactly("charge-0", "charge-0", "charge-0");
  }

  @Test
  void callThatASettingEnablesInTheSameBuildKeepsTheOldBranch() {
    harness.run(
        (context, unused) -> {
          int version = isOutage ? 0 : context.getVersion("api", 1);
          return context.step("charge-" + version, String.class, step -> charge(version));
        });
    isOutage = false;

    harness.reset(ResetRun.newBuilder());

    assertThat(attempts).containsExactly("charge-0", "charge-0");
    assertThat(harness.getResultJson()).isEqualTo("\"charged\"");
  }

  @Test
  void retriedStepLeadsToTheLatestVersionOfALaterChange() {
    failRunAndDeploy(1, 1);

    harness.reset(ResetRun.newBuilder());

    assertThat(attempts).containsExactly("charge-1", "charge-1");
    assertThat(harness.getResultJson()).isEqualTo("1");
  }

  @Test
  void discardedMarkerAppliesOnceThePrecedingEntriesAreRepeated() {
    failRunAndDeploy(1, 2);

    harness.reset(ResetRun.newBuilder().setPosition(0).setForce(true));

    assertThat(attempts).containsExactly("charge-1", "charge-1");
    assertThat(harness.getResultJson()).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void resetBeforeTheFirstMarkerOfALoopRepeatsTheBranchOfEachIteration(int position) {
    failSecondIteration(true);
    attempts.clear();

    harness.reset(ResetRun.newBuilder().setPosition(position).setForce(true));

    assertThat(attempts).containsExactly("charge-0", "charge-1");
    assertThat(harness.getResultJson()).isEqualTo("2");
  }

  @Test
  void markerOfALaterIterationDoesNotApplyToOneWithoutAnOperation() {
    failSecondIteration(false);

    harness.reset(ResetRun.newBuilder().setPosition(0).setForce(true));

    assertThat(attempts).containsExactly("charge-1", "charge-1");
    assertThat(harness.getResultJson()).isEqualTo("2");
  }

  @Test
  void chosenVersion0OfAnEarlierIterationEndsAtTheDiscardedMarker() {
    failSecondIteration(true);
    attempts.clear();
    harness.deploy(
        (context, unused) -> {
          var unusedTime = context.currentTime();
          return createLoopHandler(1, true).run(context, 0);
        });

    harness.reset(ResetRun.newBuilder().setPosition(0).setForce(true));
    assertThat(attempts).isEmpty();
    resumeUnknownVersion("api", 0);

    assertThat(attempts).containsExactly("charge-0", "charge-1");
  }

  @Test
  void secondResetAddsItsEntriesToThoseBeforeADiscardedMarker() {
    failSecondIteration(false);
    harness.deploy(
        (context, unused) -> {
          throw new TerminalException("invalid configuration");
        });
    harness.reset(ResetRun.newBuilder().setPosition(0).setForce(true));
    harness.deploy(
        (context, unused) -> {
          context.waitFor(PAYMENT);
          throw new TerminalException("invalid configuration");
        });
    harness.reset(ResetRun.newBuilder().setPosition(0));
    harness.deploy(createLoopHandler(1, false));

    harness.reset(ResetRun.newBuilder().setPosition(0));

    assertThat(attempts).containsExactly("charge-1", "charge-1");
    assertThat(harness.getResultJson()).isEqualTo("2");
  }

  @Test
  void markerAfterMoreEntriesThanTheLimitNeedsAChosenVersion() {
    harness.run(
        (context, unused) -> {
          for (int index = 0; index <= UnrepeatedEntries.MAX_COUNT; index++) {
            context.step("pack", step -> {});
          }
          int version = context.getVersion("api", 1);
          return context.step("charge-" + version, String.class, step -> charge(version));
        });
    isOutage = false;

    harness.reset(ResetRun.newBuilder().setPosition(0).setForce(true));
    resumeUnknownVersion("api", 1);

    assertThat(attempts).containsExactly("charge-1", "charge-1");
  }

  @Test
  void chosenVersion0EndsWithItsIterationAlthoughAnEarlierStepNeverRecurs() {
    Workflow<Integer, Integer> oldLoop = createLoopHandler(0, true);
    Workflow<Integer, Integer> newLoop = createLoopHandler(1, true);
    isOutage = false;
    harness.run(prependStep(oldLoop));
    harness.send(PAYMENT, "first");
    isOutage = true;
    harness.deploy(prependStep(newLoop));
    harness.send(PAYMENT, "second");
    isOutage = false;
    harness.deploy(newLoop);

    harness.reset(ResetRun.newBuilder().setPosition(0).setForce(true));
    resumeUnknownVersion("api", 0);
    resumeUnknownVersion("api", 1);

    assertThat(attempts).containsExactly("charge-0", "charge-1", "charge-0", "charge-1");
  }

  @Test
  void continueAsNewThatDeliversACancellationKeepsTheDiscardedOperations() {
    harness.run((context, unused) -> context.step("refund", String.class, step -> charge(0)));
    harness.stopWorker();
    Command.Builder reset = Command.newBuilder().setRunId(WorkerHarness.RUN_ID);
    Command.Builder cancel = reset.clone();
    reset.getResetBuilder().setRequestToken(1);
    cancel.getCancelBuilder();
    harness.update(node -> node.apply(reset.build()));
    harness.update(node -> node.apply(cancel.build()));

    harness.deploy(
        (context, unused) -> {
          try {
            context.step("ship", step -> {});
            context.continueAsNew(1);
            return -1;
          } catch (RunCancelledException e) {
            return context.getVersion("api", 1);
          }
        });
    harness.waitUntilIdle();

    assertThat(harness.describe().getFailure().getType()).isEqualTo("VersionUnknown");
  }

  @Test
  @ExpectedToFail(
      reason = "journal/bugs/step-of-same-name-counts-as-repeated.md",
      messagePattern = "status after the step of another path")
  void stepOfTheSameNameOnAnotherPathDoesNotCountAsRepeated() {
    for (int latestVersion : List.of(0, 1)) {
      harness.deploy(
          (context, unused) -> {
            try {
              context.step("reserve", step -> failIf(latestVersion == 1));
            } catch (StepFailedException e) {
              context.step("charge-0", step -> {});
            }
            int version = selectVersion(context, "api", latestVersion);
            return context.step("charge-" + version, String.class, step -> charge(version));
          });
      if (latestVersion == 0) {
        harness.submitStart(WorkerHarness.RUN_ID, null);
        harness.waitUntilIdle();
      }
    }

    harness.reset(ResetRun.newBuilder().setPosition(0).setForce(true));

    assertThat(harness.describe().getStatus())
        .as("the status after the step of another path")
        .isEqualTo(RunStatus.RUN_STATUS_PARKED);
  }

  @Test
  @ExpectedToFail(
      reason = "journal/bugs/await-results-parks-reset-run.md",
      messagePattern = "attempts after the reset")
  void resetToBeforeAwaitResultsKeepsTheVersion() {
    Workflow<Integer, String> parent =
        (context, unused) -> {
          context.awaitResults(
              List.of(
                  context.startChild("first", "child", 0, Integer.class),
                  context.startChild("second", "child", 0, Integer.class)));
          int version = context.getVersion("api", 1);
          return context.step("charge", String.class, step -> charge(version));
        };
    Workflow<Integer, Integer> child =
        (context, input) -> {
          context.waitFor(PAYMENT);
          return input;
        };
    harness.deployAll(
        WorkflowDefinition.of(WorkerHarness.WORKFLOW, Integer.class, parent),
        WorkflowDefinition.of("child", Integer.class, child));
    harness.submitStart(WorkerHarness.RUN_ID, null);
    harness.waitUntilIdle();
    for (String childId : List.of("first", "second")) {
      harness.submitSend(childId, PAYMENT, "paid");
      harness.waitUntilIdle();
    }
    assertThat(attempts).containsExactly("charge-1");

    harness.reset(ResetRun.newBuilder().setPosition(2).setForce(true));

    assertThat(attempts).as("the attempts after the reset").containsExactly("charge-1", "charge-1");
  }

  private static void failIf(boolean condition) {
    if (condition) {
      throw new TerminalException("refused");
    }
  }

  private static Workflow<Integer, Integer> prependStep(Workflow<Integer, Integer> handler) {
    return (context, input) -> {
      context.step("alert", step -> {});
      return handler.run(context, input);
    };
  }

  /** Code without the call executes the first iteration, and the second records version 1. */
  private void failSecondIteration(boolean hasOldStep) {
    isOutage = false;
    harness.run(createLoopHandler(0, hasOldStep));
    harness.send(PAYMENT, "first");
    isOutage = true;
    harness.deploy(createLoopHandler(1, hasOldStep));
    harness.send(PAYMENT, "second");
    assertThat(harness.describe().getStatus()).isEqualTo(RunStatus.RUN_STATUS_FAILED);
    isOutage = false;
  }

  private Workflow<Integer, Integer> createLoopHandler(int latestVersion, boolean hasOldStep) {
    return (context, unused) ->
        context.loop(
            "instalments",
            Integer.class,
            1,
            number -> {
              context.waitFor(PAYMENT);
              int version = selectVersion(context, "api", latestVersion);
              if (version > 0 || hasOldStep) {
                context.step("charge-" + version, String.class, step -> charge(version));
              }
              return number == 2 ? Loop.exit(number) : Loop.next(number + 1);
            });
  }

  private void resumeUnknownVersion(String changeId, int version) {
    RunDescription run = harness.describe();
    assertThat(run.getStatus()).isEqualTo(RunStatus.RUN_STATUS_PARKED);
    assertThat(run.getFailure().getType()).isEqualTo("VersionUnknown");
    assertThat(run.getFailure().getMessage()).contains("--choose-version " + changeId + ":");
    harness.resume(
        ResumeRun.newBuilder()
            .setChosenVersion(NamedNumber.newBuilder().setName(changeId).setNumber(version)));
  }

  private Workflow<Integer, Integer> createFallbackHandler(int latestVersion) {
    return (context, unused) -> {
      try {
        context.step("charge", String.class, step -> charge(0));
        return -1;
      } catch (StepFailedException e) {
        int version = selectVersion(context, "api", latestVersion);
        context.waitFor(PAYMENT);
        return version;
      }
    };
  }

  private static ResetRun.Builder chooseVersion(int version) {
    return ResetRun.newBuilder()
        .setChosenVersion(NamedNumber.newBuilder().setName("api").setNumber(version));
  }

  private void failRunAndDeploy(int failingVersion, int nextVersion) {
    harness.run(createHandler(failingVersion));
    harness.send(PAYMENT, "paid");
    assertThat(harness.describe().getStatus()).isEqualTo(RunStatus.RUN_STATUS_FAILED);
    isOutage = false;
    harness.deploy(createHandler(nextVersion));
  }

  private WorkflowDefinition<Integer> defineParkingWorkflow(int latestVersion) {
    return WorkflowDefinition.of(
            WorkerHarness.WORKFLOW, Integer.class, createHandler(latestVersion))
        .parkOnFailure();
  }

  /** Code with the latest version 0 has no call. */
  private Workflow<Integer, Integer> createHandler(int latestVersion) {
    return (context, unused) -> {
      context.waitFor(PAYMENT);
      context.step("pack", step -> {});
      int version = selectVersion(context, "api", latestVersion);
      context.step("charge-" + version, String.class, step -> charge(version));
      return selectVersion(context, "later", Math.min(latestVersion, 1));
    };
  }

  private static int selectVersion(WorkflowContext context, String changeId, int latestVersion) {
    return latestVersion == 0 ? 0 : context.getVersion(changeId, latestVersion);
  }

  private String charge(int version) {
    attempts.add("charge-" + version);
    if (isOutage) {
      throw new TerminalException("no response");
    }
    return "charged";
  }
}
