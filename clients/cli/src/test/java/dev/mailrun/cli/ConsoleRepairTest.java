package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.LimitWaitInfo;
import dev.mailrun.sdk.RunFilter;
import dev.mailrun.sdk.RunState;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.StepOptions;
import dev.mailrun.sdk.workflow.TerminalException;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowContext;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** Finding and repairing runs in the console. Each test also ends on a page of a phone's width. */
final class ConsoleRepairTest extends SdkTestBase {
  private static final String MARKUP = "<img src=x onerror='window.injected=1'>";
  private static final EventKey<Integer> PAYMENT = EventKey.of("payment", Integer.class);
  private static final int PLAIN = 0;
  private static final int REFUNDING = 1;

  /** The runs whose step "book" succeeds. */
  private static final Set<String> repairedRunIds = ConcurrentHashMap.newKeySet();

  @TempDir static Path directory;
  private static Browser browser;
  private static Worker worker;
  private static TestHttp http;

  @BeforeAll
  static void startBrowserAndCluster() throws Exception {
    browser = new Browser(directory.resolve("profile"));
    connectClient(TestCluster.start(directory, 1, 0, "--region=east"));
    http = cluster.getHttp(0);
    Workflow<Integer, Integer> crashing =
        (_, _) -> {
          throw new IllegalStateException("bad build");
        };
    worker =
        Worker.builder(createConnection())
            .register(define("shipment", ConsoleRepairTest::runShipment))
            .register(define("parking", ConsoleRepairTest::runShipment).parkOnFailure())
            .register(define("retrying", ConsoleRepairTest::runRetryingStep))
            .register(define("limited", ConsoleRepairTest::runLimitedSteps))
            .register(define("parent", ConsoleRepairTest::runParent))
            .register(define("order", (context, _) -> context.waitFor(PAYMENT).payload()))
            .register(define("crashing", crashing))
            .start();
  }

  private static String runShipment(WorkflowContext context, Integer kind) {
    String runId = context.runId();
    try {
      return context.step(
          "book",
          String.class,
          _ -> {
            if (!repairedRunIds.contains(runId)) {
              throw new TerminalException("No carrier " + MARKUP);
            }
            return "booked";
          });
    } catch (RuntimeException e) {
      if (kind == REFUNDING) {
        var _ = context.step("refund", String.class, _ -> "refunded");
      }
      throw e;
    }
  }

  private static String runRetryingStep(WorkflowContext context, Integer input) {
    return context.step(
        "quote",
        String.class,
        StepOptions.DEFAULT.withBackoff(Duration.ofHours(1), Duration.ofHours(1)),
        step -> {
          if (step.attempt() == 1) {
            throw new IOException("503 " + MARKUP);
          }
          return "quoted";
        });
  }

  private static String runLimitedSteps(WorkflowContext context, Integer input) {
    StepOptions options = StepOptions.DEFAULT.withRateLimit("carrier-api", 0.001);
    var _ = context.step("first", String.class, options, _ -> "");
    return context.step("second", String.class, options, _ -> "");
  }

  private static Integer runParent(WorkflowContext context, Integer generation) {
    return generation == 0
        ? context.continueAsNew(1)
        : context.startChild("leg-1", "order", 0, Integer.class).awaitResult();
  }

  @AfterEach
  void checkPage(TestInfo test) throws Exception {
    String name = test.getTestMethod().orElseThrow().getName();
    browser.saveScreenshot(Path.of("target", "screenshots", name + ".png"));
    assertThat(browser.executeScript("return window.injected ?? null")).isNull();
    assertThat(browser.findOverflowsOnPhone(Path.of("target", "screenshots", name + "-phone.png")))
        .isEmpty();
    assertThat(browser.readProblems()).isEmpty();
  }

  @AfterAll
  static void stopBrowserAndWorker() {
    try (Browser _ = browser;
        Worker _ = worker) {
      // Either is null if the set-up was skipped or failed.
    }
  }

  @Test
  void overviewCountsByWorkflowAndLeadsToTheRuns() throws Exception {
    startRuns("overview", "shipment", PLAIN, 3, RunState.FAILED);
    client.start("overview-unhosted", MARKUP, 0, Map.of("test", "overview"));
    TestCluster.waitUntil(
        "no worker", () -> client.describe("overview-unhosted").orElseThrow().noWorker());
    openPage("#/workflows?label=test:overview");

    browser.waitForText(".footer", "4 runs of 2 workflows");
    browser.waitForText(".alert", "No worker hosts 1 workflow");
    assertThat(browser.readTexts("tbody tr"))
        .containsExactly(MARKUP + " no worker 1 0 0 0 0 0", "shipment 0 0 0 0 3 0");
    browser.clickLabel("tbody", "3");
    browser.waitForText(".footer", "3 in total");
    browser.executeScript("history.back()");
    browser.waitForText(".footer", "4 runs of 2 workflows");
  }

  @Test
  void searchSendsEveryFilterOfTheApi() throws Exception {
    openPage("#/runs");
    browser.waitForText("main", "More filters");
    browser.executeScript(
        """
        const original = window.fetch;
        window.fetch = (request) => {
          window.query = new URL(request.url).searchParams;
          return original(request);
        };
        const values = {label: 'a:b', status: 'parked', overdue: 'true', lacksVersion: 'c:1'};
        for (const input of document.querySelectorAll('.filter :is(input, select)')) {
          input.value = input.type === 'datetime-local' ? '1970-01-01T00:00:07' : values[input.name] ?? 'x';
        }""");
    browser.clickLabel("main", "Search");

    browser.waitForText(".footer", "No run matches");
    String refusal = http.get("/v1/runs?unknown=1").json().path("detail").asText();
    String[] names = refusal.replaceAll(".*\\[|, (shard|pageToken)|]", "").split(", ");
    assertThat((List<?>) browser.executeScript("return [...query.keys()]"))
        .map(Object::toString)
        .containsExactlyInAnyOrder(names);
    assertThat(browser.executeScript("return query.get('closedBefore')")).isEqualTo("7000");
  }

  @Test
  void actionsUseOnlyTheFilterThatTheFormShows() throws Exception {
    openPage("#/runs?label=note:a%0Ab&startedAfter=2027-01-11");
    browser.waitForText(".footer", "No run matches");
    assertThat(browser.executeScript("return document.querySelector('[name=startedAfter]').value"))
        .isEqualTo("2027-01-11T00:00");

    browser.typeText("[name=workflow]", "order");

    assertThat(browser.readTexts(":is(.bulk, .count) button:enabled")).isEmpty();
    browser.clickLabel("main", "Search");
    browser.waitForText(".count button:enabled", "Count");
    assertThat(browser.executeScript("return location.hash"))
        .asString()
        .contains("label=note%3Aa%0Ab", "workflow=order", "startedAfter=2027-01-11");
  }

  @Test
  void nodeWithoutAReportToANewControllerIsNotNamedAtOnce() throws Exception {
    openPage("#/keys");
    browser.waitForText("h1", "Keys");

    Object state =
        browser.executeScript(
            """
            const url = new URL('health.js', document.querySelector('script[type=module]').src);
            return import(url).then(({getNodeState}) =>
              getNodeState({id: 99, state: 'active', reportAgeMs: 2 ** 31 - 1}));""");

    assertThat(state).isEqualTo("active");
  }

  /** A page is empty if the node has scanned its limit of runs without a match. */
  @Test
  void searchGoesOnThroughEmptyPages() throws Exception {
    startRuns("rare", "order", 0, 1, RunState.RUNNING);
    openPage("#/keys");
    browser.waitForText("h1", "Keys");
    browser.executeScript(
        """
        const original = window.fetch;
        window.fetch = async (request) =>
          window.hasMatches ? original(request) : Response.json({runs: [], nextPageToken: ''});
        location.hash = '#/runs?label=test:rare';""");
    browser.waitForText(".footer", "Searching");

    browser.executeScript("window.hasMatches = true");

    browser.waitForText(".footer", "1 in total");
  }

  @Test
  void aFilterThatCannotBeUsedOffersNoBulkAction() throws Exception {
    openPage("#/runs?workflows=order");
    browser.waitForText(".alert", "unknown filter \"workflows\"");
    openPage("#/runs?closedAfter=yesterday");
    browser.waitForText(".alert", "closedAfter has the invalid value");
    assertThat(browser.readTexts(".bulk")).isEmpty();
  }

  @Test
  void retryingStepShowsItsErrorAndCanBeResumed() throws Exception {
    client.withHeaders(Map.of("tenant", MARKUP)).start("retry", "retrying", 0);
    http.waitForOpenWait("retry");
    openPage("#/runs?retryingStep=quote");
    browser.waitForText("tbody", "Retrying quote");
    browser.clickLabel("tbody", "retry");
    browser.waitForText(".state .card", "Retrying step quote java.io.IOException: 503 " + MARKUP);
    browser.waitForText(".state .card", "Headers tenant " + MARKUP);
    browser.waitForText(".timeline li", "Backoff of step quote waiting");
    browser.saveScreenshot(Path.of("target", "screenshots", "retryingStep.png"));

    browser.clickLabel("main", "Resume");
    browser.clickLabel("dialog", "Resume run");

    assertThat(awaitResult("retry", String.class)).isEqualTo("quoted");
    browser.clickLabel("main", "Refresh");
    browser.waitForText(".timeline li", "Step quote completed");
  }

  @Test
  void runShowsTheLimitThatItWaitsFor() throws Exception {
    client.start("limited", "limited", 0);
    var limit =
        new LimitWaitInfo.Limit("carrier-api", true, 0.001, OptionalLong.of(0), OptionalLong.of(1));
    Predicate<LimitWaitInfo> expected =
        wait -> wait.step().equals("second") && wait.limits().equals(List.of(limit));
    TestCluster.waitUntil(
        "the second step waits",
        () -> client.describe("limited").orElseThrow().limitWait().filter(expected).isPresent());
    openPage("#/run?id=limited");

    browser.waitForText(
        ".state .card", "Step second waits for a limit Rate limit carrier-api: 0.001 a second");
  }

  @Test
  void continuedRunLeadsToItsChildAndBack() throws Exception {
    client.start("continued", "parent", 0);
    http.waitForOpenWait("continued");
    openPage("#/run?id=continued");
    browser.waitForText(".footer", "starts at the last continue-as-new");
    browser.waitForText(".timeline li", "Wait for child leg-1 waiting");
    browser.clickLabel(".timeline", "leg-1");
    browser.waitForText("h1", "leg-1");

    http.send("leg-1", "payment", "r1", "7");
    assertThat(awaitResult("continued", Integer.class)).isEqualTo(7);
    browser.clickLabel(".state", "continued");

    browser.waitForText(".timeline li", "Read #1 child leg-1 received");
    browser.waitForText(".state", "Generation 1");
  }

  @Test
  void resetFollowsItsDryRunAndKeepsTheDiscardedHistory() throws Exception {
    startRuns("reset", "shipment", PLAIN, 1, RunState.FAILED);
    repairedRunIds.add("reset-0");
    openPage("#/run?id=reset-0");
    browser.clickLabel("main", "Reset");
    browser.waitForText("dialog", "A reset discards 1 history entry, from position 0");
    browser.typeText("dialog [name=position]", "0", Keys.ENTER, Keys.ENTER);
    browser.waitForText("dialog", "A reset discards");
    assertThat(client.describe("reset-0").orElseThrow().resets()).isEmpty();

    browser.clickLabel("dialog", "Reset run");

    browser.waitForText("#notice", "reset to position 0");
    assertThat(awaitResult("reset-0", String.class)).isEqualTo("booked");
    browser.clickLabel("main", "Discarded history");
    browser.waitForText(".discarded li", "Step book failed");
    browser.waitForText(".discarded li", MARKUP);
  }

  @Test
  void forceIsASecondStepAfterTheRefusal() throws Exception {
    startRuns("force", "shipment", REFUNDING, 1, RunState.FAILED);
    repairedRunIds.add("force-0");
    openPage("#/run?id=force-0");
    browser.clickLabel("main", "Reset");
    browser.waitForText("dialog .alert", "discard the completed step \"refund\"");
    browser.waitForText("dialog button:disabled", "Force reset");
    assertThat(browser.readTexts("dialog button")).doesNotContain("Reset run");
    browser.saveScreenshot(Path.of("target", "screenshots", "refusedReset.png"));

    browser.clickElement(".confirmation input");
    browser.clickLabel("dialog", "Force reset");

    browser.waitForText("h2", "Reset 1 forced");
    assertThat(awaitResult("force-0", String.class)).isEqualTo("booked");
  }

  @Test
  void resetDoesNotApplyToALaterFailure() throws Exception {
    startRuns("stale", "shipment", PLAIN, 1, RunState.FAILED);
    long closedAt = http.describeRun("stale-0").path("closedAt").asLong();
    openPage("#/run?id=stale-0");
    browser.clickLabel("main", "Reset");
    browser.waitForText("dialog button", "Reset run");
    http.post("/v1/runs/stale-0/reset", "{}");
    TestCluster.waitUntil(
        "the run has failed again",
        () -> http.describeRun("stale-0").path("closedAt").asLong() > closedAt);

    browser.clickLabel("dialog", "Reset run");

    browser.waitForText("dialog", "Force does not override this");
    assertThat(client.describe("stale-0").orElseThrow().resets()).hasSize(1);
  }

  @Test
  void bulkResetSummarizesRefusalsAndForcesThemOnlyInASecondStep() throws Exception {
    Map<String, String> labels = Map.of("test", "bulk");
    client.start("refunded-1", "shipment", REFUNDING, labels);
    client.start("refunded-2", "shipment", REFUNDING, labels);
    repairedRunIds.addAll(startRuns("bulk", "shipment", PLAIN, 30, RunState.FAILED));
    waitForCount("bulk", RunState.FAILED, 32);
    repairedRunIds.addAll(List.of("refunded-1", "refunded-2"));
    openPage("#/runs?label=test:bulk");
    startDryRun("Reset");
    browser.waitForText(".summary", "Runs that would change: 30. Refused: 2. Done");
    browser.waitForText(".summary tbody tr", "2 It would discard the completed step \"refund\"");
    assertThat(countRuns("bulk", RunState.FAILED)).isEqualTo(32);
    browser.saveScreenshot(Path.of("target", "screenshots", "bulkDryRun.png"));

    browser.clickLabel("dialog", "Reset 30 runs");
    browser.waitForText(".summary", "Changed runs: 30. Done");
    waitForCount("bulk", RunState.COMPLETED, 30);
    assertThat(countRuns("bulk", RunState.FAILED)).isEqualTo(2);

    browser.clickLabel("dialog", "Dry run");
    browser.waitForText("dialog button", "Dry run with force");
    client.start("refunded-later", "shipment", REFUNDING, labels);
    waitForCount("bulk", RunState.FAILED, 3);
    browser.clickLabel("dialog", "Dry run with force");
    browser.waitForText("dialog button:disabled", "Force reset of 2 runs");
    browser.clickElement(".confirmation input");
    browser.clickLabel("dialog", "Force reset of 2 runs");
    browser.waitForText(".summary", "Changed runs: 2. Done");
    waitForCount("bulk", RunState.COMPLETED, 32);
  }

  @Test
  void bulkActionSparesRunsThatMatchOnlyBeforeOrAfterItsDryRun() throws Exception {
    for (String runId : startRuns("unpaid", "order", 0, 3, RunState.RUNNING)) {
      http.waitForOpenWait(runId);
    }
    openPage("#/runs?label=test:unpaid&waitingFor=payment");
    startDryRun("Terminate");
    browser.waitForText("dialog button", "Terminate 3 runs");
    http.send("unpaid-0", "payment", "r1", "1");
    client.start("unpaid-later", "order", 0, Map.of("test", "unpaid"));
    http.waitForOpenWait("unpaid-later");

    browser.clickLabel("dialog", "Terminate 3 runs");

    browser.waitForText("dialog", "No longer matching, and unchanged: 1");
    browser.waitForText(".summary", "Changed runs: 2. Done");
    assertThat(awaitResult("unpaid-0", Integer.class)).isEqualTo(1);
    assertThat(client.describe("unpaid-later").orElseThrow().state()).isEqualTo(RunState.RUNNING);
  }

  @Test
  void stopEndsABulkActionAfterTheBatchesInProgress() throws Exception {
    startRuns("stop", "order", 0, 40, RunState.RUNNING);
    openPage("#/runs?label=test:stop");
    browser.clickLabel(".bulk", "Terminate");
    browser.typeText("dialog [name=rate]", "10", Keys.ENTER);
    browser.executeScript(
        """
        const original = window.fetch;
        const gate = new Promise((resolve) => (window.openGate = resolve));
        window.heldCount = 0;
        window.fetch = async (request) => {
          if (request.method === 'POST') {
            heldCount++;
            await gate;
          }
          return original(request);
        };""");
    browser.clickLabel("dialog", "Terminate 40 runs");
    browser.retryUntil(
        "each shard has a batch", () -> browser.executeScript("return heldCount").equals(4L));

    browser.clickLabel("dialog", "Stop");
    browser.executeScript("openGate()");

    browser.waitForText(".summary", "Changed runs: 4. Stopped");
    assertThat(countRuns("stop", RunState.CANCELLED)).isEqualTo(4);
  }

  @Test
  void bulkResumeRepeatsALostBatchAndAnOverloadedRun() throws Exception {
    repairedRunIds.addAll(startRuns("parked", "parking", PLAIN, 1, RunState.PARKED));
    openPage("#/runs?label=test:parked");
    startDryRun("Resume");
    browser.executeScript(
        """
        const original = window.fetch;
        const answers = [
          () => Promise.reject(new TypeError()),
          () => Response.json({results: [{status: 429, code: 'overloaded', detail: 'Full'}]})];
        window.fetch = async (request) =>
          request.method === 'POST' && answers.length ? answers.shift()() : original(request);""");

    browser.clickLabel("dialog", "Resume 1 run");

    browser.waitForText(".summary", "Changed runs: 1. Done");
    assertThat(awaitResult("parked-0", String.class)).isEqualTo("booked");
  }

  @Test
  void erasesARunAndThenTheOthersOfASearch() throws Exception {
    startRuns("erase", "shipment", PLAIN, 3, RunState.FAILED);
    openPage("#/run?id=erase-0");
    browser.clickLabel("main", "Erase");
    browser.waitForText("dialog button:disabled", "Erase run");
    assertThat(countRuns("erase", RunState.FAILED)).isEqualTo(3);
    browser.clickElement(".confirmation input");
    browser.clickLabel("dialog", "Erase run");
    browser.waitForText(".footer", "were erased");
    assertThat(browser.readTexts("main")).noneMatch(text -> text.contains("No carrier"));

    openPage("#/runs?label=test:erase");
    startDryRun("Erase");
    browser.clickElement(".confirmation input");
    assertThat(countRuns("erase", RunState.FAILED)).isEqualTo(2);
    browser.clickLabel("dialog", "Erase 2 runs");

    browser.waitForText(".summary", "Changed runs: 2. Done");
    assertThat(countRuns("erase", RunState.FAILED)).isZero();
  }

  @Test
  void cancellingAParkedRunSaysThatItStaysParked() throws Exception {
    startRuns("crashed", "crashing", 0, 1, RunState.PARKED);
    openPage("#/run?id=crashed-0");
    browser.clickLabel("main", "Cancel");
    browser.waitForText("dialog", "A parked run stays parked");

    browser.clickLabel("dialog", "Cancel run");

    browser.waitForText("main .alert", "The cancellation is recorded. A parked run stays parked");
    browser.waitForText("h1", "parked");
  }

  @Test
  void listsAndTimelinesRepeatAFailedLoad() throws Exception {
    startRuns("outage", "order", 0, 1, RunState.RUNNING);
    http.waitForOpenWait("outage-0");
    openPage("#/keys");
    browser.waitForText("h1", "Keys");
    browser.executeScript(
        """
        const original = window.fetch;
        window.fetch = async (request) =>
          request.url.includes(window.failingPart) ? Promise.reject(new TypeError()) : original(request);
        window.failingPart = '/runs?';
        location.hash = '#/runs?label=test:outage';""");
    browser.waitForText(".footer .alert", "The node did not answer");

    browser.executeScript("window.failingPart = '/history'");
    browser.clickLabel("tbody", "outage-0");
    browser.waitForText(".lanes ~ .footer .alert", "The node did not answer");
    browser.executeScript("window.failingPart = null");

    browser.waitForText(".timeline", "Wait for payment");
  }

  @Test
  void backAndActionsKeepThePagesAndTheScrollOffset() throws Exception {
    startRuns("position", "order", 0, 60, RunState.RUNNING);
    openPage("#/runs?label=test:position");
    browser.clickLabel(".footer", "Load more");
    browser.waitForText(".footer", "60 in total");
    browser.executeScript("scrollTo(0, 900); document.querySelector('tr:last-child a').click()");
    browser.waitForText("h1", "position-");

    browser.executeScript("history.back()");
    waitForPosition();

    browser.executeScript(
        """
        document.querySelector('table').id = 'earlier';
        [...document.querySelectorAll('.bulk button')].find((b) => b.textContent === 'Hold timeouts').click();""");
    browser.clickLabel("dialog", "Dry run");
    browser.clickLabel("dialog", "Hold timeouts of 60 runs");
    browser.waitForText(".summary", "Changed runs: 60. Done");
    browser.clickLabel("dialog", "Close");
    browser.retryUntil("the list is reloaded", () -> browser.readTexts("#earlier").isEmpty());
    waitForPosition();
  }

  private static void waitForPosition() throws Exception {
    browser.waitForText(".footer", "60 in total");
    browser.retryUntil(
        "scrollY is 900", () -> browser.executeScript("return scrollY").equals(900L));
  }

  /** One node cannot get into those states here, so the page's fetch adds them to its answer. */
  @Test
  void clusterShowsRegionsSilentNodesWaitingDisksAndOpenVersions() throws Exception {
    openPage("#/cluster");
    browser.waitForText(".card", "Regions Region Nodes Leads If it is lost east 1");
    browser.waitForText(".card .failure", "groups lose their majority");
    browser.executeScript(
        """
        const original = window.fetch;
        window.fetch = async (request) => {
          const response = await original(request);
          if (!request.url.endsWith('/v1/cluster')) {
            return response;
          }
          const cluster = await response.json();
          Object.assign(cluster.nodes[0], {disk: 'copied', diskDetail: 'The data directory is a copy'});
          cluster.nodes[0].reportAgeMs += 3001;
          return Response.json({...cluster, restored: true, chosenVersions: {sanctions: 2}});
        };""");

    browser.waitForText(".alert", "The data directory is a copy");
    browser.waitForText("tbody tr", "node1 silent copied east");
    browser.waitForText(".alert", "node1 is not reporting");
    browser.waitForText(".tile", "Live nodes 0 / 1");
    browser.waitForText(".alert", "Chosen: sanctions = 2. Show the runs with an open version");
  }

  private static void openPage(String fragment) {
    browser.openUrl(cluster.getLayout().getHttpUrl(0) + "/" + fragment);
  }

  private static void startDryRun(String action) throws Exception {
    browser.clickLabel(".bulk", action);
    browser.clickLabel("dialog", "Dry run");
  }

  /** Starts runs with the label test:{@code test}, and waits until they have {@code state}. */
  private static List<String> startRuns(
      String test, String workflow, int input, int runCount, RunState state) throws Exception {
    List<String> runIds = IntStream.range(0, runCount).mapToObj(i -> test + "-" + i).toList();
    runIds.stream()
        .map(runId -> client.startAsync(runId, workflow, input, Map.of("test", test)))
        .toList()
        .forEach(CompletableFuture::join);
    for (String runId : runIds) {
      TestCluster.waitUntil(
          runId + " is " + state, () -> client.describe(runId).orElseThrow().state() == state);
    }
    return runIds;
  }

  private static long countRuns(String test, RunState state) {
    return client.countRuns(RunFilter.ALL.withLabel("test", test).withState(state));
  }

  private static void waitForCount(String test, RunState state, int runCount) throws Exception {
    TestCluster.waitUntil(
        runCount + " runs are " + state, () -> countRuns(test, state) == runCount);
  }
}
