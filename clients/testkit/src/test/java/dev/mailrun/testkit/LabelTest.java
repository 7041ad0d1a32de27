package dev.mailrun.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.ReferenceId;
import dev.mailrun.sdk.RunFilter;
import dev.mailrun.sdk.RunInfo;
import dev.mailrun.sdk.RunState;
import dev.mailrun.sdk.workflow.ChildRequest;
import dev.mailrun.sdk.workflow.Loop;
import dev.mailrun.sdk.workflow.TerminalException;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class LabelTest {
  private static final EventKey<String> SCAN = EventKey.of("scan", String.class);

  private final TestEnvironment environment = new TestEnvironment();
  private final MailrunClient client = environment.getClient();
  private final List<String> executedSteps = new ArrayList<>();

  private void register(String workflow, Consumer<WorkflowContext> handler) {
    environment.register(
        WorkflowDefinition.of(
            workflow,
            Void.class,
            (context, input) -> {
              handler.accept(context);
              return "done";
            }));
  }

  private RunInfo describeRun(String runId) {
    return client.describe(runId).orElseThrow();
  }

  private List<String> findRunIds(RunFilter filter) {
    List<String> runIds = client.listRuns(filter).map(RunInfo::runId).sorted().toList();
    assertThat(client.countRuns(filter)).isEqualTo(runIds.size());
    return runIds;
  }

  @Test
  void replaysAndSkippedIterationsKeepTheLatestLabels() {
    register(
        "w",
        context -> {
          context.setLabel("port", "none");
          context.setLabel("new", "");
          context.loop(
              "scans",
              Integer.class,
              0,
              count -> {
                String port = context.waitFor(SCAN).payload();
                if (!port.isEmpty()) {
                  context.setLabel("port", port);
                  context.removeLabel("new");
                }
                return Loop.next(count + 1);
              });
        });
    client.start("a", "w", null, Map.of("customer", "acme"));
    assertThat(describeRun("a").labels())
        .isEqualTo(Map.of("customer", "acme", "port", "none", "new", ""));

    List.of("nl:rtm", "", "").forEach(port -> client.send("a", SCAN, port));

    assertThat(client.listRuns(RunFilter.ALL.withLabel("port", "nl:rtm")))
        .singleElement()
        .extracting(RunInfo::labels)
        .isEqualTo(Map.of("customer", "acme", "port", "nl:rtm"));
    assertThat(findRunIds(RunFilter.ALL.withLabel("new", ""))).isEmpty();
  }

  @Test
  void labelIsDurableBeforeTheNextStepStarts() {
    environment.allowTaskFailures();
    register(
        "w",
        context -> {
          context.setLabel("stage", "booking");
          context.step(
              "book",
              String.class,
              step -> {
                throw new LinkageError("fails the task before it records anything");
              });
        });

    client.start("a", "w", null);

    assertThat(describeRun("a").labels()).containsEntry("stage", "booking");
  }

  @Test
  void childrenAndSendsWithStartHaveTheirOwnLabels() {
    register("leaf", context -> context.waitFor(SCAN));
    register(
        "parent",
        context ->
            context.startChildren(
                List.of(
                    new ChildRequest("first", "leaf", null),
                    new ChildRequest("second", "leaf", null).withLabels(Map.of("kind", "box"))),
                String.class));

    client.start("parent", "parent", null, Map.of("kind", "order"));
    client.sendWithStart(
        "sent", SCAN, "", ReferenceId.of("r"), "leaf", null, Map.of("kind", "box"));

    RunFilter boxes = RunFilter.ALL.withLabel("kind", "box");
    assertThat(findRunIds(boxes)).containsExactly("second", "sent");
    assertThat(findRunIds(boxes.withWaitFor("scan"))).containsExactly("second");
    assertThat(describeRun("first").labels()).isEmpty();
  }

  @Test
  void filtersSelectByFailureRetryAndClosingTime() {
    register(
        "failing",
        context -> {
          throw new TerminalException("no carrier");
        });
    register(
        "retrying",
        context ->
            context.step(
                "book",
                String.class,
                step -> {
                  throw new IllegalStateException("the carrier is down");
                }));
    client.start("early", "failing", null);
    Instant firstClose = describeRun("early").closedAt().orElseThrow();
    environment.advanceTime(Duration.ofSeconds(1));
    client.start("late", "failing", null);
    client.start("retrying", "retrying", null);

    assertThat(findRunIds(RunFilter.ALL.withFailureType(TerminalException.class.getName())))
        .containsExactly("early", "late");
    assertThat(findRunIds(RunFilter.ALL.withCloseAfter(firstClose))).containsExactly("late");
    assertThat(findRunIds(RunFilter.ALL.withCloseBefore(firstClose.plusMillis(1))))
        .containsExactly("early");
    assertThat(findRunIds(RunFilter.ALL.withRetryingStep("book"))).containsExactly("retrying");
  }

  @Test
  void seventeenthLabelParksTheRunWithoutRepeatingItsStep() {
    assertParksUntilFixed(17, "17 labels");
  }

  @Test
  void excessiveChangesParkTheRunWithoutRepeatingItsStep() {
    assertParksUntilFixed(129, "more than 128 labels");
  }

  private void assertParksUntilFixed(int labelCount, String cause) {
    int[] count = {labelCount};
    environment.allowTaskFailures();
    register(
        "w",
        context -> {
          context.step("charge", Boolean.class, step -> executedSteps.add("charge"));
          for (int index = 0; index < count[0]; index++) {
            context.setLabel("n" + index, "v");
          }
          context.step("book", Boolean.class, step -> executedSteps.add("book"));
        });
    client.start("a", "w", null);
    environment.advanceTime(Duration.ofMinutes(1));
    assertThat(describeRun("a").state()).isEqualTo(RunState.PARKED);
    assertThat(describeRun("a").failure().orElseThrow().message()).contains(cause);
    assertThat(describeRun("a").labels()).isEmpty();

    count[0] = 16;
    client.resume("a");

    assertThat(describeRun("a").state()).isEqualTo(RunState.COMPLETED);
    assertThat(describeRun("a").labels()).hasSize(16);
    assertThat(executedSteps).containsExactly("charge", "book");
  }

  @Test
  void labelFollowsMoreEntriesThanOneCommitHolds() {
    register(
        "w",
        context -> {
          for (int index = 0; index < 25_000; index++) {
            context.currentTime();
            if (index == 15_000) {
              context.setLabel("a", "b");
            }
          }
        });

    client.start("a", "w", null);

    assertThat(describeRun("a").state()).isEqualTo(RunState.COMPLETED);
    assertThat(describeRun("a").labels()).containsEntry("a", "b");
  }

  @Test
  void invalidLabelsAreRejected() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.start("a", "w", null, Map.of("a:b", "c")))
        .withMessageContaining("colon");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> RunFilter.ALL.withLabel("a", "v".repeat(513)))
        .withMessageContaining("513 bytes");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new ChildRequest("a", "w", null).withLabels(Map.of("", "c")));
  }
}
