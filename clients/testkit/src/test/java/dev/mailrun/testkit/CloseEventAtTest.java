package dev.mailrun.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.sdk.ErrorCode;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.RunFailedException;
import dev.mailrun.sdk.SendResult;
import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class CloseEventAtTest {
  private static final EventKey<String> CHANGE = EventKey.of("change", String.class);
  private static final Duration DAY = Duration.ofDays(1);

  private final TestEnvironment environment = new TestEnvironment();
  private final MailrunClient client = environment.getClient();

  private void startRun(Function<WorkflowContext, Object> rest) {
    environment.register(
        WorkflowDefinition.of(
            "shipment",
            Void.class,
            (context, input) -> {
              context.closeEventAt(CHANGE, context.startedAt().plus(DAY));
              return rest.apply(context);
            }));
    client.start("run", "shipment", null);
  }

  @Test
  void nameClosesWhileTheHandlerSleeps() throws Exception {
    startRun(
        context -> {
          context.sleep(DAY.multipliedBy(2));
          return context.waitForBatch(List.of(CHANGE), 10, WaitOptions.NO_TIMEOUT).size();
        });

    environment.advanceTime(DAY.minusMillis(1));
    assertThat(client.send("run", CHANGE, "Oslo")).isEqualTo(new SendResult.Accepted(1));
    environment.advanceTime(Duration.ofMillis(1));
    assertThat(client.send("run", CHANGE, "Bergen"))
        .isInstanceOfSatisfying(
            SendResult.Refused.class,
            refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.EVENT_CLOSED));
    environment.advanceTime(DAY);
    assertThat(client.awaitResult("run", Integer.class, Duration.ZERO)).isEqualTo(1);
  }

  @Test
  void waitThatCannotReturnATimeoutThrowsWhenItsNameCloses() {
    startRun(context -> context.waitFor(CHANGE).payload());

    environment.advanceTime(DAY);

    assertThatThrownBy(() -> client.awaitResult("run", String.class, Duration.ZERO))
        .isInstanceOf(RunFailedException.class)
        .hasMessageContaining("\"change\" is closed");
  }
}
