package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mailrun.cli.TestHttp.Reply;
import dev.mailrun.protocol.Limits;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The semantics of sends, waits and run closure, through HTTP on three node processes. */
class RunSemanticsTest {
  /** No worker hosts this workflow, so its runs stay open and read nothing. */
  private static final String IDLE = "idle";

  @TempDir static Path directory;
  private static TestCluster cluster;
  private static TestHttp first;
  private static TestHttp second;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(directory, 3, 1, "--run-quota=3MiB");
    first = cluster.getHttp(0);
    second = cluster.getHttp(1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Nested
  class Sends {
    @Test
    void startIsIdempotentOnTheRunId() throws Exception {
      assertThat(first.startRun("start", IDLE, "1").summary()).isEqualTo("201 started");
      assertThat(second.startRun("start", IDLE, "1").text()).contains("\"conflict\":false");
      Reply conflicting = second.startRun("start", IDLE, "2");
      assertThat(conflicting.summary()).isEqualTo("200 already_exists");
      assertThat(conflicting.json().path("conflict").asBoolean()).isTrue();
      assertThat(second.describeRun("start").path("input").asInt()).isEqualTo(1);
    }

    @Test
    void sequencesFollowRealTimeAcrossNodes() throws Exception {
      first.startRun("order", IDLE, "null");
      for (int sequence = 1; sequence <= 9; sequence++) {
        Reply reply = cluster.getHttp(sequence % 3).send("order", "a", "r" + sequence, "x");
        assertThat(reply.summary()).isEqualTo("202 accepted");
        assertThat(reply.json().path("sequence").asInt()).isEqualTo(sequence);
        JsonNode run = cluster.getHttp((sequence + 1) % 3).describeRun("order");
        assertThat(run.path("eventCount").asInt()).isEqualTo(sequence);
      }
      assertThat(first.readAllPages("/v1/runs/order/events?pageSize=2", "events"))
          .extracting(event -> event.path("sequence").asInt())
          .containsExactly(1, 2, 3, 4, 5, 6, 7, 8, 9);
    }

    @Test
    void oneReferenceIdThroughAllNodesAtOnceAddsOneEvent() throws Exception {
      first.startRun("simultaneous", IDLE, "null");
      List<Reply> replies =
          runConcurrently(
              IntStream.range(0, 24)
                  .<Callable<Reply>>mapToObj(
                      index -> () -> cluster.getHttp(index % 3).send("simultaneous", "a", "r", "x"))
                  .toList());
      assertThat(replies).allMatch(reply -> reply.json().path("sequence").asInt() == 1);
      assertThat(replies).filteredOn(reply -> reply.status() == 202).hasSizeLessThanOrEqualTo(1);
      assertThat(first.listEventField("simultaneous", "referenceId")).containsExactly("r");
    }

    @Test
    void aRetryIsADuplicateEvenAfterTheRunHasClosed() throws Exception {
      first.startWaits("retry", "{'name': 'a'}");
      first.send("retry", "a", "r", "x");
      assertThat(first.waitForOutcomes("retry")).containsExactly("r");

      assertThat(second.send("retry", "a", "r", "x").text())
          .isEqualTo(
              "{\"outcome\":\"duplicate\",\"sequence\":1,\"conflict\":false,"
                  + "\"runStatus\":\"completed\"}");
      assertThat(second.send("retry", "a", "r", "y").json().path("conflict").asBoolean()).isTrue();
      assertThat(second.send("retry", "b", "r", "x").json().path("conflict").asBoolean()).isTrue();
      assertThat(second.send("retry", "a", "new", "x").summary()).isEqualTo("409 run_closed");
    }

    @Test
    void sendsWithoutAReferenceIdAreDistinct() throws Exception {
      first.startRun("generated", IDLE, "null");
      String id1 =
          first.post("/v1/runs/generated/events/a", "x").json().path("referenceId").asText();
      String id2 =
          first.post("/v1/runs/generated/events/a", "x").json().path("referenceId").asText();
      assertThat(first.listEventField("generated", "referenceId")).containsExactly(id1, id2);
    }

    @Test
    void aSendToAnUnknownRunDoesNotUseUpItsReferenceId() throws Exception {
      assertThat(first.send("later", "a", "r", "x").summary()).isEqualTo("404 run_not_found");
      assertThat(first.get("/v1/runs/later").summary()).isEqualTo("404 run_not_found");
      first.startRun("later", IDLE, "null");
      assertThat(first.send("later", "a", "r", "x").summary()).isEqualTo("202 accepted");
    }

    @Test
    void sendWithStartIsIdempotent() throws Exception {
      String target = "/v1/runs/with-start/events/payment?startWorkflow=shipment&referenceId=r";
      assertThat(first.post(target, "{}").summary()).isEqualTo("202 accepted");
      assertThat(second.post(target, "{}").summary()).isEqualTo("200 duplicate");
      assertThat(second.waitForOpenWait("with-start").at("/names/0").asText()).isEqualTo("customs");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/b%c+d:e f?#", "..", "Grüße 世界 🚚", "a\u0000\nb"})
    void idsAndNamesAreAnyText(String text) throws Exception {
      assertThat(first.startRun(text, IDLE, "null").status()).isEqualTo(201);
      String encoded = TestHttp.encode(text);
      second.post("/v1/runs/" + encoded + "/events/" + encoded + "?referenceId=" + encoded, "");
      assertThat(first.describeRun(text).path("runId").asText()).isEqualTo(text);
      assertThat(first.listEventField(text, "name")).containsExactly(text);
      assertThat(first.listEventField(text, "referenceId")).containsExactly(text);
    }

    @Test
    void namesAreLimitedTo512Bytes() throws Exception {
      String longest = "é".repeat(256);
      assertThat(first.startRun(longest, IDLE, "null").status()).isEqualTo(201);
      assertThat(first.send(longest, longest, "r".repeat(512), "").status()).isEqualTo(202);
      assertThat(first.startRun(longest + "x", IDLE, "null").status()).isEqualTo(400);
      assertThat(first.send(longest, "a", "r".repeat(513), "").status()).isEqualTo(400);
    }

    @Test
    void payloadsAreStoredByteForByteUpToTheLimitAndTheQuota() throws Exception {
      first.startRun("large", IDLE, "null");
      byte[] payload = new byte[Limits.MAX_PAYLOAD_BYTES];
      new Random(1).nextBytes(payload);
      String target = "/v1/runs/large/events/a";
      assertThat(first.request("POST", target, new byte[payload.length + 1]).summary())
          .isEqualTo("413 payload_too_large");
      assertThat(first.request("POST", target, payload, "Content-Type", "image/png").status())
          .isEqualTo(202);

      Reply stored = second.get("/v1/runs/large/events/1/payload");
      assertThat(stored.response().body()).isEqualTo(payload);
      assertThat(stored.response().headers().firstValue("Content-Type")).hasValue("image/png");
      assertThat(second.get("/v1/runs/large/events/2/payload").summary())
          .isEqualTo("404 event_not_found");

      var summaries = new ArrayList<String>();
      for (int index = 0; index < 3; index++) {
        summaries.add(first.request("POST", target, payload).summary());
      }
      assertThat(summaries).startsWith("202 accepted").endsWith("413 quota_exceeded");
    }
  }

  @Nested
  class Waits {
    @Test
    void waitsReadEachNameInMailboxOrderEvenWhenOverdue() throws Exception {
      first.startWaits(
          "mailbox",
          "{'name': 'go'}",
          "{'name': 'a', 'timeoutMs': 0}",
          "{'name': 'b', 'deadline': 1}",
          "{'name': 'a', 'timeoutMs': 0}",
          "{'name': 'a', 'timeoutMs': 0}");
      for (String referenceId : List.of("b1", "a1", "a2")) {
        second.send("mailbox", referenceId.substring(0, 1), referenceId, "");
      }
      second.send("mailbox", "go", "go", "");
      assertThat(first.waitForOutcomes("mailbox"))
          .containsExactly("go", "a1", "b1", "a2", "timeout");
      assertThat(first.listEventField("mailbox", "state")).containsOnly("read");
    }

    @Test
    void aTimeoutIsNeverRecordedBeforeItsDeadline() throws Exception {
      first.startWaits("timeout", "{'name': 'a', 'timeoutMs': 300}");
      assertThat(first.waitForOutcomes("timeout")).containsExactly("timeout");
      JsonNode wait = first.readAllPages("/v1/runs/timeout/history", "entries").getFirst();
      long deadline = wait.path("deadline").asLong();
      assertThat(wait.path("outcome").asText()).isEqualTo("timeout");
      assertThat(deadline).isGreaterThanOrEqualTo(wait.path("openedAt").asLong() + 300);
      assertThat(wait.path("recordedAt").asLong()).isBetween(deadline, System.currentTimeMillis());
    }

    @Test
    void anEventThatLostToATimeoutStaysForTheNextWait() throws Exception {
      first.startWaits("late", "{'name': 'a', 'timeoutMs': 1}", "{'name': 'go'}", "{'name': 'a'}");
      waitForName("late", "go");
      first.send("late", "a", "late", "");
      first.send("late", "go", "go", "");
      assertThat(first.waitForOutcomes("late")).containsExactly("timeout", "go", "late");
    }

    @Test
    void closeOnTimeoutRefusesOnlyThatName() throws Exception {
      first.startWaits(
          "closing", "{'name': 'a', 'timeoutMs': 1, 'closeOnTimeout': true}", "{'name': 'b'}");
      waitForName("closing", "b");
      assertThat(second.send("closing", "a", "a", "").summary()).isEqualTo("409 event_closed");
      assertThat(second.send("closing", "b", "b", "").summary()).isEqualTo("202 accepted");
    }

    @Test
    void aPaymentThatRacesItsDeadlineIsEitherReadOrRefused() throws Exception {
      long deadline = System.currentTimeMillis() + 3_000;
      var races = new ArrayList<Callable<Reply>>();
      for (int index = 0; index < 60; index++) {
        String runId = "race-" + index;
        long sendTime = deadline + (index - 30) * 2L;
        races.add(
            () -> {
              first.startWaits(
                  runId, "{'name': 'a', 'closeOnTimeout': true, 'deadline': " + deadline + "}");
              Thread.sleep(Math.max(0, sendTime - System.currentTimeMillis()));
              return second.send(runId, "a", "paid", "");
            });
      }
      List<Reply> replies = runConcurrently(races);
      for (int index = 0; index < replies.size(); index++) {
        assertThat(replies.get(index).status()).isIn(200, 202, 409);
        assertThat(first.waitForOutcomes("race-" + index))
            .containsExactly(replies.get(index).status() == 409 ? "timeout" : "paid");
      }
    }

    @Test
    void waitMsEndsWithTheOpenRunAfterItsTimeout() throws Exception {
      first.startWaits("long-poll", "{'name': 'a', 'timeoutMs': 86400000}");
      JsonNode wait = first.waitForOpenWait("long-poll");
      JsonNode run = second.get("/v1/runs/long-poll?waitMs=200").json();
      assertThat(run.path("status").asText()).isEqualTo("running");
      assertThat(run.path("openWait")).isEqualTo(wait);
    }

    private void waitForName(String runId, String name) throws Exception {
      TestCluster.waitUntil(
          runId + " waits for " + name,
          () -> first.describeRun(runId).at("/openWait/names/0").asText().equals(name));
    }
  }

  @Nested
  class Closure {
    @Test
    void eachSendThatRacesTheCompletionIsAcceptedAndListedOrRefused() throws Exception {
      first.startWaits("completing", "{'name': 'a'}");
      List<Reply> replies =
          runConcurrently(
              IntStream.range(0, 60)
                  .<Callable<Reply>>mapToObj(
                      index ->
                          () -> {
                            Thread.sleep(index * 3L);
                            return cluster
                                .getHttp(index % 3)
                                .send("completing", "a", "r" + index, "");
                          })
                  .toList());
      assertThat(first.waitForOutcomes("completing")).hasSize(1);
      assertThat(replies).extracting(Reply::status).isSubsetOf(200, 202, 409);
      List<String> states = first.listEventField("completing", "state");
      assertThat(replies).filteredOn(reply -> reply.status() != 409).hasSameSizeAs(states);
      assertThat(states).filteredOn(state -> !state.equals("dead_letter")).containsExactly("read");
    }

    @Test
    void cancellationEndsTheOpenWaitAndClosesTheMailbox() throws Exception {
      first.startWaits("cancelled", "{'name': 'a'}");
      first.waitForOpenWait("cancelled");
      assertThat(second.post("/v1/runs/cancelled/cancel", "").status()).isEqualTo(202);
      assertThat(first.send("cancelled", "a", "r", "").summary()).isEqualTo("409 run_closed");
      assertThat(first.waitForClose("cancelled").path("status").asText()).isEqualTo("cancelled");
      assertThat(first.get("/v1/runs/cancelled/history").json().at("/entries/0/outcome").asText())
          .isEqualTo("cancelled");
      assertThat(first.post("/v1/runs/cancelled/cancel", "").summary()).isEqualTo("409 run_closed");
    }

    @Test
    void deadLettersAreListedUntilTheyAreAcknowledgedOrResent() throws Exception {
      first.startRun("terminated", IDLE, "null");
      first.send("terminated", "a", "r1", "one");
      first.send("terminated", "a", "r2", "two");
      assertThat(first.post("/v1/runs/terminated/terminate", "").status()).isEqualTo(202);
      assertThat(first.post("/v1/runs/terminated/terminate", "").status()).isEqualTo(409);
      assertThat(listDeadLetters("terminated")).containsExactly("r1", "r2");

      assertThat(second.post("/v1/dead-letters/terminated/1/acknowledge", "").status())
          .isEqualTo(200);
      String resend = "/v1/dead-letters/terminated/2/resend";
      assertThat(second.post(resend, "{\"runId\": \"receiver\"}").summary())
          .isEqualTo("404 run_not_found");
      assertThat(listDeadLetters("terminated")).containsExactly("r2");

      assertThat(
              second
                  .post(resend, "{\"runId\": \"receiver\", \"startWorkflow\": \"idle\"}")
                  .summary())
          .isEqualTo("202 accepted");
      assertThat(first.get("/v1/runs/receiver/events/1/payload").text()).isEqualTo("two");
      assertThat(listDeadLetters("terminated")).isEmpty();

      assertThat(
              second.post(resend, "{\"runId\": \"other\", \"startWorkflow\": \"idle\"}").summary())
          .isEqualTo("409 dead_letter_resolved");
      assertThat(
              first.get("/v1/runs/terminated/events").json().at("/events/1/resentToRunId").asText())
          .isEqualTo("receiver");
    }

    @Test
    void aResendIsNoDuplicateOfAnotherEventWithItsReferenceId() throws Exception {
      first.post("/v1/runs/source/events/a?startWorkflow=idle&referenceId=r", "one");
      first.post("/v1/runs/target/events/a?startWorkflow=idle&referenceId=r", "one");
      first.post("/v1/runs/source/terminate", "");
      assertThat(
              first.post("/v1/dead-letters/source/1/resend", "{\"runId\": \"target\"}").summary())
          .isEqualTo("202 accepted");
      assertThat(first.describeRun("target").path("eventCount").asInt()).isEqualTo(2);
    }

    @Test
    void listingsReturnEachMatchingRunOnce() throws Exception {
      var runIds = IntStream.range(0, 30).mapToObj(index -> "listed-" + index).toList();
      for (String runId : runIds) {
        first.startRun(runId, "listed", "null");
      }
      first.post("/v1/runs/listed-7/terminate", "");
      assertThat(listRunIds("workflow=listed&pageSize=4"))
          .containsExactlyInAnyOrderElementsOf(runIds);
      assertThat(listRunIds("workflow=listed&status=running"))
          .hasSize(29)
          .doesNotContain("listed-7");
      assertThat(listRunIds("workflow=listed&startedBefore=1000")).isEmpty();
    }

    private List<String> listRunIds(String query) throws Exception {
      return second.readAllPages("/v1/runs?" + query, "runs").stream()
          .map(run -> run.path("runId").asText())
          .toList();
    }

    private List<String> listDeadLetters(String runId) throws Exception {
      return second.readAllPages("/v1/dead-letters?pageSize=7", "deadLetters").stream()
          .filter(letter -> letter.path("runId").asText().equals(runId))
          .map(letter -> letter.path("referenceId").asText())
          .toList();
    }
  }

  private static List<Reply> runConcurrently(List<Callable<Reply>> calls) throws Exception {
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      var replies = new ArrayList<Reply>();
      for (Future<Reply> future : executor.invokeAll(calls)) {
        replies.add(future.get());
      }
      return replies;
    }
  }
}
