package dev.mailrun.sdk;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.sdk.internal.client.ClientTls;
import dev.mailrun.sdk.internal.client.RequestSession;
import dev.mailrun.transport.client.ClusterClient;
import dev.mailrun.transport.client.FrameBatcher;
import dev.mailrun.transport.client.NodeConnection;
import dev.mailrun.transport.netty.NettyEventLoop;
import dev.mailrun.transport.netty.NettyNetwork;
import io.netty.handler.ssl.SslContext;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a {@link ClusterClient} on its own I/O thread callable from any thread. */
final class ClusterSession implements RequestSession {
  private static final Logger logger = LoggerFactory.getLogger(ClusterSession.class);
  private static final int MAX_QUEUED_SUBMISSIONS = 100_000;
  private static final String QUEUE_FULL_MESSAGE = "The client's I/O thread is behind";

  private final NettyEventLoop loop;
  private final ClusterClient cluster;
  private final CompletableFuture<Void> drained = new CompletableFuture<>();

  // Guarded by this.
  private List<Runnable> submissions = new ArrayList<>();
  private boolean closed;

  ClusterSession(ConnectionOptions options) {
    SslContext sslContext = ClientTls.createContext(options);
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
  }

  /** Calls {@code callback} once: on the I/O thread, or in this frame if the queue is full. */
  @Override
  public void submit(Command command, long timeoutNanos, Consumer<CommandResult> callback) {
    if (!enqueue(() -> cluster.submit(command, timeoutNanos, callback))) {
      callback.accept(Results.create(ResultCode.RESULT_CODE_OVERLOADED, QUEUE_FULL_MESSAGE));
    }
  }

  /** Calls {@code callback} as {@link #submit} does. */
  @Override
  public void query(Query query, long timeoutNanos, Consumer<QueryResult> callback) {
    if (!enqueue(() -> cluster.query(query, timeoutNanos, callback))) {
      callback.accept(
          QueryResult.newBuilder()
              .setCode(ResultCode.RESULT_CODE_OVERLOADED)
              .setMessage(QUEUE_FULL_MESSAGE)
              .build());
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

  private synchronized boolean enqueue(Runnable submission) {
    if (closed) {
      throw new IllegalStateException("The client is closed");
    }
    if (submissions.size() >= MAX_QUEUED_SUBMISSIONS) {
      return false;
    }
    submissions.add(submission);
    if (submissions.size() == 1) {
      loop.execute(this::runSubmissions);
    }
    return true;
  }

  private void runSubmissions() {
    List<Runnable> batch;
    synchronized (this) {
      batch = submissions;
      submissions = new ArrayList<>();
    }
    batch.forEach(Runnable::run);
  }

  /** Ends the open reads, waits for the result of every command, then stops the I/O thread. */
  @Override
  public void close() {
    synchronized (this) {
      if (!closed) {
        closed = true;
        // Submissions and refusals at admission are tasks, which run before later ones.
        loop.execute(() -> cluster.closeAfterCommands(() -> loop.execute(this::stopLoop)));
      }
    }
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
