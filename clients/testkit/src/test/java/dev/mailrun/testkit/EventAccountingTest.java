package dev.mailrun.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.sdk.DeadLetterStatus;
import dev.mailrun.sdk.ErrorCode;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.ReferenceId;
import dev.mailrun.sdk.ResendOptions;
import dev.mailrun.sdk.SendResult;
import dev.mailrun.sdk.StartResult;
import dev.mailrun.sdk.workflow.TerminalException;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class EventAccountingTest {
  private static final EventKey<Long> PAYMENT = EventKey.of("payment", Long.class);
  private static final Duration BEYOND_RETENTION = Duration.ofDays(31);

  private final TestEnvironment environment =
      new TestEnvironment()
          .register(
              WorkflowDefinition.of("echo", String.class, (context, input) -> input),
              WorkflowDefinition.of(
                  "refund", Void.class, (context, input) -> context.waitFor(PAYMENT).payload()));
  private final MailrunClient client = environment.getClient();

  @Test
  void childrenWithOneRunIdHaveTheirOwnResults() throws Exception {
    environment.register(
        WorkflowDefinition.of(
            "parent",
            Void.class,
            (context, input) -> {
              var first = context.startChild("child", "echo", "first", String.class);
              context.sleep(BEYOND_RETENTION);
              var second = context.startChild("child", "echo", "second", String.class);
              return second.awaitResult() + " " + first.awaitResult();
            }));
    client.start("run", "parent", null);
    environment.advanceTime(BEYOND_RETENTION);

    assertThat(client.awaitResult("run", String.class, Duration.ofSeconds(1)))
        .isEqualTo("second first");
  }

  @Test
  void eventOfAFailedRunShowsItsStepsAndIsResentOnceByForce() throws Exception {
    environment.register(
        WorkflowDefinition.of(
            "order",
            Void.class,
            (context, input) -> {
              context.waitFor(PAYMENT);
              context.step("book", step -> {});
              throw new TerminalException("no carrier");
            }));
    client.sendWithStart("run", PAYMENT, 950L, ReferenceId.of("r1"), "order", null);
    ResendOptions options = ResendOptions.to("refund-1").withStartWorkflow("refund");

    assertThat(client.resendDeadLetter("run", 1, options))
        .hasFieldOrPropertyWithValue("code", ErrorCode.FORCE_REQUIRED);
    assertThat(client.resendDeadLetter("run", 1, options.withForce()))
        .isEqualTo(new SendResult.Accepted(1));
    assertThat(client.resendDeadLetter("run", 1, ResendOptions.to("refund-2").withForce()))
        .hasFieldOrPropertyWithValue("code", ErrorCode.DEAD_LETTER_RESOLVED);

    assertThat(client.awaitResult("refund-1", Long.class, Duration.ofSeconds(1))).isEqualTo(950);
    assertThat(client.getEvent("run", 1).deadLetter())
        .contains(
            new DeadLetterStatus(
                DeadLetterStatus.Cause.UNFINISHED,
                Optional.empty(),
                1,
                List.of("book"),
                true,
                Optional.of("refund-1"),
                OptionalLong.of(1)));
  }

  @Test
  void startWithAnotherInputIsAConflict() {
    assertThat(client.start("run", "echo", "a")).isEqualTo(StartResult.STARTED);
    assertThat(client.start("run", "echo", "a")).isEqualTo(StartResult.ALREADY_EXISTS);
    assertThat(client.start("run", "echo", "b")).isEqualTo(StartResult.CONFLICT);
  }
}
