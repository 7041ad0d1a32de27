package dev.mailrun.sdk;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.Results;
import dev.mailrun.sdk.internal.client.ClientTls;
import dev.mailrun.sdk.internal.client.RequestSession;
import dev.mailrun.transport.client.ClusterClient;
import dev.mailrun.transport.client.FrameBatcher;
import dev.mailrun.transport.client.NodeConnection;
import dev.mailrun.transport.client.SendFailures;
import dev.mailrun.transport.netty.NettyEventLoop;
import dev.mailrun.transport.netty.NettyNetwork;
import io.netty.handler.ssl.SslContext;
import java.security.SecureRandom;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a {@link ClusterClient} on its own I/O thread callable from any thread. */
final class ClusterSession implements RequestSession {
  private static final Logger logger = LoggerFactory.getLogger(ClusterSession.class);

  private final NettyEventLoop loop;
  private final ClusterClient cluster;
  private final SubmissionQueue submissions;
  private final CompletableFuture<Void> drained = new CompletableFuture<>();

  ClusterSession(ConnectionOptions options) {
    SslContext sslContext = ClientTls.createContext(options.caFile());
    loop =
        new NettyEventLoop(
            "mailrun-client", failure -> logger.error("Failure on the I/O thread", failure));
    submissions = new SubmissionQueue(loop);
    var context =
        new NodeConnection.Context(
            loop, new NettyNetwork(loop, sslContext, null), FrameBatcher.createAdaptive(loop));
    cluster =
        new ClusterClient(
            context,
            new SecureRandom(),
            new ClusterClient.Settings(options.addresses(), options.accessToken()),
            new SendFailures(submissions::recordFailure));
  }

  /** Calls {@code callback} once: on the I/O thread, or in this frame if the queue is full. */
  @Override
  public void submit(Command command, long timeoutNanos, Consumer<CommandResult> callback) {
    submit(command, timeoutNanos, Runnable::run, callback);
  }

  @Override
  public void submit(
      Command command, long timeoutNanos, Executor executor, Consumer<CommandResult> callback) {
    Consumer<CommandResult> deliver =
        result ->
            executor.execute(
                () -> {
                  if (command.hasSend()) {
                    submissions.recordDelivery(command);
                  }
                  callback.accept(result);
                });
    LongConsumer action = callNanos -> cluster.submit(command, callNanos, timeoutNanos, deliver);
    CommandResult refusal =
        command.hasSend()
            ? submissions.offerSend(command, action)
            : submissions.offerCall(command, action);
    if (refusal != null && SubmissionQueue.isRefusalBehind(refusal)) {
      executor.execute(() -> callback.accept(refusal));
    } else if (refusal != null) {
      deliver.accept(refusal);
    }
  }

  /** Calls {@code callback} as {@link #submit} does. */
  @Override
  public void query(Query query, long timeoutNanos, Consumer<QueryResult> callback) {
    CommandResult refusal =
        submissions.offerCall(query, callNanos -> cluster.query(query, timeoutNanos, callback));
    if (refusal != null) {
      callback.accept(Results.toQueryResult(refusal));
    }
  }

  /** Starts a request and waits for its result. The request's timeout bounds the wait. */
  @Override
  public <T> T await(Consumer<Consumer<T>> request) throws InterruptedException {
    if (loop.isCurrentThread()) {
      throw new IllegalStateException("A blocking call on the client's I/O thread would deadlock");
    }
    var result = new ArrayBlockingQueue<T>(1);
    request.accept(result::add);
    return result.take();
  }

  /** Ends the open reads, waits for the result of every command, then stops the I/O thread. */
  @Override
  public void close() {
    // Refusals at admission are tasks, which run before later ones.
    submissions.close(() -> cluster.closeAfterCommands(() -> loop.execute(this::stopLoop)));
    if (!loop.isCurrentThread()) {
      drained.join();
      loop.close();
    }
  }

  private void stopLoop() {
    drained.complete(null);
    loop.close();
  }
}
