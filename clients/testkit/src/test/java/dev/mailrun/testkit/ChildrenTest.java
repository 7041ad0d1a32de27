package dev.mailrun.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.Limits;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.RunState;
import dev.mailrun.sdk.workflow.ChildFailedException;
import dev.mailrun.sdk.workflow.ChildRequest;
import dev.mailrun.sdk.workflow.ChildRun;
import dev.mailrun.sdk.workflow.Loop;
import dev.mailrun.sdk.workflow.ParentClosePolicy;
import dev.mailrun.sdk.workflow.Received;
import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.sdk.workflow.WaitOutcome;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class ChildrenTest {
  private static final EventKey<String> DONE = EventKey.of("done", String.class);
  private static final EventKey<String> CHANGE = EventKey.of("change", String.class);
  private static final WaitOptions ONE_HOUR = WaitOptions.timeout(Duration.ofHours(1));

  private final TestEnvironment environment = new TestEnvironment();
  private final MailrunClient client = environment.getClient();

  private void startParent(Function<WorkflowContext, String> handler) {
    environment.register(
        WorkflowDefinition.of(
            "leg", Void.class, (context, input) -> context.waitFor(DONE).payload()),
        WorkflowDefinition.of("parent", Void.class, (context, input) -> handler.apply(context)));
    client.start("parent", "parent", null);
  }

  private static ChildRun<String> startLeg(WorkflowContext context, String runId) {
    return context.startChild(runId, "leg", null, String.class);
  }

  private static String format(WaitOutcome<String> outcome) {
    return outcome instanceof Received<String> event ? event.payload() : "timeout";
  }

  private String getResult() throws Exception {
    return client.awaitResult("parent", String.class, Duration.ZERO);
  }

  @Test
  void parentCancelsAChildThatTakesTooLong() throws Exception {
    startParent(
        context -> {
          ChildRun<String> child = startLeg(context, "x".repeat(Limits.MAX_NAME_BYTES));
          String first = format(context.waitFor(child.outcomeKey(), ONE_HOUR));
          child.cancel();
          try {
            return context.waitFor(child.outcomeKey()).payload();
          } catch (ChildFailedException e) {
            return first + ", cancelled: " + e.isCancelled();
          }
        });

    environment.advanceTime(Duration.ofHours(1));

    assertThat(getResult()).isEqualTo("timeout, cancelled: true");
  }

  @Test
  void loopReadsEachOutcomeOnceAmongEvents() throws Exception {
    startParent(
        context -> {
          ChildRun<String> first = startLeg(context, "a");
          var keys = List.of(first.outcomeKey(), startLeg(context, "b").outcomeKey(), CHANGE);
          String read =
              context.loop(
                  "read",
                  String.class,
                  "",
                  state -> {
                    String next = state + format(context.waitForAny(keys, ONE_HOUR)) + " ";
                    return next.contains("timeout") ? Loop.exit(next) : Loop.next(next);
                  });
          context.sleep(Duration.ofSeconds(1));
          return read + first.awaitResult() + format(context.waitFor(first.outcomeKey(), ONE_HOUR));
        });

    client.send("b", DONE, "B");
    client.send("parent", CHANGE, "change");
    client.send("a", DONE, "A");
    environment.advanceTime(Duration.ofMinutes(61));

    assertThat(getResult()).isEqualTo("B change A timeout AA");
  }

  @Test
  void batchReturnsOutcomesAndEventsInMailboxOrder() throws Exception {
    startParent(
        context -> {
          var keys = List.of(CHANGE, startLeg(context, "a").outcomeKey());
          context.waitFor(DONE);
          return context.waitForBatch(keys, 10, ONE_HOUR).stream()
              .map(Received::payload)
              .toList()
              .toString();
        });

    client.send("a", DONE, "A");
    client.send("parent", CHANGE, "change");
    client.send("parent", DONE, "");

    assertThat(getResult()).isEqualTo("[A, change]");
  }

  @Test
  void keyIgnoresTheOutcomeOfAnEarlierChildWithItsRunId() throws Exception {
    startParent(
        context -> {
          EventKey<String> earlier = startLeg(context, "a").outcomeKey();
          context.sleep(Duration.ofDays(31));
          EventKey<String> later = startLeg(context, "a").outcomeKey();
          return format(context.waitFor(later, ONE_HOUR))
              + " "
              + format(context.waitFor(earlier, ONE_HOUR))
              + " "
              + format(context.waitFor(later, ONE_HOUR));
        });

    client.send("a", DONE, "first");
    environment.advanceTime(Duration.ofDays(31).plusHours(1));
    client.send("a", DONE, "second");

    assertThat(getResult()).isEqualTo("timeout first second");
  }

  @Test
  void terminationCascadesThroughPolicies() {
    environment.register(
        WorkflowDefinition.of(
            "tree",
            Integer.class,
            (context, depth) -> {
              if (depth > 0) {
                var request = new ChildRequest(context.runId() + "/c", "tree", depth - 1);
                context.startChild(
                    request.withParentClosePolicy(ParentClosePolicy.CANCEL), String.class);
              }
              return context.waitFor(DONE).payload();
            }));
    client.start("root", "tree", 2);

    client.terminate("root", "");

    assertThat(client.describe("root/c/c").orElseThrow().state()).isEqualTo(RunState.CANCELLED);
  }
}
