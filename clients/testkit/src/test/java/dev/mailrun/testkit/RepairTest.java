package dev.mailrun.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.sdk.ErrorCode;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.IfUnclaimed;
import dev.mailrun.sdk.KeyInfo;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.ReferenceId;
import dev.mailrun.sdk.RequestRefusedException;
import dev.mailrun.sdk.ResetInfo;
import dev.mailrun.sdk.ResetOptions;
import dev.mailrun.sdk.RunFilter;
import dev.mailrun.sdk.RunInfo;
import dev.mailrun.sdk.RunState;
import dev.mailrun.sdk.SendResult;
import dev.mailrun.sdk.workflow.Loop;
import dev.mailrun.sdk.workflow.Step;
import dev.mailrun.sdk.workflow.StepFailedException;
import dev.mailrun.sdk.workflow.StepOptions;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepairTest {
  private static final EventKey<String> SCAN = EventKey.of("scan", String.class);
  private static final StepOptions TWO_ATTEMPTS = StepOptions.DEFAULT.withMaxAttempts(2);

  private final TestEnvironment environment = new TestEnvironment();
  private final MailrunClient client = environment.getClient();
  private final List<String> attempts = new ArrayList<>();
  private final Set<String> bookingKeys = new HashSet<>();
  private int remainingFailureCount = 2;

  private Step<String> createStep(String name, StepOptions options) {
    return new Step<>(
        name,
        String.class,
        options,
        step -> {
          attempts.add(name);
          if (name.equals("book")) {
            bookingKeys.add(step.idempotencyKey());
            if (remainingFailureCount-- > 0) {
              throw new IOException("carrier is down");
            }
          }
          return name;
        });
  }

  private String executeStep(WorkflowContext context, String name) {
    return context.parallel(List.of(createStep(name, TWO_ATTEMPTS))).getFirst();
  }

  private static WorkflowDefinition<Void> define(Function<WorkflowContext, Object> handler) {
    return WorkflowDefinition.of("order", Void.class, (context, unused) -> handler.apply(context));
  }

  private void startRun(WorkflowDefinition<Void> workflow) {
    environment.register(workflow);
    client.start("a", "order", null);
    passBackoffs();
  }

  private void passBackoffs() {
    environment.advanceTime(Duration.ofMinutes(1));
  }

  private RunState getState() {
    return client.describe("a").orElseThrow().state();
  }

  private List<String> listRunIds(RunFilter filter) {
    return client.listRuns(filter).map(RunInfo::runId).toList();
  }

  private String bookInParallel(WorkflowContext context) {
    return context
        .parallel(
            List.of(
                createStep("insure", TWO_ATTEMPTS.withMaxAttempts(1).atMostOnce()),
                createStep("book", TWO_ATTEMPTS),
                createStep("invoice", TWO_ATTEMPTS)))
        .toString();
  }

  private String bookOrRefund(WorkflowContext context) {
    try {
      return executeStep(context, "book");
    } catch (StepFailedException e) {
      executeStep(context, "refund");
      throw e;
    }
  }

  @Test
  void resetGivesTheFailedStepAllItsAttemptsAndKeepsItsSiblingsAndItsKey() throws Exception {
    remainingFailureCount = 3;
    startRun(define(this::bookInParallel));
    assertThat(client.reset("a", ResetOptions.DEFAULT)).isZero();
    passBackoffs();
    assertThat(client.awaitResult("a", String.class, Duration.ZERO))
        .isEqualTo("[insure, book, invoice]");
    assertThat(attempts).containsExactly("insure", "book", "invoice", "book", "book", "book");
    assertThat(bookingKeys).hasSize(1);
    ResetInfo reset = client.describe("a").orElseThrow().resets().getFirst();
    assertThat(reset.failure().message()).contains("carrier is down");
    assertThat(client.readDiscardedHistory("a", reset.number())).hasSize(reset.discardedCount());
  }

  @Test
  void refundNeedsForceAndNewKeysAreOptional() {
    startRun(define(this::bookOrRefund));
    assertThatThrownBy(() -> client.reset("a", ResetOptions.DEFAULT))
        .isInstanceOfSatisfying(
            RequestRefusedException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.RESET_REFUSED))
        .hasMessageContaining("refund");
    client.reset("a", ResetOptions.DEFAULT.withForce().withNewIdempotencyKeys());
    assertThat(getState()).isEqualTo(RunState.COMPLETED);
    assertThat(bookingKeys).hasSize(2);
  }

  @Test
  void resetInALoopContinuesFromTheLastState() {
    startRun(
        define(
            context ->
                context.loop(
                    "legs",
                    Integer.class,
                    0,
                    count -> {
                      executeStep(context, count == 50 ? "book" : "scan");
                      return count == 60 ? Loop.exit(count) : Loop.next(count + 1);
                    })));
    environment.pauseHandlers();
    client.reset("a", ResetOptions.DEFAULT);
    assertThat(client.describe("a").orElseThrow().loops().getFirst().iterationCount())
        .isEqualTo(50);
    environment.resumeHandlers();
    assertThat(getState()).isEqualTo(RunState.COMPLETED);
    assertThat(attempts).hasSize(63);
  }

  @Test
  void resetClaimsAllKeysOrNone() throws Exception {
    environment.register(
        WorkflowDefinition.of(
            "rival",
            Void.class,
            (context, unused) -> {
              context.claimKey("k2");
              return context.waitFor(SCAN).payload();
            }));
    startRun(
        define(
            context -> {
              context.claimKey("k1");
              context.claimKey("k2");
              executeStep(context, "book");
              return context.waitFor(SCAN).payload();
            }));
    client.start("rival", "rival", null);
    client.sendToKey("k1", SCAN, "buffered", ReferenceId.of("r1"), IfUnclaimed.BUFFER);
    assertThatThrownBy(() -> client.reset("a", ResetOptions.DEFAULT.withForce()))
        .hasMessageContaining("\"k2\" is in use");
    assertThat(client.describeKey("k1")).hasValue(new KeyInfo(Optional.empty(), 0, 1));
    assertThat(client.listDeadLetters()).isEmpty();

    client.sendToKey("k2", SCAN, "redirected", ReferenceId.of("r2"), IfUnclaimed.REFUSE);
    assertThatThrownBy(() -> client.reset("a", ResetOptions.DEFAULT))
        .hasMessageContaining("has brought events to run \"rival\"");
    client.reset("a", ResetOptions.DEFAULT.withForce());
    assertThat(client.awaitResult("a", String.class, Duration.ZERO)).isEqualTo("buffered");
    assertThat(client.listDeadLetters()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"true, 1, false", "true, 20, false", "false, 1, true"})
  void onlyAnEventAfterTheFailureNeedsForceHoweverManyHoldersFollow(
      boolean isAfterFailure, int laterHolderCount, boolean isResettable) {
    environment.register(
        WorkflowDefinition.of(
            "holder",
            Void.class,
            (context, unused) -> {
              context.claimKey("k");
              return context.waitFor(SCAN).payload();
            }));
    Runnable receiveEvent =
        () -> {
          client.start("receiver", "holder", null);
          client.sendToKey("k", SCAN, "paid", ReferenceId.of("r1"), IfUnclaimed.REFUSE);
        };
    if (!isAfterFailure) {
      receiveEvent.run();
    }
    startRun(
        define(
            context -> {
              context.claimKey("k");
              executeStep(context, "book");
              return "booked";
            }));
    if (isAfterFailure) {
      receiveEvent.run();
    }
    for (int index = 0; index < laterHolderCount; index++) {
      client.start("holder-" + index, "holder", null);
      client.terminate("holder-" + index, "unused");
    }

    assertThatThrownBy(() -> client.reset("a", ResetOptions.DEFAULT.withPosition(0)))
        .hasMessageContaining("the claim of key \"k\"");
    if (!isResettable) {
      assertThatThrownBy(() -> client.reset("a", ResetOptions.DEFAULT))
          .hasMessageContaining("has brought events to run \"receiver\"");
    }
    client.reset("a", isResettable ? ResetOptions.DEFAULT : ResetOptions.DEFAULT.withForce());
    assertThat(client.describe("a").orElseThrow().resets()).hasSize(1);
  }

  @Test
  void subscriptionNeedsForceAndAReleasedKeyIsClaimedAgain() {
    startRun(
        define(
            context -> {
              context.subscribe("topic");
              context.claimKey("k");
              context.waitFor(SCAN);
              context.releaseKey("k");
              return executeStep(context, "book");
            }));
    client.send("a", SCAN, "first");
    passBackoffs();
    environment.pauseHandlers();
    assertThatThrownBy(() -> client.reset("a", ResetOptions.DEFAULT.withPosition(2)))
        .hasMessageContaining("subscriptions");
    client.reset("a", ResetOptions.DEFAULT.withPosition(2).withForce());
    assertThat(client.describeKey("k").orElseThrow().holder()).contains("a");
    assertThat(client.describeKey("topic").orElseThrow().subscriberCount()).isEqualTo(1);
  }

  @Test
  void parkedFailureKeepsItsMailboxAndOnlyAResumeRetriesItsStep() {
    WorkflowDefinition<Void> workflow = define(this::bookInParallel).parkOnFailure();
    startRun(workflow);
    assertThat(client.send("a", SCAN, "open")).isInstanceOf(SendResult.Accepted.class);
    environment.register(workflow).advanceTime(Duration.ofHours(1));
    assertThat(getState()).isEqualTo(RunState.PARKED);
    new HistoryReplayer(workflow).replayJson(environment.exportHistory("a"));
    client.resume("a");
    assertThat(getState()).isEqualTo(RunState.COMPLETED);
    assertThat(attempts).containsExactly("insure", "book", "invoice", "book", "book");
    assertThat(bookingKeys).hasSize(1);
  }

  @Test
  void resumeDoesNotRetryAfterARefundAndACancellationEndsTheRun() {
    startRun(define(this::bookOrRefund).parkOnFailure());
    client.resume("a");
    assertThat(getState()).isEqualTo(RunState.PARKED);
    client.cancel("a", "");
    assertThat(getState()).isEqualTo(RunState.FAILED);
    assertThat(attempts).containsExactly("book", "book", "refund");
  }

  @Test
  void resumeDoesNotRetryAnAtMostOnceStep() {
    startRun(
        define(
                context ->
                    context.parallel(List.of(createStep("book", StepOptions.DEFAULT.atMostOnce()))))
            .parkOnFailure());
    client.resume("a");
    assertThat(getState()).isEqualTo(RunState.PARKED);
    assertThat(attempts).containsExactly("book");
  }

  @Test
  void resumeDuringTheRefundOfNewCodeDoesNotRetryTheStep() {
    startRun(define(context -> executeStep(context, "book")).parkOnFailure());
    environment.register(
        define(
                context -> {
                  try {
                    return executeStep(context, "book");
                  } catch (StepFailedException e) {
                    return context.step(
                        "refund",
                        String.class,
                        step -> {
                          client.resume("a");
                          return "refunded";
                        });
                  }
                })
            .parkOnFailure());
    assertThat(getState()).isEqualTo(RunState.COMPLETED);
    assertThat(attempts).containsExactly("book", "book");
  }

  @Test
  void listsTheRunsThatNeedTheOldBranchOrTheCall() {
    Map<String, Consumer<WorkflowContext>> buildsByRunId = new LinkedHashMap<>();
    buildsByRunId.put("unmarked", context -> {});
    buildsByRunId.put("marked", context -> context.getVersion("carrier", 1));
    buildsByRunId.put("retired", context -> context.retireVersion("carrier", 1));
    buildsByRunId.forEach(
        (runId, call) -> {
          environment.register(
              define(
                  context -> {
                    context.scope(
                        "route",
                        String.class,
                        () -> {
                          call.accept(context);
                          return executeStep(context, "route");
                        });
                    return context.waitFor(SCAN).payload();
                  }));
          client.start(runId, "order", null);
        });
    assertThat(listRunIds(RunFilter.ALL.withLackedVersion("carrier", 1)))
        .containsExactly("unmarked");
    assertThat(listRunIds(RunFilter.ALL.withLackedVersion("carrier", 2))).hasSize(3);
    assertThat(listRunIds(RunFilter.ALL.withNeededVersionCall("carrier")))
        .containsExactly("marked");
    client.send("marked", SCAN, "end");
    assertThat(client.countRuns(RunFilter.ALL.withNeededVersionCall("carrier"))).isZero();
  }
}
