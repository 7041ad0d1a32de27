package dev.mailrun.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.HistoryItem;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.RequestRefusedException;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.util.Iterator;
import org.junit.jupiter.api.Test;

final class HistoryPagingTest {
  private static final EventKey<Void> NEXT = EventKey.of("next", Void.class);
  private static final int MARKER_COUNT = 1_500;

  @Test
  void streamFailsInsteadOfContinuingInTheNextGeneration() {
    var workflow =
        WorkflowDefinition.of(
            "long",
            Void.class,
            (context, input) -> {
              for (int index = 0; index < MARKER_COUNT; index++) {
                context.newRandom();
              }
              context.waitFor(NEXT);
              return context.continueAsNew(null);
            });
    MailrunClient client = new TestEnvironment().register(workflow).getClient();
    client.start("run", "long", null);
    Iterator<HistoryItem> history = client.readHistory("run").iterator();
    history.next();
    client.send("run", NEXT, null);
    assertThatThrownBy(() -> history.forEachRemaining(item -> {}))
        .isInstanceOf(RequestRefusedException.class)
        .hasMessageContaining("read it again");
    assertThat(client.readHistory("run")).hasSize(MARKER_COUNT + 1);
  }
}
