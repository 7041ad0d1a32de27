package dev.mailrun.cli.compatibility;

import static dev.mailrun.cli.TestCluster.TIMEOUT;
import static dev.mailrun.cli.compatibility.FixtureWorkflows.AMOUNT;
import static dev.mailrun.cli.compatibility.FixtureWorkflows.NOTE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cli.TestCluster;
import dev.mailrun.sdk.DeadLetterInfo;
import dev.mailrun.sdk.ErrorCode;
import dev.mailrun.sdk.KeySendResult;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.ReferenceId;
import dev.mailrun.sdk.ResetOptions;
import dev.mailrun.sdk.SendResult;
import java.util.List;
import java.util.Optional;

/** Continues the runs of {@link FeatureWriter}, in an opened or a restored cluster. */
record FeatureChecks(TestCluster cluster, MailrunClient client) {
  void checkAndFinishRuns() throws Exception {
    checkDuplicates();
    checkDeadLetterOfKey();
    assertThat(client.describe("limited").orElseThrow().limitWait()).isPresent();
    assertThat(client.send("subscriber-1", NOTE, "late"))
        .isInstanceOfSatisfying(
            SendResult.Refused.class,
            refused -> assertThat(refused.code()).isEqualTo(ErrorCode.EVENT_CLOSED));
    try (var _ = Fixture.startWorker(cluster, "later", FeatureWorkflows.LATER_BUILD)) {
      checkKeysDeliver();
      checkChildEndsWithItsParent();
      client.reset("declined", ResetOptions.DEFAULT);
      assertThat(client.awaitResult("declined", Integer.class, TIMEOUT)).isEqualTo(6);
      // The request of a new run raises the rate for the one that waits.
      client.start("later-limited", "limited", 1);
      assertThat(client.awaitResult("limited", Integer.class, TIMEOUT)).isEqualTo(8);
    }
  }

  private void checkDuplicates() {
    for (String runId : List.of("holder", "former-holder", "erased", "erased-in-log")) {
      assertThat(client.sendToKey("key/" + runId, AMOUNT, 5, ReferenceId.of("first")))
          .isEqualTo(new KeySendResult.Duplicate(Optional.of(runId), 1, false));
    }
    assertThat(client.sendToKey("container", AMOUNT, 3, ReferenceId.of("scan")))
        .isInstanceOfSatisfying(
            KeySendResult.Duplicate.class, duplicate -> assertThat(duplicate.conflict()).isTrue());
  }

  private void checkDeadLetterOfKey() {
    String runId = "mailrun:key:container";
    DeadLetterInfo letter =
        client.listDeadLetters().filter(each -> each.runId().equals(runId)).findAny().orElseThrow();
    client.acknowledgeDeadLetter(runId, letter.event().sequence());
  }

  private void checkKeysDeliver() throws Exception {
    var request =
        client.requestToKey("key/holder", AMOUNT, 7, ReferenceId.of("next"), String.class, TIMEOUT);
    assertThat(request.reply().value())
        .isEqualTo("{tenant=acme} 5{hop=1}@key/holder 7{}@key/holder");

    client.sendToKey("container", AMOUNT, 0, ReferenceId.of("last"));
    for (String runId : List.of("subscriber-0", "subscriber-1")) {
      assertThat(client.awaitResult(runId, String.class, TIMEOUT)).isEqualTo("{} 2{}@container");
    }
    // The note was still unread.
    client.acknowledgeDeadLetter("subscriber-0", 1);

    client.start("later-holder", "holder", 0);
    TestCluster.waitUntil(
        "the buffered event arrives",
        () -> client.listEvents("later-holder").findAny().isPresent());
    assertThat(client.awaitReply("later-holder", 1, String.class, TIMEOUT).value())
        .isEqualTo("{} 8{hop=2}@key/later-holder");
  }

  private void checkChildEndsWithItsParent() throws Exception {
    client.send("parent", AMOUNT, 0);
    assertThat(cluster.getHttp(0).waitForClose("parent-child").at("/failure/type").asText())
        .isEqualTo("Terminated");
  }
}
