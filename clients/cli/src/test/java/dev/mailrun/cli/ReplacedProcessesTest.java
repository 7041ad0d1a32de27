package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cli.dev.ChildProcess;
import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Replaces the workers of a real node, and its cluster, while the other processes keep running. */
@Timeout(300)
class ReplacedProcessesTest {
  private static final Pattern LOST_WORKER = Pattern.compile("tasks of worker \"(.*)\"");

  private static TestCluster cluster;
  private static ConnectionOptions connection;
  private static MailrunClient client;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = TestCluster.start(directory, 1, 0);
    connection = ConnectionOptions.of(cluster.getClientAddresses());
    client = MailrunClient.builder(connection).requestTimeout(TestCluster.TIMEOUT).build();
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    cluster.close();
  }

  @Test
  void workerWith600WorkflowsFollowsOneWith600Others() throws Exception {
    for (String prefix : List.of("first-", "second-")) {
      try (var _ = startEchoWorker(prefix, 600)) {
        assertRunCompletes(prefix + 599, prefix);
      }
    }
  }

  @Test
  void clientAndWorkerFollowNewClusterAtTheSameAddress() throws Exception {
    try (var _ = startEchoWorker("echo-", 1)) {
      assertRunCompletes("echo-0", "old cluster");

      cluster.getNode(0).kill();
      cluster.emptyDataDirectory(0);
      cluster.getNode(0).restart();
      TestCluster.waitUntil(
          "the new cluster is initialized",
          () -> cluster.runCommand("cluster", "init", "--nodes=1").exitCode() == 0);
      cluster.waitUntilReady(0);

      assertRunCompletes("echo-0", "new cluster");
    }
  }

  /** Workers in one JVM share a process ID, as those in containers do. */
  @Test
  void workersWithTheSameProcessIdHaveDifferentDefaultIds(@TempDir Path directory)
      throws Exception {
    for (String name : TwoCrashingWorkers.WORKFLOWS) {
      client.start(name, name, "");
    }

    var process =
        new ChildProcess(
            "workers",
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                TwoCrashingWorkers.class.getName(),
                cluster.getClientAddresses().getFirst()),
            directory.resolve("workers.log"));
    assertThat(process.onExit().get()).as(Files.readString(process.getLogFile())).isZero();

    TestCluster.waitUntil("the node logs both workers", () -> listLostWorkerIds().size() >= 2);
    assertThat(listLostWorkerIds()).doesNotHaveDuplicates();
  }

  private static List<String> listLostWorkerIds() throws IOException {
    String log = Files.readString(cluster.getNode(0).getLogFile());
    return LOST_WORKER.matcher(log).results().map(match -> match.group(1)).toList();
  }

  private static void assertRunCompletes(String workflow, String input) throws Exception {
    client.start(workflow, workflow, input);
    assertThat(client.awaitResult(workflow, String.class, TestCluster.TIMEOUT)).isEqualTo(input);
  }

  private static Worker startEchoWorker(String prefix, int workflowCount) {
    Worker.Builder builder = Worker.builder(connection);
    for (int index = 0; index < workflowCount; index++) {
      builder.register(WorkflowDefinition.of(prefix + index, String.class, (_, input) -> input));
    }
    return builder.start();
  }

  /** A process that halts once each of its two workers executes a step. */
  static final class TwoCrashingWorkers {
    static final List<String> WORKFLOWS = List.of("blocked-1", "blocked-2");
    private static final CountDownLatch STEPS_STARTED = new CountDownLatch(WORKFLOWS.size());

    private TwoCrashingWorkers() {}

    public static void main(String[] addresses) throws InterruptedException {
      for (String name : WORKFLOWS) {
        var workflow =
            WorkflowDefinition.of(
                name,
                String.class,
                (context, _) -> context.step("block", String.class, _ -> blockStep()));
        var _ = Worker.builder(ConnectionOptions.of(List.of(addresses))).register(workflow).start();
      }
      boolean started = STEPS_STARTED.await(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      Runtime.getRuntime().halt(started ? 0 : 1);
    }

    private static String blockStep() {
      STEPS_STARTED.countDown();
      new Semaphore(0).acquireUninterruptibly();
      return "";
    }
  }
}
