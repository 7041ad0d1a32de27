package dev.mailrun.sdk.worker;

import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.Names;
import dev.mailrun.sdk.interceptor.WorkerInterceptor;
import dev.mailrun.sdk.internal.client.ClientTls;
import dev.mailrun.sdk.internal.codec.Payloads;
import dev.mailrun.sdk.internal.replay.HandlerEnvironment;
import dev.mailrun.sdk.internal.worker.HandlerThreadPool;
import dev.mailrun.sdk.internal.worker.WorkerCore;
import dev.mailrun.sdk.internal.worker.WorkerSettings;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.transport.netty.NettyEventLoop;
import dev.mailrun.transport.netty.NettyNetwork;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Executes the handlers of registered workflows, on pooled threads, for the nodes of a cluster. It
 * keeps no durable state and reconnects by itself, so the process may be killed at any time. Its
 * threads are daemon threads; a dedicated worker process calls {@link #awaitTermination}.
 */
public final class Worker implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Worker.class);

  private final CompletableFuture<@Nullable Void> attached = new CompletableFuture<>();
  private final CompletableFuture<@Nullable Void> terminated = new CompletableFuture<>();
  private final NettyEventLoop loop = new NettyEventLoop("mailrun-worker", this::onLoopFailure);
  private final Duration shutdownTimeout;
  private final WorkerCore core;

  private Worker(Builder builder, WorkerSettings settings) {
    shutdownTimeout = builder.shutdownTimeout;
    ClassLoader loader =
        ApplicationLoaders.selectLoader(
            Thread.currentThread().getContextClassLoader(),
            builder.workflows.stream().map(workflow -> workflow.handler().getClass()));
    var stepPool = new HandlerThreadPool("mailrun-step", loader);
    core =
        new WorkerCore(
            loop,
            new NettyNetwork(loop, ClientTls.createContext(builder.connection.caFile()), null),
            HandlerEnvironment.createThreaded(stepPool.createQueue())
                .withInterceptors(builder.interceptors),
            new HandlerThreadPool("mailrun-handler", loader)::createQueue,
            stepPool::createQueue,
            settings,
            builder.workflows);
    loop.execute(() -> core.start(() -> attached.complete(null)));
  }

  /** Starts to configure a worker for the cluster that {@code connection} names. */
  public static Builder builder(ConnectionOptions connection) {
    return new Builder(connection);
  }

  /** Returns true once a node has accepted this worker, or false after {@code timeout}. */
  public boolean awaitAttached(Duration timeout) throws InterruptedException {
    try {
      attached.get(TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS);
      return true;
    } catch (ExecutionException | TimeoutException e) {
      return false;
    }
  }

  /** Returns whether the worker is running and has a connection that a node has accepted. */
  public boolean isAttached() {
    return !terminated.isDone() && core.isAttached();
  }

  /**
   * Blocks until the worker has stopped.
   *
   * @throws IllegalStateException if an internal error, such as lack of memory, stopped it
   */
  public void awaitTermination() throws InterruptedException {
    try {
      terminated.get();
    } catch (ExecutionException e) {
      throw new IllegalStateException("The worker stopped after an internal error", e);
    }
  }

  /**
   * Starts no further step, and records the running ones as they end. Those that outlast the
   * shutdown timeout are interrupted, and repeated by another worker.
   */
  @Override
  public void close() {
    long timeoutNanos = TimeUnit.NANOSECONDS.convert(shutdownTimeout);
    loop.execute(() -> core.stop(timeoutNanos, () -> terminated.complete(null)));
    terminated.exceptionally(alreadyLogged -> null).join();
    loop.close();
  }

  /** Closes the connections, so that the nodes reassign the tasks instead of waiting for them. */
  private void onLoopFailure(Throwable failure) {
    terminated.completeExceptionally(failure);
    loop.close();
    LOG.error("The worker stopped after an internal error", failure);
  }

  /** The configuration of a {@link Worker}. */
  public static final class Builder {
    private final ConnectionOptions connection;
    private final List<WorkflowDefinition<?>> workflows = new ArrayList<>();
    private final List<WorkerInterceptor> interceptors = new ArrayList<>();
    private String workerId =
        "pid-%d-%08x".formatted(ProcessHandle.current().pid(), new SecureRandom().nextInt());
    private @Nullable String buildId;
    private int maxConcurrentTasks = WorkerSettings.DEFAULT_MAX_CONCURRENT_TASKS;
    private int maxCachedHandlers = WorkerSettings.DEFAULT_MAX_CACHED_HANDLERS;
    private Duration shutdownTimeout = Duration.ofSeconds(10);

    private Builder(ConnectionOptions connection) {
      this.connection = connection;
    }

    /** Adds a workflow. Each name may be registered once. */
    public Builder register(WorkflowDefinition<?> workflow) {
      if (workflows.stream().anyMatch(other -> other.name().equals(workflow.name()))) {
        throw new IllegalArgumentException(
            "workflow \"" + workflow.name() + "\" is already registered");
      }
      workflows.add(workflow);
      return this;
    }

    /** Adds each of {@code definitions}. */
    public Builder registerAll(List<? extends WorkflowDefinition<?>> definitions) {
      definitions.forEach(this::register);
      return this;
    }

    /** Adds an interceptor of all handlers and steps. The first one added is the outermost. */
    public Builder interceptor(WorkerInterceptor interceptor) {
      interceptors.add(interceptor);
      return this;
    }

    /** Names the worker in the logs of nodes. The default is the process ID and a random suffix. */
    public Builder workerId(String workerId) {
      this.workerId = Names.requireValid("workerId", workerId);
      return this;
    }

    /**
     * Identifies the deployed code; a new value retries parked runs. The default is a checksum of
     * the handlers' classes, of all classes that use a {@code WorkflowContext}, and of the classes
     * that they reach within the handlers' package tree.
     */
    public Builder buildId(String buildId) {
      this.buildId = Names.requireValid("buildId", buildId);
      return this;
    }

    /**
     * Limits how many handlers execute at once. The default is 2,048. If several workflows are
     * registered, one of them gets about three quarters at most.
     */
    public Builder maxConcurrentTasks(int maxConcurrentTasks) {
      this.maxConcurrentTasks = maxConcurrentTasks;
      return this;
    }

    /** Limits how many suspended handlers of long runs stay in memory. The default is 256. */
    public Builder maxCachedHandlers(int maxCachedHandlers) {
      this.maxCachedHandlers = maxCachedHandlers;
      return this;
    }

    /** Limits how long {@link Worker#close} waits for running steps. The default is 10 seconds. */
    public Builder shutdownTimeout(Duration shutdownTimeout) {
      this.shutdownTimeout = shutdownTimeout;
      return this;
    }

    /**
     * Starts the worker, which connects in the background. Handlers, steps and codecs run with the
     * context class loader of the calling thread, or with the loader of the handlers if that one
     * cannot load them.
     */
    public Worker start() {
      if (workflows.isEmpty()) {
        throw new IllegalStateException("register at least one workflow before start");
      }
      loadJsonCodec();
      // Parsed messages and decoded payloads take several times their size on the wire.
      long maxTaskBytes = Runtime.getRuntime().maxMemory() / 8;
      return new Worker(
          this,
          new WorkerSettings(
              connection.addresses(),
              connection.accessToken(),
              workerId,
              buildId == null ? BuildIds.compute(workflows) : buildId,
              maxConcurrentTasks,
              maxTaskBytes,
              maxCachedHandlers,
              ChangeDeclarations.declareChanges(workflows)));
    }

    /** Loads Jackson's classes before the worker grants credits, so that no task waits for that. */
    private static void loadJsonCodec() {
      var unused = Payloads.decode(Payloads.encode(new Sample("", 0)), Sample.class);
    }

    private record Sample(String text, long number) {}
  }
}
