package dev.mailrun.spring;

import dev.mailrun.sdk.worker.Worker;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.availability.AvailabilityChangeEvent;
import org.springframework.boot.availability.LivenessState;
import org.springframework.boot.context.event.ApplicationReadyEvent;
import org.springframework.context.ApplicationContext;
import org.springframework.context.ApplicationListener;
import org.springframework.context.SmartLifecycle;

/**
 * Runs a worker while the application is ready and its context is running. A step therefore never
 * sees a bean that is not started, or a database that a runner has not migrated yet.
 */
final class WorkerLifecycle implements SmartLifecycle, ApplicationListener<ApplicationReadyEvent> {
  enum State {
    NO_WORKFLOWS,
    STOPPED,
    CONNECTING,
    ATTACHED,
    FAILED
  }

  /**
   * Stops after message listeners and the web server, whose open requests may await replies, and
   * before task executors and connection pools, which steps use.
   */
  private static final int PHASE = DEFAULT_PHASE - 4096;

  private final ApplicationContext context;
  private final @Nullable Supplier<Worker> workerFactory;
  private boolean isReady;
  private volatile boolean isRunning;
  private volatile boolean hasFailed;
  private volatile @Nullable Worker worker;

  /** {@code workerFactory} starts a worker. It is null if the application has no workflows. */
  WorkerLifecycle(ApplicationContext context, @Nullable Supplier<Worker> workerFactory) {
    this.context = context;
    this.workerFactory = workerFactory;
  }

  State getState() {
    Worker current = worker;
    if (current == null) {
      return workerFactory == null ? State.NO_WORKFLOWS : State.STOPPED;
    }
    if (hasFailed) {
      return State.FAILED;
    }
    return current.isAttached() ? State.ATTACHED : State.CONNECTING;
  }

  @Override
  public synchronized void onApplicationEvent(ApplicationReadyEvent event) {
    // A context also receives the events of its children.
    isReady |= event.getApplicationContext().equals(context);
    startWorkerIfReady();
  }

  @Override
  public synchronized void start() {
    isRunning = true;
    startWorkerIfReady();
  }

  /** Blocks for at most the worker's shutdown timeout and a few seconds. */
  @Override
  public synchronized void stop() {
    isRunning = false;
    Worker current = worker;
    worker = null;
    if (current != null) {
      current.close();
    }
  }

  @Override
  public boolean isRunning() {
    return isRunning;
  }

  @Override
  public int getPhase() {
    return PHASE;
  }

  private void startWorkerIfReady() {
    if (isReady && isRunning && worker == null && workerFactory != null) {
      Worker started = workerFactory.get();
      hasFailed = false;
      worker = started;
      // The worker has only daemon threads. This one keeps a JVM without a web server running.
      Thread.ofPlatform()
          .name("mailrun-worker-monitor")
          .daemon(false)
          .start(() -> awaitTermination(started));
    }
  }

  private void awaitTermination(Worker started) {
    try {
      started.awaitTermination();
    } catch (IllegalStateException failure) {
      hasFailed = true;
      AvailabilityChangeEvent.publish(context, failure, LivenessState.BROKEN);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
