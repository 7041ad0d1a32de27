package dev.mailrun.cli;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.RunInfo;
import dev.mailrun.sdk.RunState;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;

/** One node process, and workers in this JVM that host a workflow with the name of the test. */
abstract class HandlerTestBase extends SdkTestBase {
  static final EventKey<Integer> GO = EventKey.of("go", Integer.class);

  /** The side effects of steps, in order. */
  final List<String> effects = new CopyOnWriteArrayList<>();

  /** The workflow name, and the ID of the test's main run. */
  String name;

  private final List<Worker> workers = new ArrayList<>();

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    connectClient(TestCluster.start(directory, 1, 0));
  }

  @BeforeEach
  void setName(TestInfo test) {
    name = test.getTestMethod().orElseThrow().getName();
  }

  @AfterEach
  void stopWorkers() {
    workers.forEach(Worker::close);
  }

  Worker startWorker(String buildId, Workflow<Void, ?> handler) throws InterruptedException {
    Worker worker =
        Worker.builder(createConnection())
            .register(WorkflowDefinition.of(name, Void.class, handler))
            .buildId(buildId)
            .shutdownTimeout(Duration.ZERO)
            .start();
    workers.add(worker);
    assertThat(worker.awaitAttached(TestCluster.TIMEOUT)).isTrue();
    return worker;
  }

  /** Stops {@code worker} without recording its running steps. */
  void killWorker(Worker worker) {
    workers.remove(worker);
    worker.close();
  }

  Worker startRun(Workflow<Void, ?> handler) throws InterruptedException {
    Worker worker = startWorker("old", handler);
    client.start(name, name, null);
    return worker;
  }

  void waitForEffect(String effect) throws Exception {
    TestCluster.waitUntil("a step has effect " + effect, () -> effects.contains(effect));
  }

  /** Records {@code effect}, and returns only by an interrupt. */
  String blockAfterEffect(String effect) throws InterruptedException {
    effects.add(effect);
    assertThat(new CountDownLatch(1).await(TestCluster.TIMEOUT.toSeconds(), SECONDS)).isTrue();
    return effect;
  }

  static RunInfo waitForRun(String runId, Predicate<RunInfo> condition) throws Exception {
    TestCluster.waitUntil(
        "run " + runId + " has the expected state",
        () -> client.describe(runId).filter(condition).isPresent());
    return client.describe(runId).orElseThrow();
  }

  /** Waits until the run is closed or parked. */
  static RunInfo waitUntilStopped(String runId) throws Exception {
    return waitForRun(runId, run -> run.closedAt().isPresent() || run.state() == RunState.PARKED);
  }
}
