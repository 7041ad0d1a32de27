package dev.mailrun.server.http;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.server.security.NodeSecurity;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.netty.NettyEventLoop;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.function.DoublePredicate;
import java.util.function.Function;

/** The real HTTP server on a loopback socket, in front of a cluster whose answers tests script. */
final class HttpHarness implements RunService, AutoCloseable {
  static final int TIMEOUT_SECONDS = 60;
  static final String OVERLOADED_RUN_ID = "overloaded-run";
  static final CommandResult ACCEPTED =
      CommandResult.newBuilder().setCode(ResultCode.RESULT_CODE_ACCEPTED).setSequence(7).build();

  final List<Command> commands = new CopyOnWriteArrayList<>();
  final List<Route> routes;
  final BlockingQueue<CommandResult> nextResults = new LinkedBlockingQueue<>();
  volatile CommandResult commandResult = ACCEPTED;
  volatile boolean holdCommands;

  volatile Function<Query, QueryResult> queryResults =
      _ -> QueryResult.newBuilder().setCode(ResultCode.RESULT_CODE_OK).build();

  private final BlockingQueue<Consumer<CommandResult>> heldCallbacks = new LinkedBlockingQueue<>();
  private final List<Throwable> loopFailures = new CopyOnWriteArrayList<>();
  private final List<RawClient> clients = new CopyOnWriteArrayList<>();
  private final NettyEventLoop loop = new NettyEventLoop("http-test", loopFailures::add);
  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final HttpListener listener;

  HttpHarness() throws Exception {
    this(HttpSettings.DEFAULTS, NodeSecurity.NONE);
  }

  HttpHarness(HttpSettings settings, NodeSecurity security) throws Exception {
    routes =
        RouteTable.createRoutes(
            this,
            security.webhooks(),
            registry,
            RouteTable.createNodeRoutes(
                (_, _) -> {
                  throw new IllegalStateException("This test has no controller");
                },
                () -> "This test has no cluster",
                registry,
                _ -> {
                  throw new IllegalStateException("This test has no partitions");
                },
                () -> {
                  throw new IllegalStateException("This test has no backups");
                }));
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    listener =
        callOnLoop(
            () ->
                new HttpListener(
                    List.of(new HttpListener.LoopRoutes(loop, routes)),
                    address,
                    settings,
                    security,
                    registry));
  }

  @Override
  public int getStateMachineVersion() {
    return 5;
  }

  @Override
  public EventLoop getLoop() {
    return loop;
  }

  InetSocketAddress getAddress() {
    return listener.getLocalAddress();
  }

  RawClient connect() throws IOException {
    var client = new RawClient(listener.getLocalAddress());
    clients.add(client);
    return client;
  }

  /** Sends one request on a new connection. */
  RawClient.Reply request(String requestLine, String body, String... headers) throws IOException {
    try (RawClient client = connect()) {
      return client.writeRequest(requestLine, body, headers).readReply();
    }
  }

  /** Waits for a held command, and returns the action that answers it. */
  Runnable takeHeldCommand() throws InterruptedException {
    Consumer<CommandResult> callback = heldCallbacks.poll(TIMEOUT_SECONDS, SECONDS);
    assertThat(callback).isNotNull();
    return () -> loop.execute(() -> callback.accept(commandResult));
  }

  void waitForGauge(String name, DoublePredicate condition) throws Exception {
    long deadlineNanos = System.nanoTime() + SECONDS.toNanos(TIMEOUT_SECONDS);
    while (!condition.test(callOnLoop(() -> registry.get(name).gauge().value()))) {
      assertThat(System.nanoTime() - deadlineNanos).as("time left for " + name).isNegative();
      Thread.sleep(5);
    }
  }

  @Override
  public void submit(Command command, Consumer<CommandResult> callback) {
    commands.add(command);
    if (holdCommands) {
      heldCallbacks.add(callback);
    } else {
      loop.execute(() -> callback.accept(requireNonNullElse(nextResults.poll(), commandResult)));
    }
  }

  @Override
  public void submitBatch(List<Command> sends, Consumer<List<CommandResult>> callback) {
    commands.addAll(sends);
    List<CommandResult> results =
        sends.stream().map(_ -> requireNonNullElse(nextResults.poll(), commandResult)).toList();
    loop.execute(() -> callback.accept(results));
  }

  @Override
  public boolean isOverloaded(String runId, int sizeBytes) {
    return runId.equals(OVERLOADED_RUN_ID);
  }

  @Override
  public Runnable query(Query query, Consumer<QueryResult> callback) {
    loop.execute(() -> callback.accept(queryResults.apply(query)));
    return () -> {};
  }

  /** Also checks that the test leaked no buffer space and no connection. */
  @Override
  public void close() throws Exception {
    try (loop) {
      for (RawClient client : clients) {
        client.close();
      }
      waitForGauge("mailrun.http.connections", count -> count == 0);
      waitForGauge("mailrun.http.buffered.bytes", byteCount -> byteCount == 0);
    }
    assertThat(loopFailures).isEmpty();
  }

  private <T> T callOnLoop(Callable<T> action) throws Exception {
    return loop.getGroup().submit(action).get(TIMEOUT_SECONDS, SECONDS);
  }
}
