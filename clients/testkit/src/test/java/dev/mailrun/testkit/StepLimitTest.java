package dev.mailrun.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.RunState;
import dev.mailrun.sdk.workflow.RetryAfterException;
import dev.mailrun.sdk.workflow.Step;
import dev.mailrun.sdk.workflow.StepOptions;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StepLimitTest {
  private static final StepOptions LIMITED = StepOptions.DEFAULT.withRateLimit("carrier", 10);

  private final TestEnvironment environment = new TestEnvironment();
  private final MailrunClient client = environment.getClient();

  /** Each is the attempt's label, "@", and its time in milliseconds. */
  private final List<String> starts = new ArrayList<>();

  private long getMillis() {
    return Duration.between(TestEnvironment.DEFAULT_START_TIME, environment.getTime()).toMillis();
  }

  private Step<Boolean> createStep(String label, StepOptions options) {
    return new Step<>(
        "book", Boolean.class, options, step -> starts.add(label + "@" + getMillis()));
  }

  private void register(Function<WorkflowContext, Object> handler) {
    environment.register(
        WorkflowDefinition.of("booking", Void.class, (context, input) -> handler.apply(context)));
  }

  private void registerStep(StepOptions options) {
    register(context -> context.parallel(List.of(createStep(context.runId(), options))));
  }

  private void startRuns(String... runIds) {
    for (String runId : runIds) {
      client.start(runId, "booking", null);
    }
  }

  @Test
  void runsStartInOrderOneIntervalApart() {
    registerStep(LIMITED);
    startRuns("c", "a", "b");

    assertThatThrownBy(() -> client.awaitResult("b", Object.class, Duration.ZERO))
        .hasMessageContaining("step \"book\" waits for its rate limit");
    environment.advanceTime(Duration.ofMinutes(1));
    startRuns("d", "e");
    environment.advanceTime(Duration.ofMinutes(1));

    assertThat(starts).containsExactly("c@0", "a@100", "b@200", "d@60000", "e@60100");
    assertThat(client.describe("b").orElseThrow().historyLength()).isEqualTo(1);
  }

  @Test
  void outageOfHandlersCausesNoBurst() {
    registerStep(LIMITED);
    startRuns("a", "b", "c", "d");
    environment.pauseHandlers();
    environment.advanceTime(Duration.ofSeconds(10));
    environment.resumeHandlers();
    environment.advanceTime(Duration.ofSeconds(1));

    assertThat(starts).containsExactly("a@0", "b@10000", "c@10100", "d@10200");
  }

  @Test
  void cancelledAndTerminatedRunsLeaveTheirPermitsToOthers() {
    registerStep(LIMITED.cancellable());
    startRuns("a", "cancelled", "terminated", "b");
    client.cancel("cancelled", "");
    client.terminate("terminated", "");

    assertThat(client.describe("cancelled").orElseThrow().state()).isEqualTo(RunState.CANCELLED);
    environment.advanceTime(Duration.ofSeconds(1));
    assertThat(starts).containsExactly("a@0", "b@100");
  }

  @Test
  void stepThatIsNotCancellableKeepsWaiting() {
    registerStep(LIMITED);
    startRuns("a", "b");
    client.cancel("b", "");
    environment.advanceTime(Duration.ofSeconds(1));

    assertThat(starts).containsExactly("a@0", "b@100");
  }

  @Test
  void eachParallelStepTakesAPermitAndNoAtMostOnceStepIsInDoubt() throws Exception {
    register(
        context ->
            context
                .parallel(
                    List.of(
                        createStep("a", LIMITED.atMostOnce()),
                        createStep("unlimited", StepOptions.DEFAULT.atMostOnce()),
                        createStep("b", LIMITED.withConcurrencyLimit("carrier", 1)),
                        createStep("c", LIMITED.atMostOnce())))
                .size());
    startRuns("run");
    environment.advanceTime(Duration.ofSeconds(1));

    assertThat(starts).containsExactly("a@0", "unlimited@0", "b@100", "c@200");
    assertThat(client.awaitResult("run", Integer.class, Duration.ZERO)).isEqualTo(4);
  }

  @Test
  void buildWithALowerRateRefusesThePermitsOfTheHigherOne() {
    registerStep(LIMITED);
    startRuns("a", "b", "c");
    registerStep(LIMITED.withRateLimit("carrier", 1));
    environment.advanceTime(Duration.ofSeconds(10));

    List<Long> times = starts.stream().map(start -> Long.valueOf(start.substring(2))).toList();
    assertThat(times).hasSize(3);
    assertThat(times.get(1)).isGreaterThanOrEqualTo(1_000);
    assertThat(times.get(2) - times.get(1)).isGreaterThanOrEqualTo(1_000);
  }

  @Test
  void buildWithoutTheLimitContinuesAWaitingRun() {
    registerStep(LIMITED);
    startRuns("a", "b");
    registerStep(StepOptions.DEFAULT);
    environment.advanceTime(Duration.ofSeconds(1));

    assertThat(client.describe("b").orElseThrow().state()).isEqualTo(RunState.COMPLETED);
  }

  private List<Long> listRetryTimes(StepOptions options, RuntimeException failure, int runCount) {
    List<Long> retryTimes = new ArrayList<>();
    register(
        context ->
            context.step(
                "book",
                Boolean.class,
                options,
                step -> {
                  if (step.attempt() == 1) {
                    throw failure;
                  }
                  return retryTimes.add(getMillis());
                }));
    startRuns(
        IntStream.range(0, runCount).mapToObj(index -> "run-" + index).toArray(String[]::new));
    environment.advanceTime(Duration.ofHours(2));
    return retryTimes;
  }

  @Test
  void jitterSpreadsRetriesOverTheSecondHalfOfTheBackoff() {
    List<Long> times = listRetryTimes(StepOptions.DEFAULT, new IllegalStateException(), 100);

    assertThat(times).hasSize(100).allSatisfy(time -> assertThat(time).isBetween(500L, 1_000L));
    assertThat(times.stream().map(time -> time / 100)).contains(5L, 6L, 7L, 8L, 9L);
  }

  @Test
  void retryAfterReplacesTheBackoffEvenAboveItsMaximum() {
    assertThat(listRetryTimes(StepOptions.DEFAULT, new RetryAfterException(Duration.ofHours(1)), 2))
        .containsExactly(3_600_000L, 3_600_000L);
  }

  @Test
  void retryAfterCountsAsAnAttempt() {
    var failure = new RetryAfterException(Duration.ofSeconds(1));

    assertThat(listRetryTimes(StepOptions.DEFAULT.withMaxAttempts(1), failure, 1)).isEmpty();
    assertThat(client.describe("run-0").orElseThrow().state()).isEqualTo(RunState.FAILED);
  }

  @Test
  void retriesTakePermitsToo() {
    assertThat(listRetryTimes(LIMITED, new RetryAfterException(Duration.ofSeconds(-1)), 1))
        .containsExactly(100L);
  }

  @Test
  void invalidLimitsAreRefused() {
    for (double perSecond : List.of(0.0, -1.0, Double.NaN, Double.POSITIVE_INFINITY)) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> LIMITED.withRateLimit("carrier", perSecond))
          .withMessageContaining("perSecond");
    }
    assertThatIllegalArgumentException().isThrownBy(() -> LIMITED.withRateLimit("", 1));
    assertThatIllegalArgumentException().isThrownBy(() -> LIMITED.withConcurrencyLimit("a", 0));
  }
}
