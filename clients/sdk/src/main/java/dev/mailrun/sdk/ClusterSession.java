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
import dev.mailrun.transport.client.SendOrder;
import dev.mailrun.transport.netty.NettyEventLoop;
import dev.mailrun.transport.netty.NettyNetwork;
import io.netty.handler.ssl.SslContext;
import java.security.SecureRandom;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a {@link ClusterClient} on its own I/O thread callable from any thread. */
final class ClusterSession implements RequestSession {
  private static final Logger logger = LoggerFactory.getLogger(ClusterSession.class);

  private final NettyEventLoop loop;
  private final ClusterClient cluster;
  private final SubmissionQueue submissions;
  private final boolean pipelinesSends;
  private final CompletableFuture<Void> drained = new CompletableFuture<>();

  ClusterSession(ConnectionOptions options, boolean pipelinesSends) {
    this.pipelinesSends = pipelinesSends;
    SslContext sslContext = ClientTls.createContext(options.caFile());
    loop =
        new NettyEventLoop(
            "mailrun-client", failure -> logger.error("Failure on the I/O thread", failure));
    var context =
        new NodeConnection.Context(
            loop, new NettyNetwork(loop, sslContext, null), FrameBatcher.createAdaptive(loop));
    cluster =
        new ClusterClient(
            context,
            new SecureRandom(),
            new ClusterClient.Settings(options.addresses(), options.accessToken()));
    submissions = new SubmissionQueue(loop, cluster.getSendOrder());
  }

  /** Calls {@code callback} once: on the I/O thread, or in this frame if the queue is full. */
  @Override
  public void submit(Command command, long timeoutNanos, Consumer<CommandResult> callback) {
    submitCommand(command, false, timeoutNanos, Runnable::run, callback);
  }

  @Override
  public void submit(
      Command command, long timeoutNanos, Executor executor, Consumer<CommandResult> callback) {
    submitCommand(command, pipelinesSends, timeoutNanos, executor, callback);
  }

  private void submitCommand(
      Command command,
      boolean isPipelined,
      long timeoutNanos,
      Executor executor,
      Consumer<CommandResult> callback) {
    if (!command.hasSend()) {
      Consumer<CommandResult> deliver = result -> executor.execute(() -> callback.accept(result));
      CommandResult refusal =
          submissions.offerCall(command, () -> cluster.submit(command, timeoutNanos, deliver));
      if (refusal != null) {
        deliver.accept(refusal);
      }
      return;
    }
    SubmissionQueue.Offer offer =
        submissions.offerSend(
            command,
            isPipelined,
            ticket ->
                cluster.submitInOrder(
                    command,
                    ticket,
                    timeoutNanos,
                    result -> deliverResult(ticket, result, executor, callback)));
    if (offer.refusal() != null) {
      deliverResult(offer.ticket(), offer.refusal(), executor, callback);
    }
  }

  private void deliverResult(
      SendOrder.Ticket ticket,
      CommandResult result,
      Executor executor,
      Consumer<CommandResult> callback) {
    executor.execute(
        () -> {
          if (Results.isRetryable(result)) {
            ticket.recordDelivery(loop.getNanoTime());
          }
          callback.accept(result);
        });
  }

  /** Calls {@code callback} as {@link #submit} does. */
  @Override
  public void query(Query query, long timeoutNanos, Consumer<QueryResult> callback) {
    CommandResult refusal =
        submissions.offerCall(query, () -> cluster.query(query, timeoutNanos, callback));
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
