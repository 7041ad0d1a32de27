package dev.mailrun.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.sdk.EncodedValue;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.PayloadDecodeException;
import dev.mailrun.sdk.RunInfo;
import dev.mailrun.sdk.RunState;
import dev.mailrun.sdk.workflow.Received;
import dev.mailrun.sdk.workflow.ReplayAssumption;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a handler gets when a payload does not fit its type, before or after a deploy. */
final class PayloadTypeChangeTest {
  private static final EventKey<Void> DONE = EventKey.of("done", Void.class);

  enum Currency {
    EUR
  }

  record Payment(long cents) {}

  record EuroPayment(long cents, Currency currency) {}

  record AnyPayment(long cents, String currency) {}

  record RenamedPayment(long amount) {}

  private final TestEnvironment environment = new TestEnvironment().allowTaskFailures();
  private final MailrunClient client = environment.getClient();

  @ParameterizedTest
  @ValueSource(strings = {"", "null", "{\"cents\":9.99}", "{\"amount\":950}"})
  void skippedEventBecomesADeadLetter(String json) {
    startRun(defineOrder(Payment.class));
    sendPayment(json);
    sendPayment("{\"cents\":5}");
    assertThat(finishRun()).contains("Cannot decode").endsWith("Payment[cents=5]]");
    assertThat(client.listDeadLetters().map(letter -> letter.event().sequence()))
        .containsExactly(1L);
  }

  @Test
  void caughtErrorReplaysAsItselfAfterTheTypeIsWidened() {
    startRun(defineOrder(EuroPayment.class));
    sendPayment("{\"cents\":1,\"currency\":\"CHF\"}");
    sendPayment("{\"cents\":2,\"currency\":\"EUR\"}");
    new HistoryReplayer(defineOrder(AnyPayment.class)).replayJson(environment.exportHistory("run"));
    environment.register(defineOrder(AnyPayment.class));
    assertThat(finishRun()).contains("EuroPayment", "currency", "CHF", "AnyPayment[cents=2");
  }

  @Test
  void eventThatNoLongerDecodesParksTheRunDespiteTheCatch() {
    startRun(defineOrder(AnyPayment.class));
    sendPayment("{\"cents\":1,\"currency\":\"CHF\"}");
    assertDeployParksRun(defineOrder(EuroPayment.class), "event 1", "currency");
    environment.register(defineOrder(AnyPayment.class));
    assertThat(getResult()).isEqualTo("[AnyPayment[cents=1, currency=CHF]]");
  }

  @Test
  void uncaughtErrorIsNotRecordedSoFixedCodeDecodesTheEvent() {
    startRun(defineUnguardedOrder(EuroPayment.class));
    sendPayment("{\"cents\":1,\"currency\":\"CHF\"}");
    environment.advanceTime(Duration.ofHours(1));
    assertParked("currency");
    environment.register(defineUnguardedOrder(AnyPayment.class));
    assertThat(getResult()).contains("CHF");
    assertThat(client.listDeadLetters()).isEmpty();
  }

  @Test
  void eventThatAStepSkipsBecomesADeadLetter() {
    startRun(
        define(
            (context, input) -> {
              Received<Payment> event = context.waitFor(EventKey.of("payment", Payment.class));
              long cents = context.step("book", Long.class, step -> getCentsOrZero(event));
              context.waitFor(DONE);
              return "booked " + cents;
            }));
    sendPayment("{}");
    assertThat(finishRun()).isEqualTo("booked 0");
    assertThat(client.listDeadLetters()).hasSize(1);
  }

  @Test
  void recordedStepResultThatTheNewTypeCannotHoldParksTheRun() {
    startRun(defineQuote(Payment.class, new Payment(4200)));
    assertDeployParksRun(
        defineQuote(RenamedPayment.class, new RenamedPayment(1)), "step \"quote\"", "amount");
    environment.register(defineQuote(Payment.class, new Payment(1)));
    assertThat(getResult()).isEqualTo("Payment[cents=4200]");
  }

  @Test
  void inputWithAFieldThatTheTypeLacksParksTheRun() {
    environment.register(
        WorkflowDefinition.of(
            "order",
            Payment.class,
            (context, input) -> {
              context.waitFor(DONE);
              return context.continueAsNew(input);
            }));
    client.start("run", "order", new AnyPayment(5, "CHF"));
    client.send("run", DONE, null);
    assertParked("the input", "currency");
    environment.register(
        WorkflowDefinition.of("order", AnyPayment.class, (context, input) -> input.currency()));
    assertThat(getResult()).isEqualTo("CHF");
  }

  @Test
  void stepResultThatWouldChangeParksTheRunAfterOneAttempt() {
    var attemptCount = new AtomicInteger();
    startRun(
        define(
            (context, input) -> {
              try {
                return context.step(
                    "quote",
                    Map.class,
                    step -> Map.of("cents", (long) attemptCount.incrementAndGet()));
              } catch (RuntimeException e) {
                return "caught";
              }
            }));
    assertParked("step \"quote\"", "java.util.Map", "cents", "java.lang.Long");
    assertThat(attemptCount).hasValue(1);
    environment.register(defineQuote(Payment.class, new Payment(1)));
    assertThat(finishRun()).isEqualTo("Payment[cents=1]");
  }

  @Test
  void nextInputThatWouldChangeParksTheRun() {
    environment.register(
        WorkflowDefinition.of(
            "order",
            Map.class,
            (context, input) -> input == null ? context.continueAsNew(Map.of("cents", 5L)) : ""));
    client.start("run", "order", null);
    assertParked("continueAsNew", "cents");
  }

  /** The files were exported by version 1 of the test kit, from {@link #defineOrder}. */
  @Test
  void version1HistoryReplaysAnErrorOnlyIfLenientDecodingFailsToo() throws IOException {
    WorkflowDefinition<Void> order =
        defineOrder(Payment.class).withAssumption(ReplayAssumption.NO_SHARED_VALUES, runId -> true);
    Path skippedPayment = Path.of("src/test/resources/version-1-skipped-payment.json");
    assertThatThrownBy(() -> new HistoryReplayer(order).replay(skippedPayment))
        .hasMessageContaining("TYPES_UNCHANGED_SINCE_0_1_0");

    var replayer =
        new HistoryReplayer(
            order.withAssumption(ReplayAssumption.TYPES_UNCHANGED_SINCE_0_1_0, runId -> true));
    replayer.replay(skippedPayment);
    assertThatThrownBy(
            () -> replayer.replay(Path.of("src/test/resources/version-1-rounded-payment.json")))
        .isInstanceOf(AssertionError.class)
        .hasMessageContainingAll("event 1", "cents");
  }

  private static WorkflowDefinition<Void> defineOrder(Class<?> paymentType) {
    return define(
        (context, input) -> {
          List<Object> outcomes = new ArrayList<>();
          while (true) {
            Received<?> event = context.waitFor(EventKey.of("payment", paymentType));
            try {
              outcomes.add(event.payload());
              break;
            } catch (PayloadDecodeException e) {
              outcomes.add(e.getMessage());
            }
          }
          context.step("ship", step -> {});
          context.waitFor(DONE);
          return outcomes.toString();
        });
  }

  private static WorkflowDefinition<Void> defineUnguardedOrder(Class<?> paymentType) {
    return define(
        (context, input) -> {
          Received<?> event = context.waitFor(EventKey.of("payment", paymentType));
          context.step("acknowledge", step -> {});
          return event.payload().toString();
        });
  }

  private static <T> WorkflowDefinition<Void> defineQuote(Class<T> type, T quote) {
    return define(
        (context, input) -> {
          T recorded = context.step("quote", type, step -> quote);
          context.waitFor(DONE);
          return recorded.toString();
        });
  }

  private static WorkflowDefinition<Void> define(Workflow<Void, Object> handler) {
    return WorkflowDefinition.of("order", Void.class, handler);
  }

  private static long getCentsOrZero(Received<Payment> event) {
    try {
      return event.payload().cents();
    } catch (PayloadDecodeException e) {
      return 0;
    }
  }

  private void startRun(WorkflowDefinition<?> workflow) {
    environment.register(workflow);
    client.start("run", "order", null);
  }

  private void sendPayment(String json) {
    client.send(
        "run",
        EventKey.of("payment", EncodedValue.class),
        EncodedValue.ofBytes(json.getBytes(UTF_8), EncodedValue.JSON_CONTENT_TYPE));
  }

  private String finishRun() {
    client.send("run", DONE, null);
    return getResult();
  }

  private String getResult() {
    RunInfo run = client.describe("run").orElseThrow();
    assertThat(run.state()).as("%s", run.failure()).isEqualTo(RunState.COMPLETED);
    return run.result().orElseThrow().decode(String.class);
  }

  private void assertDeployParksRun(WorkflowDefinition<?> workflow, String... expectedTexts) {
    String history = environment.exportHistory("run");
    assertThatThrownBy(() -> new HistoryReplayer(workflow).replayJson(history))
        .isInstanceOf(AssertionError.class)
        .hasMessageContainingAll(expectedTexts);
    environment.register(workflow);
    client.send("run", DONE, null);
    assertParked(expectedTexts);
  }

  private void assertParked(String... expectedTexts) {
    RunInfo run = client.describe("run").orElseThrow();
    assertThat(run.state()).isEqualTo(RunState.PARKED);
    assertThat(run.failure().orElseThrow().message()).contains(expectedTexts);
  }
}
