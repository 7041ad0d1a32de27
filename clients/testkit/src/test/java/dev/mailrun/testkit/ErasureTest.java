package dev.mailrun.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.sdk.ChangeOptions;
import dev.mailrun.sdk.ErrorCode;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.RequestRefusedException;
import dev.mailrun.sdk.RunInfo;
import dev.mailrun.sdk.RunState;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ErasureTest {
  private final TestEnvironment environment = new TestEnvironment();
  private final MailrunClient client = environment.getClient();

  /** The changes are in more rows of the feed than one command erases. */
  @Test
  void erasesARunAndItsLabelsInTheFeed() throws InterruptedException {
    environment.register(
        WorkflowDefinition.of(
            "order",
            String.class,
            (context, address) -> {
              context.sleep(Duration.ofHours(1));
              return address;
            }));
    client.start("a", "order", "1 Quay Road", Map.of("customer", "c7"));
    for (int count = 0; count < 5; count++) {
      client.holdTimeouts("a");
      environment.advanceTime(Duration.ofMinutes(1));
      client.releaseTimeouts("a");
    }
    environment.advanceTime(Duration.ofHours(1));
    RunInfo closed = client.describe("a").orElseThrow();
    assertThatThrownBy(() -> client.erase("a", closed.startedAt()))
        .isInstanceOfSatisfying(
            RequestRefusedException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.ERASE_REFUSED));

    client.erase("a", closed.closedAt().orElseThrow());

    RunInfo erased = client.describe("a").orElseThrow();
    assertThat(erased.state()).isEqualTo(RunState.COMPLETED);
    assertThat(erased.erasedAt()).isPresent();
    assertThat(erased.input()).isEmpty();
    assertThat(erased.result()).isEmpty();
    assertThat(erased.labels()).isEmpty();
    assertThat(client.readChanges(null, ChangeOptions.ALL).changes())
        .hasSize(13)
        .allMatch(change -> change.labels().isEmpty());
  }
}
