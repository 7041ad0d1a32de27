package dev.mailrun.bench.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.bench.model.ClosedRuns;
import dev.mailrun.bench.model.PayloadSpec;
import dev.mailrun.bench.model.PreloadManifest;
import dev.mailrun.bench.model.RunScript;
import dev.mailrun.bench.model.Workload;
import dev.mailrun.bench.model.WorkloadKind;
import dev.mailrun.examples.ExampleWorkflows;
import dev.mailrun.sdk.ReferenceId;
import dev.mailrun.testkit.TestEnvironment;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Executes one closed run, or a faulty variant, and checks it at several ages. */
class ClosedRunCheckerTest {
  private static final Workload WORKLOAD =
      new Workload("test", 1, new PayloadSpec(100, 0, 0, false), 60_000, 3, 3);
  private static final String RUN_ID = WORKLOAD.formatClosedId(0);
  private static final RunScript SCRIPT = RunScript.createSmall();
  private static final RunScript.Send SEND = SCRIPT.sends().getFirst();
  private static final long CLOSED_AT =
      TestEnvironment.DEFAULT_START_TIME.toEpochMilli() + ClosedRuns.LIFETIME_MILLIS;
  private static final ClosedRuns.Cohort COHORT =
      new ClosedRuns.Cohort(0, 1, false, true, CLOSED_AT, CLOSED_AT + 1);

  private final TestEnvironment environment =
      new TestEnvironment().register(ExampleWorkflows.PLAIN_JOURNEY);

  @Test
  void acceptsARunWithItsHistoryWithoutItAndAfterItsRetention() throws Exception {
    executeRun(SEND.referenceId(), SEND.payload());
    ClosedRunChecker checker = createChecker(Duration.ZERO);
    for (int day = 0; day < 32; day++) {
      checker.checkRun(0);
      checker.checkListing(COHORT);
      assertThat(checker.isPurged(0)).as("day %d", day).isEqualTo(day >= 3);
      environment.advanceTime(Duration.ofDays(1));
    }
  }

  @Test
  void reportsARunThatIsRemovedEarly() {
    executeRun(SEND.referenceId(), SEND.payload());
    environment.advanceTime(Duration.ofDays(30));
    ClosedRunChecker checker = createChecker(Duration.ofSeconds(-1));
    assertMismatch(() -> checker.checkRun(0), false, "does not exist");
    assertMismatch(() -> checker.checkListing(COHORT), false, "a listing lacks " + RUN_ID);
  }

  @Test
  void reportsAHistoryThatIsRemovedEarly() {
    executeRun(SEND.referenceId(), SEND.payload());
    environment.advanceTime(Duration.ofDays(3));
    assertMismatch(
        () -> createChecker(Duration.ofSeconds(-1)).checkRun(0),
        false,
        "steps in the history is 0");
  }

  @Test
  void waitsForTheRemovalOfExpiredData() {
    executeRun(SEND.referenceId(), SEND.payload());
    assertMismatch(() -> createChecker(Duration.ofDays(3)).checkRun(0), true, "its history exists");
    ClosedRunChecker checker = createChecker(Duration.ofDays(30));
    assertMismatch(() -> checker.checkRun(0), true, "the run exists");
    assertMismatch(() -> checker.checkListing(COHORT), true, "a listing has " + RUN_ID);
  }

  @Test
  void reportsALostReferenceId() {
    executeRun("other", SEND.payload());
    assertMismatch(
        () -> createChecker(Duration.ZERO).checkRun(0), false, "reference IDs is [other]");
  }

  @Test
  void reportsAWrongAnswerToALateDuplicate() {
    executeRun(SEND.referenceId(), (new String(SEND.payload(), UTF_8) + " ").getBytes(UTF_8));
    assertMismatch(() -> createChecker(Duration.ZERO).checkRun(0), false, "conflict=true");
  }

  @Test
  void reportsAListedRunThatWasNotPreloaded() {
    environment.getClient().start("foreign", SCRIPT.workflow(), null);
    environment.getClient().send("foreign", SEND.key(), SEND.payload());
    executeRun(SEND.referenceId(), SEND.payload());
    assertMismatch(() -> createChecker(Duration.ZERO).checkListing(COHORT), false, "[foreign]");
  }

  private void executeRun(String referenceId, byte[] payload) {
    environment.getClient().start(RUN_ID, SCRIPT.workflow(), null);
    environment.advanceTime(Duration.ofMillis(ClosedRuns.LIFETIME_MILLIS));
    environment.getClient().send(RUN_ID, SEND.key(), payload, ReferenceId.of(referenceId));
  }

  private ClosedRunChecker createChecker(Duration clockOffset) {
    var manifest =
        new PreloadManifest(
            WorkloadKind.LONG,
            WORKLOAD,
            new ClosedRuns(List.of(COHORT)),
            new PreloadManifest.RunSizes(0, 0, 0, 0, 0),
            1);
    return new ClosedRunChecker(
        environment.getClient(), manifest, InstantSource.offset(environment::getTime, clockOffset));
  }

  private static void assertMismatch(Verifier.Check check, boolean temporary, String message) {
    assertThatThrownBy(check::run)
        .hasMessageContaining(message)
        .isInstanceOfSatisfying(
            Mismatch.class, mismatch -> assertThat(mismatch.isTemporary()).isEqualTo(temporary));
  }
}
