package dev.mailrun.simulator.order;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.internal.client.RequestSession;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.CooperativeThreads;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.simulator.runtime.SimulatedProcess;
import dev.mailrun.simulator.workload.Operator;
import dev.mailrun.verification.order.OrderEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Lets blocking calls of a {@link MailrunClient} reach a simulated cluster, with no cached route.
 */
final class SimulatedOrderEnvironment implements OrderEnvironment, RequestSession {
  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final Consumer<Command> onCommand;
  private final Operator operator;
  private final SimulatedProcess process;
  private final CooperativeThreads threads;
  private final MailrunClient client;

  SimulatedOrderEnvironment(
      Scheduler scheduler,
      SimulatedCluster cluster,
      SplittableRandom random,
      Consumer<Command> onCommand) {
    this.scheduler = scheduler;
    this.random = random;
    this.onCommand = onCommand;
    operator = new Operator(scheduler, cluster, random, cluster.addClient(0));
    String name = "drivers-" + cluster.getNetwork().getMachines().size();
    process =
        cluster
            .getNetwork()
            .addMachine(name)
            .startProcess(
                failure -> {
                  throw new Violation("crash", name + " stopped", failure);
                });
    threads = new CooperativeThreads(process);
    client =
        MailrunClient.builder(new ConnectionOptions(List.of("unused:1"), "", null))
            .buildWithSession(this);
  }

  void startThread(Runnable job) {
    process.execute(() -> threads.execute(job));
  }

  @Override
  public MailrunClient getClient() {
    return client;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public long getTimeMillis() {
    return scheduler.getNowMillis();
  }

  @Override
  public void sleep(Duration duration) {
    threads.sleep(duration);
  }

  @Override
  public Duration getTimeout() {
    return Operator.TIMEOUT;
  }

  /** Replaces the request token, which the client does not draw from the seed. */
  @Override
  public void submit(Command command, long timeoutNanos, Consumer<CommandResult> callback) {
    Command.Builder seeded = command.toBuilder();
    long token = random.nextLong() | 1;
    switch (command.getKindCase()) {
      case START -> seeded.getStartBuilder().setRequestToken(token);
      case RESET -> seeded.getResetBuilder().setRequestToken(token);
      case SET_TIMEOUT_HOLD -> seeded.getSetTimeoutHoldBuilder().setRequestToken(token);
      default -> {}
    }
    onCommand.accept(command);
    operator.submitCommand(
        seeded.build(),
        result -> {
          scheduler.trace(
              command.getRunId(),
              command.getKindCase(),
              command.getSend().getReferenceId(),
              result.getCode(),
              result.getMessage());
          callback.accept(result);
        });
  }

  @Override
  public void query(Query query, long timeoutNanos, Consumer<QueryResult> callback) {
    operator.submitQuery(query, callback);
  }

  @Override
  public <T> T await(Consumer<Consumer<T>> request) {
    var answer = new CompletableFuture<T>();
    request.accept(answer::complete);
    threads.await(answer);
    return answer.join();
  }

  @Override
  public void close() {}
}
