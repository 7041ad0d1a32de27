package dev.mailrun.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.tuple;

import dev.mailrun.sdk.ChangeOptions;
import dev.mailrun.sdk.ChangePage;
import dev.mailrun.sdk.ErrorCode;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.IfUnclaimed;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.ReferenceId;
import dev.mailrun.sdk.RequestRefusedException;
import dev.mailrun.sdk.ResetOptions;
import dev.mailrun.sdk.RunChange;
import dev.mailrun.sdk.workflow.TerminalException;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The change feed through the client of a test environment. */
class ChangesTest {
  private static final EventKey<String> PAYMENT = EventKey.of("payment", String.class);
  private static final EventKey<String> UNREAD = EventKey.of("unread", String.class);

  private final TestEnvironment environment = new TestEnvironment().allowTaskFailures();
  private final MailrunClient client = environment.getClient();

  private static String processOrder(WorkflowContext context) {
    String payment = context.waitFor(PAYMENT).payload();
    context.setLabel("payment", payment);
    return context.step(
        "book",
        String.class,
        step -> {
          throw new TerminalException("No capacity");
        });
  }

  @Test
  void cursorExpiresAtAResetOfTheEnvironment() throws Exception {
    String cursor = client.readChanges(null, ChangeOptions.ALL).cursor();

    environment.reset();

    assertThatExceptionOfType(RequestRefusedException.class)
        .isThrownBy(() -> client.readChanges(cursor, ChangeOptions.ALL))
        .extracting(RequestRefusedException::getCode)
        .isEqualTo(ErrorCode.CURSOR_EXPIRED);
  }

  @Test
  void eachChangeHasTheStateAndTheLabelsOfItsTime() throws Exception {
    environment.register(
        WorkflowDefinition.of("order", Void.class, (context, input) -> processOrder(context)));
    client.start("order-1", "order", null);
    ChangePage first = client.readChanges(null, ChangeOptions.ALL);
    environment.advanceTime(Duration.ofHours(1));
    client.send("order-1", UNREAD, "x", ReferenceId.of("u"));
    client.send("order-1", PAYMENT, "card", ReferenceId.of("p"));
    client.reset("order-1", ResetOptions.DEFAULT);

    ChangePage second = client.readChanges(first.cursor(), ChangeOptions.ALL);

    assertThat(first.changes())
        .extracting(RunChange::type, RunChange::labels)
        .containsExactly(tuple(RunChange.Type.STARTED, Map.of()));
    assertThat(second.changes())
        .extracting(
            change ->
                change.action().orElse(change.type().name()) + " " + change.state().orElseThrow())
        .containsExactly(
            "CLOSED FAILED",
            "DEAD_LETTER FAILED",
            "reset RUNNING",
            "CLOSED FAILED",
            "DEAD_LETTER FAILED");
    assertThat(second.changes().getFirst())
        .extracting(RunChange::labels, RunChange::time, RunChange::instanceId)
        .containsExactly(
            Map.of("payment", "card"),
            environment.getTime(),
            first.changes().getFirst().instanceId());
    assertThat(
            client
                .readChanges(second.cursor(), ChangeOptions.ALL.withWait(Duration.ofMinutes(5)))
                .changes())
        .isEmpty();
  }

  @Test
  void aRunThatParksAgainAfterAResumeHasTwoParkedChanges() throws Exception {
    environment.register(
        WorkflowDefinition.of("order", Void.class, (context, input) -> processOrder(context))
            .parkOnFailure());
    client.start("order-1", "order", null);
    client.send("order-1", PAYMENT, "card", ReferenceId.of("p"));
    client.resume("order-1");

    ChangePage page =
        client.readChanges(
            null, ChangeOptions.ALL.withTypes(RunChange.Type.PARKED, RunChange.Type.OPERATION));

    assertThat(page.changes())
        .extracting(change -> change.action().orElse(change.type().name()))
        .containsExactly("PARKED", "resume", "PARKED");
  }

  @Test
  void anEventThatNoRunClaimsIsADeadLetterOfItsKey() throws Exception {
    client.sendToKey("parcel", PAYMENT, "card", ReferenceId.of("p"), IfUnclaimed.BUFFER);
    environment.advanceTime(Duration.ofHours(25));

    assertThat(client.readChanges(null, ChangeOptions.ALL).changes())
        .extracting(RunChange::type, RunChange::runId, RunChange::state, RunChange::deadLetterCount)
        .containsExactly(
            tuple(RunChange.Type.DEAD_LETTER, "mailrun:key:parcel", Optional.empty(), 1L));
  }

  @Test
  void aCursorExpiresWithTheHistoryRetention() throws Exception {
    String cursor = client.readChanges(null, ChangeOptions.ALL).cursor();
    client.start("order-1", "order", null);
    environment.advanceTime(Duration.ofDays(4));

    assertThatExceptionOfType(RequestRefusedException.class)
        .isThrownBy(() -> client.readChanges(cursor, ChangeOptions.ALL))
        .extracting(RequestRefusedException::getCode)
        .isEqualTo(ErrorCode.CURSOR_EXPIRED);
    assertThat(client.readChanges(null, ChangeOptions.ALL).changes()).isEmpty();
  }
}
