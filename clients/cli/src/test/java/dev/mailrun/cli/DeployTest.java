package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.sdk.RunInfo;
import dev.mailrun.sdk.RunState;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.StepFailedException;
import dev.mailrun.sdk.workflow.StepOptions;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

/** Steps and version markers while workers are lost and replaced. */
final class DeployTest extends HandlerTestBase {
  private final Set<String> chargeKeys = ConcurrentHashMap.newKeySet();
  private final Workflow<Void, String> oldCode = (context, _) -> book(context, "dhl");
  private final Workflow<Void, String> guardedCode =
      (context, _) -> book(context, context.getVersion("carrier", 1) == 1 ? "ups" : "dhl");

  @Test
  void stepKeepsItsKeyWhenAGuardedStepIsInserted() throws Exception {
    replaceWorkerDuringCharge(
        (context, _) -> {
          if (context.getVersion("sanctions-check", 1) >= 1) {
            context.step("check-sanctions", _ -> {});
          }
          return charge(context);
        });

    assertThat(chargeKeys).hasSize(1);
  }

  @Test
  void stepKeepsItsKeyWhenAnUnguardedStepIsInserted() throws Exception {
    replaceWorkerDuringCharge(
        (context, _) -> {
          context.step("check-sanctions", _ -> effects.add("check"));
          return charge(context);
        });

    assertThat(effects).containsExactly("charge", "check");
    assertThat(chargeKeys).hasSize(1);
  }

  @Test
  void replacedStepThatMayHaveStartedKeepsTheOldBranch() throws Exception {
    killWorker(startBlockedBooking());
    startWorker("new", guardedCode);

    assertThat(finishRun(name)).isEqualTo("dhl");
    assertThat(effects).containsOnly("dhl");
    assertThat(finishRun(startWaitingRun("later"))).isEqualTo("ups");
  }

  @Test
  void buildThatIsLostBeforeItsCallGivesTheLatestVersion() throws Exception {
    var released = new CompletableFuture<Void>();
    Worker worker =
        startRun(
            (context, _) -> {
              effects.add("started");
              released.join();
              return guardedCode.run(context, null);
            });
    waitForEffect("started");
    killWorker(worker);
    released.complete(null);
    startWorker("new", guardedCode);

    assertThat(finishRun(name)).isEqualTo("ups");
  }

  @Test
  void lostTaskIsRememberedAcrossARestartOfTheNode() throws Exception {
    Worker worker = startBlockedBooking();
    cluster.getNode(0).kill();
    killWorker(worker);
    cluster.getNode(0).restart();
    cluster.waitUntilReady(0);
    client.start(name + "-later", name, null);
    startWorker("new", guardedCode);

    assertThat(finishRun(name)).isEqualTo("dhl");
    assertThat(finishRun(name + "-later")).isEqualTo("ups");
  }

  @Test
  void canaryParksNoRun() throws Exception {
    for (int count = 0; count < 3; count++) {
      startWorker("old", oldCode);
    }
    startWorker("new", guardedCode);
    List<String> runIds = new ArrayList<>();
    TestCluster.waitUntil(
        "both builds have booked",
        () -> {
          for (int count = 0; count < 10; count++) {
            runIds.add(name + "-" + runIds.size());
            client.start(runIds.getLast(), name, null);
          }
          return effects.contains("dhl") && effects.stream().filter("ups"::equals).count() > 30;
        });
    List<String> results = new ArrayList<>();

    runIds.forEach(runId -> client.send(runId, GO, 1));
    for (String runId : runIds) {
      results.add(awaitCompletion(runId));
    }

    assertThat(results).containsExactlyInAnyOrderElementsOf(effects);
  }

  @Test
  void rollbackParksOnlyMarkedRunsUntilABuildHasTheirBranch() throws Exception {
    Worker canary = startWorker("new", guardedCode);
    String markedRunId = startWaitingRun("marked");
    killWorker(canary);
    Worker reverted = startWorker("old", oldCode);
    client.send(markedRunId, GO, 1);

    assertThat(finishRun(startWaitingRun("unmarked"))).isEqualTo("dhl");
    assertThat(waitUntilStopped(markedRunId).failure().orElseThrow().message())
        .contains("version marker \"carrier\" = 1");

    killWorker(reverted);
    startWorker(
        "rollback",
        (context, _) -> book(context, context.getVersion("carrier", 2) == 1 ? "ups" : "dhl"));

    assertThat(client.awaitResult(markedRunId, String.class, TestCluster.TIMEOUT)).isEqualTo("ups");
    assertThat(finishRun(startWaitingRun("later"))).isEqualTo("dhl");
  }

  @Test
  void interruptFlagOfAStepDoesNotReachTheNext() throws Exception {
    startRun(
        (context, _) -> {
          // From 64 entries on, the handler keeps its thread between steps.
          for (int count = 0; count < 80; count++) {
            context.step(
                "call",
                StepOptions.DEFAULT.withMaxAttempts(1),
                step -> {
                  chargeKeys.add(step.idempotencyKey());
                  Thread.sleep(1);
                  Thread.currentThread().interrupt();
                });
          }
          return null;
        });

    assertThat(waitUntilStopped(name).state()).isEqualTo(RunState.COMPLETED);
    assertThat(chargeKeys).hasSize(80);
  }

  @Test
  void markerIsRetiredWhileRunsAreOpen() throws Exception {
    Worker guarded = startWorker("guarded", guardedCode);
    String markedRunId = startWaitingRun("marked");
    killWorker(guarded);
    Worker retired =
        startWorker(
            "retired",
            (context, _) -> {
              context.retireVersion("carrier", 1);
              return book(context, "ups");
            });
    String firstRunId = startWaitingRun("first");
    String secondRunId = startWaitingRun("second");
    assertThat(finishRun(markedRunId)).isEqualTo("ups");
    killWorker(retired);

    guarded = startWorker("guarded", guardedCode);
    assertThat(finishRun(firstRunId)).isEqualTo("ups");
    killWorker(guarded);

    startWorker("removed", (context, _) -> book(context, "ups"));
    assertThat(finishRun(secondRunId)).isEqualTo("ups");
    assertThat(effects).hasSize(3);
  }

  @Test
  void atMostOnceStepOfALostWorkerHasAnUnknownOutcome() throws Exception {
    var options = StepOptions.DEFAULT.atMostOnce();
    Workflow<Void, String> handler =
        (context, _) -> {
          context.step("email", options, _ -> effects.add("email"));
          try {
            return context.step("payout", String.class, options, _ -> blockAfterEffect("payout"));
          } catch (StepFailedException e) {
            return e.failureType();
          }
        };
    Worker worker = startRun(handler);
    waitForEffect("payout");
    killWorker(worker);
    startWorker("old", handler);

    assertThat(client.awaitResult(name, String.class, TestCluster.TIMEOUT))
        .isEqualTo(StepFailedException.OUTCOME_UNKNOWN);
    assertThat(effects).containsExactly("email", "payout");
  }

  private String book(WorkflowContext context, String carrier) {
    context.step("book-" + carrier, _ -> effects.add(carrier));
    context.waitFor(GO);
    return carrier;
  }

  /** The first attempt blocks. */
  private String charge(WorkflowContext context) {
    return context.step(
        "charge",
        String.class,
        step -> {
          chargeKeys.add(step.idempotencyKey());
          return effects.isEmpty() ? blockAfterEffect("charge") : "charged";
        });
  }

  private void replaceWorkerDuringCharge(Workflow<Void, String> newCode) throws Exception {
    Worker worker = startRun((context, _) -> charge(context));
    waitForEffect("charge");
    killWorker(worker);
    startWorker("new", newCode);
    assertThat(waitUntilStopped(name).state()).isEqualTo(RunState.COMPLETED);
  }

  private Worker startBlockedBooking() throws Exception {
    Worker worker =
        startRun(
            (context, _) -> context.step("book-dhl", String.class, _ -> blockAfterEffect("dhl")));
    waitForEffect("dhl");
    return worker;
  }

  private String startWaitingRun(String suffix) throws Exception {
    String runId = name + "-" + suffix;
    client.start(runId, name, null);
    waitForRun(runId, run -> run.openWait().isPresent());
    return runId;
  }

  private static String finishRun(String runId) throws Exception {
    client.send(runId, GO, 1);
    return awaitCompletion(runId);
  }

  private static String awaitCompletion(String runId) throws Exception {
    RunInfo run = waitUntilStopped(runId);
    assertThat(run.state()).as("%s", run).isEqualTo(RunState.COMPLETED);
    return client.awaitResult(runId, String.class, TestCluster.TIMEOUT);
  }
}
