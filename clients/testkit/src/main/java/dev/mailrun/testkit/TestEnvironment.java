package dev.mailrun.testkit;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.ResumeRun;
import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.JacksonCodec;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.PayloadCodec;
import dev.mailrun.sdk.RunFilter;
import dev.mailrun.sdk.RunState;
import dev.mailrun.sdk.interceptor.WorkerInterceptor;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Consumer;

/**
 * Runs workflows in the test's thread, on the production state machine and replay code. The clock
 * moves only in {@link #advanceTime}, so a 24-hour timeout takes milliseconds to test.
 *
 * <pre>{@code
 * var environment = new TestEnvironment().register(SHIPMENT);
 * MailrunClient client = environment.getClient();
 * client.start("order-17", "shipment", order);
 * environment.advanceTime(Duration.ofHours(24));
 * ShipmentResult result = client.awaitResult("order-17", ShipmentResult.class, Duration.ZERO);
 * }</pre>
 *
 * <p>Every call returns after all handlers and run-to-run messages that it caused have run. A
 * handler is replayed from the top after each commit, and must make the same calls with the same
 * arguments and captured variables. A handler that differs, crashes or departs from its history
 * throws {@link AssertionError} from the call that ran it, unless {@link #allowTaskFailures} was
 * called. Parallel steps run in order, and step timeouts have no effect. The environment holds no
 * thread or file, and needs no closing.
 */
public final class TestEnvironment {
  public static final Instant DEFAULT_START_TIME = Instant.parse("2030-01-01T00:00:00Z");

  private final Instant startTime;
  private final LocalNode node;
  private final MailrunClient client;
  private LocalPartition partition;
  private LocalWorker worker;

  public TestEnvironment() {
    this(DEFAULT_START_TIME);
  }

  /** Creates an environment whose clock shows {@code startTime}, which must be after the epoch. */
  public TestEnvironment(Instant startTime) {
    if (startTime.toEpochMilli() <= 0) {
      throw new IllegalArgumentException("startTime must be after the epoch, but is " + startTime);
    }
    this.startTime = startTime;
    partition = new LocalPartition(startTime.toEpochMilli());
    worker = new LocalWorker(partition);
    node = new LocalNode(partition, worker);
    client = createClient(JacksonCodec.DEFAULT);
  }

  /** Creates a client like that of {@link #getClient}, with another codec. */
  public MailrunClient createClient(PayloadCodec codec) {
    return createClient(builder -> builder.codec(codec));
  }

  /** Creates a client with the settings that {@code configurer} applies, such as headers. */
  public MailrunClient createClient(Consumer<MailrunClient.Builder> configurer) {
    var builder =
        MailrunClient.builder(ConnectionOptions.of(ConnectionOptions.DEFAULT_ADDRESS))
            .callbackExecutor(Runnable::run);
    configurer.accept(builder);
    return builder.buildWithSession(node);
  }

  /**
   * Restores the state of a new environment: without runs, workflows and interceptors, and at the
   * start time. Its clients stay usable, and earlier cursors of the change feed expire.
   */
  public TestEnvironment reset() {
    var newPartition = new LocalPartition(startTime.toEpochMilli());
    var newWorker = new LocalWorker(newPartition);
    node.replaceState(newPartition, newWorker);
    partition = newPartition;
    worker = newWorker;
    return this;
  }

  /**
   * Returns a client of this environment. Its {@code awaitResult} does not wait: for an open run it
   * throws {@link IllegalStateException}, because only the test could make the run close.
   */
  public MailrunClient getClient() {
    return client;
  }

  /**
   * Deploys {@code workflows}, replacing the code of those with the same names under their live
   * runs. As on a cluster, new code makes parked runs try again.
   */
  public TestEnvironment register(WorkflowDefinition<?>... workflows) {
    node.execute(
        () -> {
          for (WorkflowDefinition<?> workflow : workflows) {
            worker.register(workflow);
            client
                .listRuns(RunFilter.ALL.withState(RunState.PARKED).withWorkflow(workflow.name()))
                .forEach(run -> retryHandler(run.runId()));
          }
          node.retryDeferredTasks();
        });
    return this;
  }

  /**
   * Lets failed tasks be retried and parked as on a cluster, instead of failing the test. Replays
   * are then not compared with first executions either.
   */
  public TestEnvironment allowTaskFailures() {
    node.execute(worker::allowTaskFailures);
    return this;
  }

  /** Adds an interceptor of all handlers and steps, as {@code Worker.Builder.interceptor} does. */
  public TestEnvironment addInterceptor(WorkerInterceptor interceptor) {
    node.execute(() -> worker.addInterceptor(interceptor));
    return this;
  }

  /** Stops running handlers, as in a worker outage. Sends and timeouts still take effect. */
  public void pauseHandlers() {
    node.execute(() -> worker.setPaused(true));
  }

  /** Ends {@link #pauseHandlers}, and runs the handlers that have work. */
  public void resumeHandlers() {
    node.execute(
        () -> {
          worker.setPaused(false);
          node.retryDeferredTasks();
        });
  }

  public Instant getTime() {
    return Instant.ofEpochMilli(partition.getTime());
  }

  /**
   * Moves the clock by {@code duration} in whole milliseconds. It stops at each deadline, retry and
   * end of retention on the way, so that handlers see them in order and at their own times.
   */
  public void advanceTime(Duration duration) {
    if (duration.isNegative()) {
      throw new IllegalArgumentException("duration must not be negative, but is " + duration);
    }
    node.advanceTime(duration.toMillis());
  }

  /** Returns the history of a run as the JSON that {@link HistoryReplayer} reads. */
  public String exportHistory(String runId) {
    return node.readHistory(runId).toJson();
  }

  private void retryHandler(String runId) {
    var resume = ResumeRun.newBuilder().setKeepsFailedStep(true);
    partition.apply(Command.newBuilder().setRunId(runId).setResume(resume).build());
  }

  LocalPartition getPartition() {
    return partition;
  }
}
