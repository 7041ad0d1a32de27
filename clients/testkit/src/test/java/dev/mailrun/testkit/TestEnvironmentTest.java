package dev.mailrun.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.sdk.ErrorCode;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.RunFilter;
import dev.mailrun.sdk.RunState;
import dev.mailrun.sdk.SendResult;
import dev.mailrun.sdk.workflow.ChildRequest;
import dev.mailrun.sdk.workflow.ChildRun;
import dev.mailrun.sdk.workflow.Received;
import dev.mailrun.sdk.workflow.RunCancelledException;
import dev.mailrun.sdk.workflow.SendRefusedException;
import dev.mailrun.sdk.workflow.Step;
import dev.mailrun.sdk.workflow.TimedOut;
import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TestEnvironmentTest {
  private static final EventKey<String> PAYMENT = EventKey.of("payment", String.class);
  private static final WorkflowDefinition<Void> ORDER =
      defineWorkflow(
          "order",
          (context, input) ->
              switch (context.waitFor(
                  PAYMENT, WaitOptions.timeout(Duration.ofHours(24)).closeOnTimeout())) {
                case Received<String> payment ->
                    context.step("book", String.class, step -> "paid " + payment.payload());
                case TimedOut<String> timeout ->
                    context.step("cancel", String.class, step -> "unpaid");
              });

  private final TestEnvironment environment = new TestEnvironment().register(ORDER);
  private final MailrunClient client = environment.getClient();

  @Test
  void paymentWinsOneMillisecondBeforeTheDeadline() throws Exception {
    client.start("run", "order", null);
    environment.advanceTime(Duration.ofHours(24).minusMillis(1));

    assertThat(client.send("run", PAYMENT, "5 EUR")).isEqualTo(new SendResult.Accepted(1));
    assertThat(getResult("run")).isEqualTo("paid 5 EUR");
  }

  @Test
  void resetRemovesRunsAndWorkflowsAndKeepsClients() throws Exception {
    client.start("run", "order", null);
    environment.advanceTime(Duration.ofHours(25));
    environment.pauseHandlers();

    environment.reset();

    assertThat(environment.getTime()).isEqualTo(TestEnvironment.DEFAULT_START_TIME);
    assertThat(client.describe("run")).isEmpty();
    client.start("run", "order", null);
    client.send("run", PAYMENT, "5 EUR");
    assertThatThrownBy(() -> getResult("run")).hasMessageContaining("is not registered");
    environment.register(ORDER);
    assertThat(getResult("run")).isEqualTo("paid 5 EUR");
  }

  @Test
  void resultOfAnOpenRunNamesAMisspelledEvent() throws Exception {
    client.start("run", "order", null);
    client.send("run", EventKey.of("paymnet", String.class), "5 EUR");

    assertThatThrownBy(() -> getResult("run"))
        .hasMessageEndingWith("unread events named [paymnet]");
  }

  @Test
  void resultOfAnOpenRunNamesTheUnregisteredWorkflowOfAChild() throws Exception {
    environment.register(
        defineWorkflow(
            "parent",
            (context, input) ->
                context.startChild("child", "inspection", null, String.class).awaitResult()));
    client.start("run", "parent", null);

    assertThatThrownBy(() -> getResult("run"))
        .hasMessageEndingWith("workflow \"inspection\" is not registered");
  }

  @Test
  void resultOfAnOpenRunSaysThatHandlersArePaused() throws Exception {
    environment.pauseHandlers();
    client.start("run", "order", null);

    assertThatThrownBy(() -> getResult("run")).hasMessageEndingWith("; handlers are paused");
  }

  @Test
  void heldRunIsListedAsOverdue() throws Exception {
    client.start("run", "order", null);
    client.holdTimeouts("run");
    assertThat(client.listRuns(RunFilter.ALL.withOverdueWait())).isEmpty();
    environment.advanceTime(Duration.ofHours(25));

    assertThat(client.listRuns(RunFilter.ALL.withOverdueWait())).hasSize(1);
  }

  @Test
  void scopeThatAwaitsKnownResultsIsDeterministic() throws Exception {
    environment.register(defineWorkflow("leg", (context, input) -> "done"));
    environment.register(
        defineWorkflow(
            "journey",
            (context, input) -> {
              var children =
                  context.startChildren(
                      List.of(new ChildRequest("leg", "leg", null)), String.class);
              context.awaitResults(children);
              String result =
                  context.scope(
                      "collect", String.class, () -> context.awaitResults(children).getFirst());
              return context.step("book", String.class, step -> result);
            }));
    client.start("run", "journey", null);

    assertThat(getResult("run")).isEqualTo("done");
  }

  @Test
  void timeoutRefusesALatePaymentEvenWhileHandlersArePaused() throws Exception {
    client.start("run", "order", null);
    environment.pauseHandlers();
    environment.advanceTime(Duration.ofHours(24));

    assertThat(((SendResult.Refused) client.send("run", PAYMENT, "5 EUR")).code())
        .isEqualTo(ErrorCode.EVENT_CLOSED);
    environment.resumeHandlers();
    assertThat(getResult("run")).isEqualTo("unpaid");
  }

  @Test
  void awaitResultOfAnOpenRunExplainsWhatItWaitsFor() {
    client.start("run", "order", null);
    client.start("other", "unknown", null);

    assertThatThrownBy(() -> getResult("run"))
        .hasMessageContaining("waits for [payment] until 2030-01-02T00:00:00Z");
    assertThatThrownBy(() -> getResult("other"))
        .hasMessageContaining("\"unknown\" is not registered");
  }

  @Test
  void clockStopsAtEachRetryOnTheWay() throws Exception {
    List<Long> attemptMillis = new ArrayList<>();
    startRun(
        (context, input) ->
            context.step(
                "call",
                String.class,
                step -> {
                  attemptMillis.add(
                      Duration.between(TestEnvironment.DEFAULT_START_TIME, environment.getTime())
                          .toMillis());
                  if (attemptMillis.size() < 4) {
                    throw new IOException("carrier is down");
                  }
                  return "booked";
                }));

    environment.advanceTime(Duration.ofMinutes(1));

    assertThat(attemptMillis).hasSize(4).startsWith(0L);
    for (int index = 0; index < 3; index++) {
      assertThat(attemptMillis.get(index + 1) - attemptMillis.get(index))
          .isBetween(500L << index, 1_000L << index);
    }
    assertThat(getResult("run")).isEqualTo("booked");
    assertThat(environment.getTime()).isEqualTo(TestEnvironment.DEFAULT_START_TIME.plusSeconds(60));
  }

  @Test
  void childrenAndSendsAreDeliveredWithoutMovingTheClock() throws Exception {
    startRun(
        (context, input) -> {
          ChildRun<String> child = context.startChild("child", "order", null, String.class);
          context.send("child", PAYMENT, "7 EUR");
          try {
            return "sequence " + context.send("absent", PAYMENT, "1 EUR");
          } catch (SendRefusedException e) {
            return child.awaitResult();
          }
        });

    assertThat(getResult("run")).isEqualTo("paid 7 EUR");
    assertThat(environment.getTime()).isEqualTo(TestEnvironment.DEFAULT_START_TIME);
  }

  @Test
  void followUpWorkflowReceivesAllUnreadEvents() {
    List<String> refunds = new ArrayList<>();
    environment.register(
        ORDER.forwardUnreadTo("refund"),
        defineWorkflow(
            "refund",
            (context, input) -> {
              for (Received<String> payment :
                  context.waitForBatch(List.of(PAYMENT), 10, WaitOptions.NO_TIMEOUT)) {
                context.step("refund", step -> refunds.add(payment.payload()));
              }
              return "refunded";
            }));

    sendDuringOutage("first", "second", "third");

    assertThat(refunds).containsExactly("second", "third");
    assertThat(client.listDeadLetters()).isEmpty();
  }

  @Test
  void deadLetterOutlivesTheRetentionUntilAcknowledged() {
    sendDuringOutage("first", "second");
    environment.advanceTime(Duration.ofDays(365));

    assertThat(client.listDeadLetters())
        .extracting(letter -> letter.event().sequence())
        .containsExactly(2L);
    client.acknowledgeDeadLetter("run", 2);
    assertThat(client.listDeadLetters()).isEmpty();
    environment.advanceTime(Duration.ofSeconds(59));
    assertThat(client.describe("run")).isPresent();
    environment.advanceTime(Duration.ofSeconds(1));
    assertThat(client.describe("run")).isEmpty();
  }

  @Test
  void cancelledHandlerCompensates() {
    List<String> steps = new ArrayList<>();
    startRun(
        (context, input) -> {
          try {
            return context.waitFor(PAYMENT).payload();
          } catch (RunCancelledException e) {
            context.step("release-stock", step -> steps.add("released"));
            throw e;
          }
        });

    client.cancel("run", "order withdrawn");

    assertThat(steps).containsExactly("released");
    assertThat(getState()).isEqualTo(RunState.CANCELLED);
  }

  @Test
  void stepCanCallTheClient() throws Exception {
    client.start("other", "order", null);

    startRun(
        (context, input) ->
            context.step(
                "pay", String.class, step -> client.send("other", PAYMENT, "9 EUR").toString()));

    assertThat(getResult("other")).isEqualTo("paid 9 EUR");
  }

  @Test
  void crashFailsTheTestWithItsStackTrace() {
    assertThatThrownBy(
            () -> startRun((context, input) -> "value " + Integer.parseInt("not a number")))
        .isInstanceOf(AssertionError.class)
        .hasMessageContainingAll("NumberFormatException", "TestEnvironmentTest");
  }

  @Test
  void incompatibleCodeParksTheRunUntilAFixIsRegistered() throws Exception {
    environment.allowTaskFailures();
    client.start("run", "order", null);
    environment.register(
        defineWorkflow("order", (context, input) -> context.step("new", String.class, step -> "")));
    client.send("run", PAYMENT, "5 EUR");
    assertThat(getState()).isEqualTo(RunState.PARKED);

    environment.register(ORDER);

    assertThat(getResult("run")).isEqualTo("paid 5 EUR");
  }

  @Test
  void endlessLoopFailsTheTest() {
    assertThatThrownBy(() -> startRun((context, input) -> context.continueAsNew(null)))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("endless loop");
  }

  @Test
  void periodicRunIsNotMistakenForAnEndlessLoop() {
    List<Instant> pollTimes = new ArrayList<>();
    startRun(
        (context, input) -> {
          context.sleep(Duration.ofSeconds(1));
          context.step("poll", step -> pollTimes.add(environment.getTime()));
          return context.continueAsNew(null);
        });

    environment.advanceTime(Duration.ofSeconds(LocalWorker.MAX_EXECUTIONS_PER_INSTANT + 1));

    assertThat(pollTimes).hasSize(LocalWorker.MAX_EXECUTIONS_PER_INSTANT + 1);
  }

  @Test
  void parallelStepsLackTheThreadLocalsOfTheHandlerAndCanUseTheClient() throws Exception {
    var tenant = new InheritableThreadLocal<String>();
    Step<String> readTenant =
        Step.of("read", String.class, step -> tenant.get() + " " + getState());
    startRun(
        (context, input) -> {
          tenant.set("tenant-1");
          return context.parallel(List.of(readTenant, readTenant)).toString();
        });
    assertThat(getResult("run")).isEqualTo("[null RUNNING, null RUNNING]");
  }

  static WorkflowDefinition<Void> defineWorkflow(String name, Workflow<Void, String> handler) {
    return WorkflowDefinition.of(name, Void.class, handler);
  }

  private void startRun(Workflow<Void, String> handler) {
    environment.register(defineWorkflow("test", handler));
    client.start("run", "test", null);
  }

  private void sendDuringOutage(String... payments) {
    environment.pauseHandlers();
    client.start("run", "order", null);
    List.of(payments).forEach(payment -> client.send("run", PAYMENT, payment));
    environment.resumeHandlers();
  }

  private String getResult(String runId) throws Exception {
    return client.awaitResult(runId, String.class, Duration.ZERO);
  }

  private RunState getState() {
    return client.describe("run").orElseThrow().state();
  }
}
