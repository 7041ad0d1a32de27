package dev.mailrun.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mailrun.cli.client.ApiClient;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.server.security.CredentialsDirectory;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.Keys;

/** The web console in Chromium, on a secured node. Screenshots go to target/screenshots. */
final class ConsoleTest {
  private static final String MARKUP =
      "<img src=x onerror='window.injected=1'></script><i id=injected>&amp;/?#%2F +ü";

  @TempDir static Path directory;
  private static Browser browser;
  private static CredentialsDirectory credentials;
  private static TestCluster cluster;
  private static TestHttp http;

  @BeforeAll
  static void startBrowserAndCluster() throws Exception {
    browser = new Browser(directory.resolve("profile"));
    credentials = new CredentialsDirectory(directory.resolve("credentials"));
    credentials.generate(List.of(), CredentialsDirectory.DEFAULT_VALIDITY);
    credentials.addToken("eu", Set.of(Permission.READ, Permission.OPERATE), "eu/");
    cluster = TestCluster.start(directory, 1, 1, credentials, List.of());
    HttpClient client =
        HttpClient.newBuilder()
            .sslContext(ApiClient.createTlsContext(credentials.getCaFile()))
            .build();
    http = new TestHttp(client, cluster.getLayout().getHttpUrl(0), readToken("admin"));
  }

  /** The view of dead letters lists those of all runs, also of earlier tests. */
  @BeforeEach
  void acknowledgeDeadLetters() throws Exception {
    for (JsonNode letter : http.readAllPages("/v1/dead-letters", "deadLetters")) {
      String runId = TestHttp.encode(letter.path("runId").asText());
      String target = "/v1/dead-letters/" + runId + "/" + letter.path("sequence") + "/acknowledge";
      assertThat(http.post(target, "").status()).isEqualTo(200);
    }
  }

  @AfterEach
  void checkBrowserLog(TestInfo test) throws Exception {
    String name = test.getTestMethod().orElseThrow().getName();
    browser.saveScreenshot(Path.of("target", "screenshots", name + ".png"));
    assertThat(browser.findOverflowsOnPhone(Path.of("target", "screenshots", name + "-phone.png")))
        .isEmpty();
    assertThat(browser.readProblems()).isEmpty();
  }

  @AfterAll
  static void stopBrowserAndCluster() {
    try (Browser _ = browser;
        TestCluster _ = cluster) {
      // Either is null if the set-up was skipped or failed.
    }
  }

  @Test
  void signInNeedsAValidTokenAndChangesNeedTheirRight() throws Exception {
    http.startWaits("protected", "{'name': 'a'}");
    openSignIn("#/run?id=protected");
    browser.typeText("[name=token]", "wrong", Keys.ENTER);
    browser.waitForText(".alert", "unauthenticated");
    browser.typeText("[name=token]", readToken("send"), Keys.ENTER);
    browser.waitForText(".alert", "lacks the right 'read'");
    browser.typeText("[name=token]", readToken("read"), Keys.ENTER);
    browser.clickLabel("main", "Cancel");
    browser.clickLabel("dialog", "Cancel run");
    browser.waitForText("dialog .alert", "lacks the right 'operate'");
    assertThat(http.describeRun("protected").path("status").asText()).isEqualTo("running");
    browser.clickLabel("dialog", "Close");
    browser.clickLabel("header", "Sign out");
    browser.waitForText("main", "Access token");
    assertThat(browser.executeScript("return sessionStorage.length + localStorage.length"))
        .isEqualTo(0L);
  }

  @Test
  void tokenWithAPrefixStartsAtItsWorkflowsAndChangesOnlyItsRuns() throws Exception {
    assertThat(http.startRun("eu/1", "eu/import", "{}").status()).isEqualTo(201);
    assertThat(http.startRun("us/1", "us/import", "{}").status()).isEqualTo(201);
    openSignIn("");
    browser.typeText("[name=token]", readToken("eu"), Keys.ENTER);
    browser.waitForText(".footer", "1 run of 1 workflow");

    browser.clickLabel("nav", "Cluster");
    browser.waitForText(".alert", "needs a token without a prefix");
    browser.typeText("#open-run input", "us/1", Keys.ENTER);
    browser.waitForText(".alert", "prefix \"eu/\"");
    browser.clickLabel("nav", "Runs");
    browser.clickLabel(".bulk", "Terminate");
    browser.clickLabel("dialog", "Dry run");
    browser.clickLabel("dialog", "Terminate 1 run");

    browser.waitForText(".summary", "Changed runs: 1. Done");
    assertThat(http.describeRun("eu/1").path("status").asText()).isEqualTo("cancelled");
    assertThat(http.describeRun("us/1").path("status").asText()).isEqualTo("running");
  }

  @Test
  void bulkActionWithoutItsRightStopsAndNamesIt() throws Exception {
    http.startRun("read-only", "read-only", "{}");
    openSignIn("#/runs?workflow=read-only");
    browser.typeText("[name=token]", readToken("read"), Keys.ENTER);
    browser.clickLabel(".bulk", "Cancel");
    browser.clickLabel("dialog", "Dry run");

    browser.clickLabel("dialog", "Cancel 1 run");

    browser.waitForText("dialog .alert", "lacks the right 'operate'");
    browser.waitForText(".summary", "Changed runs: 0. Stopped");
  }

  @Test
  void clusterViewChartsRatesAndLatency() throws Exception {
    http.startWaits("busy", "{'name': 'never'}");
    signIn("#/cluster");
    browser.waitForText("h1", "healthy");
    browser.waitForText("tbody tr", "node1 active");
    browser.retryUntil(
        "the charts show the sends",
        () -> {
          cluster.runCommand(
              "send",
              "busy",
              "scan",
              "--ca-file=" + credentials.getCaFile(),
              "--token-file=" + credentials.getTokenFile("send"));
          List<String> legends = browser.readTexts(".legend");
          return legends.size() == 4
              && legends.get(1).matches("accepted ?(?!0 )[0-9].*")
              && legends.get(2).matches("p50 ?[0-9.]+ m?s p99 ?[0-9.]+ m?s");
        });
    assertThat(browser.executeScript("return document.querySelector('.chart path').outerHTML"))
        .asString()
        .containsPattern("d=\"M[0-9.]+ [0-9.]+");
  }

  @Test
  void runViewShowsTheStateOfALoop() throws Exception {
    http.startRun("parcel", "journey", "null");
    http.send("parcel", "scan", "first", "{\"sentAtMicros\":0,\"delivered\":true,\"parcels\":[]}");
    http.get("/v1/runs/parcel?waitMs=60000");
    signIn("#/run?id=parcel");
    browser.waitForText(".stack", "\"scanCount\": 1");
    browser.waitForText(".timeline", "after iteration 1");
  }

  @Test
  void timelineShowsRepliesCutOffsAndClosePolicies() throws Exception {
    String operations =
        """
        {"operations": [{"op": "closeEventAt", "name": "late", "time": 86400000},
          {"op": "startChild", "runId": "leg", "input": {}, "parentClosePolicy": "cancel"},
          {"op": "wait", "name": "change", "reply": {"accepted": true}}]}""";
    http.startRun("replying", "script", operations);
    http.post("/v1/runs/replying/events/change?replyWaitMs=60000", "{}");
    signIn("#/run?id=replying");

    browser.waitForText(".timeline", "Refuse late from 1970-01-02");
    browser.waitForText(".timeline", "When this run closes: cancel");
    browser.waitForText(".timeline", "Reply to #");
    browser.executeScript("document.querySelector('.timeline .handler details').open = true");
    browser.waitForText(".timeline", "\"accepted\": true");
  }

  @Test
  void keyViewLeadsToTheHolder() throws Exception {
    http.startRun(
        "holder",
        "script",
        "{\"operations\":[{\"op\":\"claimKey\",\"key\":\"dhl/7\"},{\"op\":\"wait\",\"name\":\"a\"}]}");
    http.waitForOpenWait("holder");
    signIn("#/keys?key=unused");

    browser.waitForText("main", "The key has no holder");
    browser.typeText("[name=key]", Keys.chord(Keys.CONTROL, "a"), "dhl/7", Keys.ENTER);
    browser.clickLabel("main", "holder");
    browser.waitForText(".timeline", "Claim key dhl/7");
    browser.waitForText(".stack", "dhl/7");
  }

  @Test
  void searchFiltersAndPages() throws Exception {
    for (int index = 0; index < 60; index++) {
      http.startRun("paged-" + index, "paged", "{}");
    }
    http.post("/v1/runs/paged-7/terminate", "");
    signIn("#/runs");
    browser.typeText("[name=workflow]", "paged", Keys.ENTER);
    browser.clickLabel("main", "Load more");
    browser.waitForText(".footer", "60 in total");
    assertThat(browser.readTexts("tbody a")).hasSize(60).doesNotHaveDuplicates();
    browser.typeText("[name=status]", "cancelled");
    browser.clickLabel("main", "Search");
    browser.waitForText(".footer", "1 in total");
    assertThat(browser.readTexts("tbody a")).containsExactly("paged-7");
    browser.typeText("[name=started]", "over a day ago");
    browser.clickLabel("main", "Search");
    browser.waitForText(".footer", "No run matches");
    browser.typeText("#open-run input", "missing", Keys.ENTER);
    browser.waitForText(".alert", "run_not_found");
  }

  @Test
  void searchByLabelsAndOpenWait() throws Exception {
    startLabelled("label-1", MARKUP, "eu", "customs");
    startLabelled("label-2", MARKUP, "eu", "payment");
    startLabelled("label-3", MARKUP, "us", "customs");
    startLabelled("label-4", "other", "eu", "customs");
    signIn("#/run?id=label-1");
    waitForMarkup("dd .label");

    browser.executeScript("document.querySelector('dd .label').click()");
    browser.waitForText(".footer", "3 in total");
    waitForMarkup("tbody .label");
    browser.typeText(".filter label:nth-child(2) [name=label]", "region:eu", Keys.ENTER);
    browser.waitForText(".footer", "2 in total");
    browser.clickLabel("main", "Count");
    browser.waitForText(".count", "Matching runs: 2");
    browser.typeText("[name=waitingFor]", "customs", Keys.ENTER);
    browser.waitForText(".footer", "1 in total");
    assertThat(browser.readTexts("tbody td:first-child")).containsExactly("label-1");
    browser.typeText("[name=closed]", "in the last hour");
    browser.clickLabel("main", "Search");
    browser.waitForText(".footer", "No run matches");
  }

  private static void startLabelled(String runId, String customer, String region, String event)
      throws Exception {
    ObjectNode start = ApiClient.createObject().put("workflow", "wait-sequence");
    start.putObject("input").putArray("waits").addObject().put("name", event);
    start.putObject("labels").put("customer", customer).put("region", region);
    http.requestWithRetry("PUT", "/v1/runs/" + runId, start.toString());
    http.waitForOpenWait(runId);
  }

  @Test
  void timelineShowsALatePaymentThatCanBeResent() throws Exception {
    http.startWaits("order-17", "{'name': 'payment', 'timeoutMs': 1}", "{'name': 'customs'}");
    TestCluster.waitUntil(
        "the payment has timed out",
        () -> http.describeRun("order-17").at("/openWait/names/0").asText().equals("customs"));
    http.send("order-17", "payment", "evt_1", "{\"amount\": 4200}");
    http.send("order-17", "customs", "evt_2", "{}");
    http.waitForClose("order-17");
    signIn("#/dead-letters");
    browser.clickLabel("tbody", "order-17");
    browser.waitForText(".late", "after the deadline");
    assertThat(browser.readTexts(".timeline .title"))
        .containsExactly(
            "Run started",
            "Wait for payment",
            "No event for payment timeout",
            "Wait for customs",
            "#1 payment dead letter",
            "#2 customs read",
            "Read #2 customs received",
            "Run closed completed");

    browser.clickLabel(".timeline", "Re-send");
    browser.typeText("dialog [name=runId]", "refund-17");
    browser.typeText("dialog [name=workflow]", "refund", Keys.ENTER);
    browser.waitForText("#notice", "accepted as event #1 of a new run");
    browser.waitForText(".mailbox .title", "#1 payment acknowledged");
    assertThat(http.get("/v1/runs/refund-17/events/1/payload").text()).contains("4200");
    assertThat(http.describeRun("order-17").path("deadLetterCount").asInt()).isZero();
  }

  @Test
  void resendsAnEventOfAFailedRunAfterAConfirmation() throws Exception {
    http.startWaits("order-18", "{'name': 'payment'}", "{'name': ''}");
    http.send("order-18", "payment", "r1", "{}");
    http.waitForClose("order-18");
    signIn("#/dead-letters");
    browser.waitForText("tbody", "failed or was terminated after reading it");
    browser.clickLabel("tbody", "order-18");

    browser.clickLabel(".timeline", "Re-send");
    browser.waitForText("dialog", "No step has completed since");
    browser.typeText("dialog [name=runId]", "refund-18");
    browser.typeText("dialog [name=workflow]", "refund", Keys.TAB, Keys.SPACE);
    browser.clickLabel("dialog", "Re-send event");

    browser.waitForText(".timeline", "Re-sent as event #1 of refund-18");
  }

  /** Only data of 0.1.0 causes that refusal, so the page's fetch gives it in the node's place. */
  @Test
  void equalEventInTheTargetOffersToStoreBoth() throws Exception {
    http.startWaits("order-20", "{'name': 'never'}");
    http.startWaits("refund-20", "{'name': 'never'}");
    http.send("order-20", "payment", "r1", "{}");
    http.post("/v1/runs/order-20/terminate", "");
    signIn("#/run?id=order-20");
    browser.clickLabel("main", "Re-send");
    browser.executeScript(
        """
        const fetchFromNode = window.fetch;
        window.fetch = async (request) =>
          request.url.endsWith('/resend') && !(await request.clone().json()).forceDuplicate
            ? Response.json({code: 'force_required', detail: 'An equal event'}, {status: 409})
            : fetchFromNode(request);
        """);
    browser.typeText("dialog [name=runId]", "refund-20");
    assertThat(browser.readTexts("dialog [name=forceDuplicate]")).isEmpty();
    browser.clickLabel("dialog", "Re-send event");
    browser.waitForText("dialog .alert", "An equal event");

    browser.typeText("dialog [name=workflow]", Keys.TAB, Keys.SPACE);
    browser.clickLabel("dialog", "Re-send event");

    browser.waitForText("main", "Re-sent as event #1 of refund-20");
  }

  @Test
  void deadLetterThatALaterWaitHasReadIsNotLate() throws Exception {
    http.startWaits(
        "order-19",
        "{'name': 'payment', 'timeoutMs': 1}",
        "{'name': 'reminder'}",
        "{'name': 'payment'}",
        "{'name': ''}");
    TestCluster.waitUntil(
        "the payment has timed out",
        () -> http.describeRun("order-19").at("/openWait/names/0").asText().equals("reminder"));
    http.send("order-19", "reminder", "r1", "{}");
    http.send("order-19", "payment", "r2", "{}");
    http.waitForClose("order-19");
    signIn("#/run?id=order-19");

    browser.waitForText(".timeline", "failed or was terminated after reading it");
    assertThat(browser.readTexts(".late")).isEmpty();
  }

  @Test
  void sendsAndCancels() throws Exception {
    http.startWaits("manual", "{'name': 'approval'}", "{'name': 'never'}");
    http.waitForOpenWait("manual");
    signIn("#/run?id=manual");
    browser.clickLabel("main", "Send event");
    browser.typeText("dialog [name=payload]", "{not json");
    browser.clickLabel("dialog", "Send");
    browser.waitForText("dialog .alert", "JSON");
    browser.typeText("dialog [name=payload]", "{\"id\": 12345678901234567890}");
    browser.clickLabel("dialog", "Send");
    browser.waitForText(".timeline", "Read #1 approval");
    browser.clickLabel(".mailbox", "Payload");
    browser.waitForText("pre", "{\"id\": 12345678901234567890}");

    browser.clickLabel("main", "Cancel");
    browser.typeText("dialog [name=reason]", "Entered twice", Keys.ENTER);
    browser.waitForText("#notice", "cancel requested");
    assertThat(http.waitForClose("manual").path("status").asText()).isEqualTo("cancelled");
    browser.clickLabel("main", "Refresh");
    browser.waitForText(".failure", "Entered twice");
  }

  @Test
  void markupInPayloadsIdsAndNamesStaysText() throws Exception {
    String path = TestHttp.getRunPath(MARKUP);
    http.startRun(MARKUP, MARKUP, "{\"note\": \"" + MARKUP + "\", \"id\": 9007199254740993}");
    signIn("#/runs?workflow=" + TestHttp.encode(MARKUP));
    waitForMarkup("tbody td:nth-child(2)");
    browser.clickLabel("tbody", MARKUP);
    waitForMarkup("h1");
    waitForMarkup("pre");
    browser.waitForText("pre", "9007199254740993");

    browser.clickLabel("main", "Send event");
    waitForMarkup("dialog h2");
    for (String field : List.of("eventName", "referenceId", "payload")) {
      browser.typeText("dialog [name=" + field + "]", MARKUP);
    }
    browser.typeText("dialog [name=contentType]", "text/html", Keys.ENTER);
    waitForMarkup(".mailbox .title");
    assertThat(http.listEventField(MARKUP, "referenceId")).containsExactly(MARKUP);
    assertThat(http.get(path + "/events/1/payload").text()).isEqualTo(MARKUP);
    browser.clickLabel("main", "Terminate");
    browser.typeText("dialog [name=reason]", MARKUP, Keys.ENTER);
    waitForMarkup(".failure");

    browser.clickLabel("nav", "Dead letters");
    waitForMarkup("tbody td:nth-child(4)");
    browser.clickLabel("tbody", "Payload");
    waitForMarkup("tbody pre");
    browser.saveScreenshot(Path.of("target", "screenshots", "deadLetterWithMarkup.png"));
    browser.clickLabel("tbody", "Acknowledge");
    browser.clickLabel("dialog", "Acknowledge event");
    browser.waitForText(".footer", "no dead letters");
  }

  @Test
  void binaryPayloadIsShownInHexadecimal() throws Exception {
    http.startRun("binary", "idle", "{}");
    http.request("POST", "/v1/runs/binary/events/a", new byte[] {0, (byte) 0xff, '<'});
    http.request("POST", "/v1/runs/binary/events/b", "x".repeat(1 << 20).getBytes(UTF_8));
    signIn("#/run?id=binary");
    browser.clickLabel(".mailbox", "Payload");
    browser.waitForText("pre", "00 ff 3c");
    browser.clickLabel(".mailbox + .mailbox", "Payload");
    browser.waitForText("pre i", "1028576 more characters");
  }

  @Test
  void policyForbidsParsingTextAsMarkup() throws Exception {
    signIn("#/runs");
    assertThatThrownBy(() -> browser.executeScript("document.body.innerHTML = '<p>'"))
        .hasMessageContaining("TrustedHTML");
    assertThat(browser.readProblems()).anyMatch(problem -> problem.contains("TrustedHTML"));
  }

  @Test
  void sendingAgainAfterALostReplyAndAClosedDialogAddsNothing() throws Exception {
    http.startRun("lost-reply", "idle", "{}");
    signIn("#/run?id=lost-reply");
    browser.clickLabel("main", "Send event");
    browser.executeScript(
        """
        const original = window.fetch;
        window.fetch = async (request) => {
          window.fetch = original;
          await original(request);
          document.querySelector('dialog').close();
          throw new TypeError('The reply is lost');
        };""");
    browser.typeText("dialog [name=eventName]", "payment", Keys.ENTER);
    browser.waitForText("dialog .alert", "may or may not have taken effect");
    browser.clickLabel("dialog", "Close");

    browser.clickLabel("main", "Refresh");
    browser.clickLabel("main", "Send event");
    browser.clickLabel("dialog", "Send");
    browser.waitForText("#notice", "duplicate as event #1");
    browser.waitForText(".mailbox", "payment");
    browser.clickLabel("main", "Send event");
    browser.typeText("dialog [name=eventName]", "payment", Keys.ENTER);
    browser.waitForText("#notice", "accepted as event #2");
  }

  @Test
  void aHeldRunIsListedAsOverdueAndReleased() throws Exception {
    http.startWaits("held", "{'name': 'a'}", "{'name': 'payment', 'timeoutMs': 1}");
    signIn("#/run?id=held");
    browser.clickLabel("main", "Hold timeouts");
    browser.clickLabel("dialog", "Hold timeouts");
    browser.waitForText("dd", "held for this run");
    http.send("held", "a", "r1", "{}");
    TestCluster.waitUntil(
        "the run is overdue", () -> !http.readAllPages("/v1/runs?overdue=true", "runs").isEmpty());

    http.send("held", "note", "r2", "{}");
    browser.executeScript("location.hash = '#/runs?overdue=true'");
    browser.clickLabel("tbody", "held");
    browser.clickLabel("main", "Release timeouts");
    browser.clickLabel("dialog", "Release timeouts");
    assertThat(http.waitForClose("held").at("/result/outcomes/1/type").asText())
        .isEqualTo("timeout");

    browser.clickLabel("main", "Refresh");
    browser.waitForText(".timeline", "Run closed");
    assertThat(browser.readTexts(".timeline .title"))
        .containsSubsequence("#2 note dead letter", "No event for payment timeout");
  }

  @Test
  void clusterWithoutCredentialsNeedsNoSignInAndEachFailureIsShown() throws Exception {
    try (TestCluster open = TestCluster.start(directory.resolve("open"), 3, 0)) {
      assertThat(open.getHttp(0).startRun("run", "idle", "{}").status()).isIn(200, 201);
      browser.openUrl(open.getLayout().getHttpUrl(0) + "/#/run?id=run");
      browser.clickLabel("main", "Send event");
      browser.typeText("dialog [name=eventName]", "a", Keys.ENTER);
      browser.waitForText(".mailbox", "unread");
      browser.clickLabel("nav", "Cluster");
      browser.waitForText("tbody", "node1");
      open.getNode(1).kill();
      browser.waitForText(".alert", "node2 is down; all partitions serve with 2 of 3 copies");
      browser.waitForText(".tile", "Serving partitions 12 / 12");

      open.getNode(2).kill();
      browser.waitForText("h1", "unavailable");
      browser.waitForText(".tile", "Live nodes 1 / 3");

      TestCluster.pause(open.getNode(0));
      browser.waitForText("h1", "unknown");
      browser.waitForText(".alert", "s old");
      browser.waitForText(".alert a", "node2");
      open.getNode(0).kill();
      browser.waitForText(".alert", "The node did not answer");
    }
  }

  @Test
  void aViewThatFailedToLoadRetries() throws Exception {
    http.startRun("retried", "idle", "{}");
    signIn("#/runs");
    browser.executeScript(
        "window.original = window.fetch; window.fetch = async () => { throw new TypeError(); }");
    browser.typeText("#open-run input", "retried", Keys.ENTER);
    browser.waitForText(".alert", "The node did not answer");

    browser.executeScript("window.fetch = window.original");

    browser.waitForText("h1", "retried");
  }

  @Test
  void openingTheSameRunAgainReloadsIt() throws Exception {
    signIn("#/run?id=started-later");
    browser.waitForText(".alert", "run_not_found");
    http.startRun("started-later", "idle", "{}");

    browser.typeText("#open-run input", "started-later", Keys.ENTER);

    browser.waitForText("h1", "started-later");
  }

  @Test
  void anotherEventUnderAUsedReferenceIdStaysInTheDialog() throws Exception {
    http.startRun("conflict", "idle", "{}");
    http.send("conflict", "payment", "used", "{}");
    signIn("#/run?id=conflict");
    browser.clickLabel("main", "Send event");
    browser.typeText("dialog [name=referenceId]", "used");
    browser.typeText("dialog [name=eventName]", "customs", Keys.ENTER);
    browser.waitForText("dialog .alert", "was not stored");

    browser.executeScript("document.querySelector('dialog .alert').remove()");
    browser.clickLabel("dialog", "Send");
    browser.waitForText("dialog .alert", "was not stored");
    assertThat(http.listEventField("conflict", "name")).containsExactly("payment");

    browser.typeText("dialog [name=referenceId]", "unused", Keys.ENTER);

    browser.waitForText("#notice", "accepted as event #2");
    assertThat(http.listEventField("conflict", "name")).containsExactly("payment", "customs");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Send event", "Cancel", "Terminate"})
  void secondEnterDoesNotConfirmADialog(String label) throws Exception {
    String runId = "enter-" + label.length();
    http.startWaits(runId, "{'name': 'payment'}");
    http.waitForOpenWait(runId);
    signIn("#/run?id=" + runId);
    browser.waitForText("main button", label);
    browser.executeScript(
        """
        addEventListener('submit', () => (window.submitted = true));
        [...document.querySelectorAll('main button')].find((b) => b.textContent === '%s').focus();"""
            .formatted(label));

    browser.pressKeys(Keys.ENTER, Keys.ENTER);

    assertThat(browser.executeScript("return window.submitted ?? false")).isEqualTo(false);
    assertThat(browser.readTexts("dialog[open]")).hasSize(1);
  }

  @Test
  void laterPageOfALiveRunShowsNoReadOfAnAbsentEvent() throws Exception {
    String[] waits = Collections.nCopies(300, "{'name': 'scan'}").toArray(String[]::new);
    Arrays.fill(waits, 0, 100, "{'name': 'never', 'timeoutMs': 0}");
    http.startWaits("growing", waits);
    sendScansAndWait("growing", 0, 150);
    signIn("#/run?id=growing");
    browser.waitForText(".footer", "Load more");
    sendScansAndWait("growing", 150, 155);

    browser.clickLabel(".footer", "Load more");

    browser.waitForText(".timeline li:last-child", "Wait for scan waiting");
    assertThat(browser.executeScript("return document.querySelector('.timeline').textContent"))
        .asString()
        .contains("Read #150 ")
        .doesNotContain("#151");
  }

  @Test
  void laterPageKeepsAPayloadOpen() throws Exception {
    http.startWaits("opened", Collections.nCopies(300, "{'name': 'scan'}").toArray(String[]::new));
    sendScansAndWait("opened", 0, 201);
    signIn("#/run?id=opened");
    browser.clickLabel(".timeline", "Payload");
    browser.waitForText(".timeline details[open]", "{}");

    browser.clickLabel(".footer", "Load more");

    browser.waitForText(".timeline li:last-child", "Wait for scan waiting");
    assertThat(browser.readTexts(".timeline details[open] pre")).containsExactly("{}");
  }

  @Test
  void dateFieldsStayWithinTheirLabels() throws Exception {
    signIn("#/runs?startedAfter=2027-01-11");
    browser.waitForText("main", "Started after");

    assertThat(
            browser.executeScript(
                """
                return [...document.querySelectorAll('[type=datetime-local]')]
                  .map((input) => input.offsetWidth <= input.closest('label').offsetWidth)
                  .join();
                """))
        .isEqualTo("true,true,true,true");
  }

  private static void sendScansAndWait(String runId, int fromIndex, int toIndex) throws Exception {
    for (int index = fromIndex; index < toIndex; index++) {
      http.send(runId, "scan", "r" + index, "{}");
    }
    TestCluster.waitUntil(
        "the scans are read", () -> http.describeRun(runId).path("unreadCount").asInt() == 0);
    http.waitForOpenWait(runId);
  }

  @Test
  void aRefusalDoesNotSettleAnUnansweredSend() throws Exception {
    http.startRun("unanswered", "idle", "{}");
    signIn("#/run?id=unanswered");
    browser.clickLabel("main", "Send event");
    browser.executeScript(
        """
        const original = window.fetch;
        window.fetch = async (request) => {
          if (request.method === 'GET') {
            return original(request);
          }
          window.fetch = original;
          throw new TypeError('The reply is lost');
        };""");
    browser.typeText("dialog [name=eventName]", "mailrun:child:reserved", Keys.ENTER);
    browser.waitForText("dialog .alert", "may or may not have taken effect");

    browser.clickLabel("dialog", "Send");

    browser.waitForText("dialog .alert", "An earlier attempt may have taken effect");
  }

  @Test
  void aRefusedSendIsNotCalledUnconfirmed() throws Exception {
    http.startRun("refused", "idle", "{}");
    signIn("#/run?id=refused");
    browser.clickLabel("main", "Send event");
    browser.typeText("dialog [name=eventName]", "mailrun:child:reserved", Keys.ENTER);
    browser.waitForText("dialog .alert", "invalid_argument");
    browser.clickLabel("dialog", "Close");

    browser.clickLabel("main", "Send event");

    browser.waitForText("dialog[open]", "Reference ID");
    assertThat(browser.readTexts("dialog[open]")).noneMatch(text -> text.contains("not confirmed"));
  }

  @Test
  void partitionsOfUnknownHealthAreNotCountedAsAnOutage() throws Exception {
    signIn("#/runs");
    browser.executeScript(
        """
        const original = window.fetch;
        window.fetch = async (request) => {
          const response = await original(request);
          return request.url.endsWith('/v1/cluster')
            ? new Response((await response.text()).replaceAll('"health":"healthy"', '"health":"unknown"'))
            : response;
        };""");

    browser.clickLabel("nav", "Cluster");

    browser.waitForText(".tile", "Serving partitions ? /");
  }

  private static void waitForMarkup(String selector) throws Exception {
    browser.waitForText(selector, MARKUP);
    assertThat(browser.executeScript("return window.injected ?? null")).isNull();
  }

  private static void openSignIn(String fragment) {
    String url = cluster.getLayout().getHttpUrl(0);
    browser.openUrl(url);
    browser.executeScript("sessionStorage.clear()");
    browser.openUrl(url + "/" + fragment);
  }

  private static void signIn(String fragment) throws Exception {
    openSignIn(fragment);
    browser.typeText("[name=token]", readToken("admin"), Keys.ENTER);
    browser.waitForText("#sign-out", "Sign out");
  }

  private static String readToken(String name) throws Exception {
    return Files.readString(credentials.getTokenFile(name)).strip();
  }
}
