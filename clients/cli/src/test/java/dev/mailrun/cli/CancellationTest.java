package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.sdk.RunInfo;
import dev.mailrun.sdk.RunState;
import dev.mailrun.sdk.workflow.RunCancelledException;
import dev.mailrun.sdk.workflow.Step;
import dev.mailrun.sdk.workflow.StepContext;
import dev.mailrun.sdk.workflow.StepFailedException;
import dev.mailrun.sdk.workflow.StepOptions;
import dev.mailrun.sdk.workflow.TerminalException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a handler and its steps see of a cancellation. */
final class CancellationTest extends HandlerTestBase {
  private static final Duration BACKOFF = Duration.ofMillis(20);
  private static final StepOptions QUICK_RETRY = StepOptions.DEFAULT.withBackoff(BACKOFF, BACKOFF);

  @Test
  void cancellationDoesNotEndTheRetriesOfARefund() throws Exception {
    startRun(
        (context, _) -> {
          try {
            context.step(
                "book",
                _ -> {
                  cancelRun();
                  throw new TerminalException("no capacity");
                });
          } catch (StepFailedException e) {
            context.step("refund", QUICK_RETRY, this::refundOnThirdAttempt);
          }
          return context.waitFor(GO).payload();
        });

    assertCancelledWithEffects("refund");
  }

  @Test
  void continueAsNewAfterTheDeliveryCompensatesOnce() throws Exception {
    startRun(
        (context, _) -> {
          try {
            context.sleep(Duration.ofDays(1));
          } catch (RunCancelledException e) {
            context.step("compensate", _ -> effects.add("compensate"));
          }
          return context.continueAsNew(null);
        });
    cancelRun();

    assertCancelledWithEffects("compensate");
  }

  @Test
  void continueAsNewDeliversTheCancellation() throws Exception {
    startRun(
        (context, _) -> {
          context.step("poll", _ -> cancelRun());
          try {
            return context.continueAsNew(null);
          } catch (RunCancelledException e) {
            context.step("compensate", _ -> effects.add("compensate"));
            return "compensated";
          }
        });

    assertCancelledWithEffects("compensate");
  }

  @Test
  void loopThatIgnoresTheCancellationParks() throws Exception {
    startRun(
        (context, _) -> {
          while (true) {
            try {
              context.waitFor(GO);
            } catch (RuntimeException e) {
              context.logger().debug("Skipping an event", e);
            }
          }
        });
    cancelRun();

    RunInfo run = waitUntilStopped(name);

    assertThat(run.state()).isEqualTo(RunState.PARKED);
    assertThat(run.failure().orElseThrow().type()).isEqualTo("CancellationIgnored");
    assertThat(run.historyLength()).isLessThan(20);
    assertThat(run.cancelRequested()).isTrue();
  }

  @Test
  void describeShowsTheCancellationOfAParkedRun() throws Exception {
    startRun(
        (_, _) -> {
          throw new IllegalStateException("The handler crashes");
        });
    assertThat(waitUntilStopped(name).cancelRequested()).isFalse();

    client.cancel(name, "test");

    assertThat(waitUntilStopped(name).cancelRequested()).isTrue();
    assertThat(cluster.runCommand("describe", name).output())
        .contains("parked (cancellation requested)");
  }

  @Test
  void describeShowsTheStepThatDelaysACancellation() throws Exception {
    var options = StepOptions.DEFAULT.withBackoff(Duration.ofDays(1), Duration.ofDays(1));
    startRun(
        (context, _) -> context.step("refund", String.class, options, this::refundOnThirdAttempt));
    waitForRun(name, run -> run.openWait().isPresent());
    cancelRun();

    RunInfo run = client.describe(name).orElseThrow();

    assertThat(run.state()).isEqualTo(RunState.CANCELLING);
    assertThat(run.openWait().orElseThrow().retriedStep()).contains("refund");
  }

  @Test
  void shieldedBlockEndsBeforeTheDelivery() throws Exception {
    startRun(
        (context, _) -> {
          boolean before = context.isCancellationRequested();
          context.shield(
              () -> {
                context.step("cancel", _ -> cancelRun());
                context.sleep(BACKOFF);
                context.step("refund", QUICK_RETRY.cancellable(), this::refundOnThirdAttempt);
              });
          boolean after = context.isCancellationRequested();
          context.step("report", _ -> effects.add(before + " " + after));
          context.step("skipped", QUICK_RETRY.cancellable(), _ -> effects.add("skipped"));
          return null;
        });

    assertCancelledWithEffects("refund", "false true");
  }

  @Test
  void cancellableStepIsInterruptedWhileItsNeighbourRetries() throws Exception {
    Step<String> track =
        new Step<>(
            "track",
            String.class,
            QUICK_RETRY.cancellable(),
            step -> {
              try {
                return blockAfterEffect("track");
              } finally {
                effects.add("cancelled " + step.isCancellationRequested());
              }
            });
    var refund = new Step<>("refund", String.class, QUICK_RETRY, this::refundOnThirdAttempt);
    startRun((context, _) -> context.parallel(List.of(track, refund)));
    waitForEffect("track");
    cancelRun();

    assertCancelledWithEffects("track", "cancelled true", "refund");
  }

  @Test
  void stepSeesTheTerminationOfItsRun() throws Exception {
    startRun(
        (context, _) ->
            context.step(
                "track",
                String.class,
                step -> {
                  try {
                    return blockAfterEffect("aborted " + step.isAborted());
                  } finally {
                    effects.add("aborted " + step.isAborted());
                  }
                }));
    waitForEffect("aborted false");
    client.terminate(name, "test");
    waitForEffect("aborted true");

    assertCancelledWithEffects("aborted false", "aborted true");
  }

  private void cancelRun() {
    client.cancel(name, "test");
  }

  private String refundOnThirdAttempt(StepContext step) throws IOException {
    if (step.attempt() < 3) {
      throw new IOException("503");
    }
    effects.add("refund");
    return "refund";
  }

  private void assertCancelledWithEffects(String... expected) throws Exception {
    assertThat(waitUntilStopped(name).state()).isEqualTo(RunState.CANCELLED);
    assertThat(effects).containsExactly(expected);
  }
}
