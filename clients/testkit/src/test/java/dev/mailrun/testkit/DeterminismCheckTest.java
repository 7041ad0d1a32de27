package dev.mailrun.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.HistoryItem;
import dev.mailrun.sdk.LoopInfo;
import dev.mailrun.sdk.TypeToken;
import dev.mailrun.sdk.workflow.Loop;
import dev.mailrun.sdk.workflow.Received;
import dev.mailrun.sdk.workflow.StepFailedException;
import dev.mailrun.sdk.workflow.TerminalException;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;

final class DeterminismCheckTest {
  private static final EventKey<String> SCAN = EventKey.of("scan", String.class);

  private record Carrier(Lock lock, List<Object> calls) {}

  private final TestEnvironment environment = new TestEnvironment();
  private final List<Object> calls = new ArrayList<>();

  @Test
  void reportsAListThatAStepFills() {
    assertDiffers(
        (context, input) -> {
          List<String> labels = new ArrayList<>();
          context.step("print", step -> labels.add("label"));
          context.step("ship", step -> calls.add(labels));
          return labels;
        },
        "step(\"print\")");
  }

  @Test
  void reportsAReferenceThatAStepSets() {
    assertDiffers(
        (context, input) -> {
          var label = new AtomicReference<String>();
          context.step("print", step -> label.set("label"));
          context.waitFor(SCAN);
          return label.get();
        },
        "step(\"print\")");
  }

  @Test
  void reportsARandomValueThatOnlyAStepUses() {
    assertDiffers(
        (context, input) -> {
          UUID paymentId = UUID.randomUUID();
          context.step("charge", step -> calls.add(paymentId));
          return null;
        },
        "java.util.UUID");
  }

  @Test
  void reportsARandomResult() {
    assertDiffers((context, input) -> Math.random(), "result");
  }

  @Test
  void reportsADeadlineFromTheSystemClock() {
    assertDiffers(
        (context, input) -> {
          context.sleepUntil(Instant.ofEpochMilli(System.currentTimeMillis()));
          return null;
        },
        "sleepUntil");
  }

  @Test
  void acceptsRecordedValuesAndChangesToObjectsOutsideTheHandler() throws Exception {
    startRun(
        (context, input) -> {
          var carrier = new Carrier(new ReentrantLock(), calls);
          Logger logger = context.logger();
          UUID id = context.randomUuid();
          Instant time = context.currentTime();
          Received<String> scan = context.waitFor(SCAN);
          try {
            context.step(
                "book",
                step -> {
                  logger.debug("Booking {} for {} at {}", id, context.runId(), time);
                  carrier.calls().add(scan.payload());
                  throw new TerminalException("full");
                });
          } catch (StepFailedException e) {
            context.step("report", step -> carrier.calls().add(e.getClass()));
          }
          return "done";
        });
    environment.getClient().send("run", SCAN, "Rotterdam");
    assertThat(environment.getClient().awaitResult("run", String.class, Duration.ZERO))
        .isEqualTo("done");
    assertThat(calls).containsExactly("Rotterdam", StepFailedException.class);
  }

  @Test
  @SuppressWarnings("ModifiedButNotUsed")
  void reportsAListThatAnIterationFills() {
    startRun(
        (context, input) -> {
          List<String> scans = new ArrayList<>();
          return context.loop(
              "track",
              Integer.class,
              0,
              count -> {
                scans.add(context.waitFor(SCAN).payload());
                return Loop.next(count + 1);
              });
        });
    assertThatThrownBy(() -> environment.getClient().send("run", SCAN, "Rotterdam"))
        .hasMessageContainingAll("not deterministic", "loop(\"track\")");
  }

  @Test
  void reportsAReferenceThatAScopeSets() {
    assertDiffers(
        (context, input) -> {
          var time = new AtomicReference<Instant>();
          context.scope("prepare", () -> time.set(context.currentTime()));
          return time.get();
        },
        "scope(\"prepare\")");
  }

  @Test
  void reportsARandomValueThatAStepOfAFinishedScopeUses() {
    assertDiffers(
        (context, input) ->
            context.scope(
                "pay",
                Boolean.class,
                () -> {
                  UUID paymentId = UUID.randomUUID();
                  return context.step("charge", Boolean.class, step -> calls.add(paymentId));
                }),
        "java.util.UUID");
  }

  @Test
  void acceptsAMutableLoopStateWhichReadersAndTheReplayerSee() {
    var listType = new TypeToken<List<String>>() {};
    Workflow<Void, Object> handler =
        (context, input) ->
            context.loop(
                "track",
                listType,
                new ArrayList<>(),
                scans -> {
                  scans.add(context.waitFor(SCAN).payload());
                  context.scope("publish", () -> context.setStatusValue(scans.size()));
                  context.step("notify", step -> calls.add(scans.size()));
                  return Loop.next(scans);
                });
    startRun(handler);
    environment.getClient().send("run", SCAN, "Rotterdam");
    environment.getClient().send("run", SCAN, "Basel");
    assertThat(calls).containsExactly(1, 2);
    LoopInfo loop = environment.getClient().describe("run").orElseThrow().loops().getFirst();
    assertThat(loop.state().decode(listType)).containsExactly("Rotterdam", "Basel");
    assertThat(environment.getClient().readHistory("run").map(HistoryItem::operation))
        .filteredOn(HistoryItem.ScopeEnd.class::isInstance)
        .extracting("name")
        .containsExactly("publish", "track", "publish", "track");
    new HistoryReplayer(WorkflowDefinition.of("order", Void.class, handler))
        .replayJson(environment.exportHistory("run"));
    Workflow<Void, Object> withoutStep =
        (context, input) ->
            context.loop(
                "track",
                listType,
                List.of(),
                scans -> Loop.next(List.of(context.waitFor(SCAN).payload())));
    var replayer = new HistoryReplayer(WorkflowDefinition.of("order", Void.class, withoutStep));
    assertThatThrownBy(() -> replayer.replayJson(environment.exportHistory("run")))
        .hasMessageContaining("departs from its history at position 1");
  }

  private void assertDiffers(Workflow<Void, Object> handler, String expectedText) {
    assertThatThrownBy(() -> startRun(handler))
        .isInstanceOf(AssertionError.class)
        .hasMessageContainingAll("not deterministic", expectedText);
  }

  private void startRun(Workflow<Void, Object> handler) {
    environment.register(WorkflowDefinition.of("order", Void.class, handler));
    environment.getClient().start("run", "order", null);
  }
}
