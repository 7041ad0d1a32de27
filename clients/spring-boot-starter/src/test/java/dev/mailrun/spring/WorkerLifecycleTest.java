package dev.mailrun.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mockito.Mockito.doAnswer;
import static org.mockito.Mockito.mock;
import static org.mockito.Mockito.verify;

import dev.mailrun.sdk.worker.Worker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.availability.AvailabilityChangeEvent;
import org.springframework.boot.availability.LivenessState;
import org.springframework.boot.context.event.ApplicationReadyEvent;
import org.springframework.context.support.GenericApplicationContext;

@Timeout(120)
final class WorkerLifecycleTest {
  private final GenericApplicationContext context = new GenericApplicationContext();
  private final List<Worker> workers = new ArrayList<>();
  private final CompletableFuture<Thread> monitorThread = new CompletableFuture<>();
  private final CompletableFuture<Boolean> endsWithFailure = new CompletableFuture<>();
  private final WorkerLifecycle lifecycle = new WorkerLifecycle(context, this::createWorker);

  @BeforeEach
  void refreshContext() {
    context.registerBean(WorkerLifecycle.class, () -> lifecycle);
    context.refresh();
  }

  @AfterEach
  void closeContext() {
    endsWithFailure.complete(false);
    context.close();
  }

  @Test
  void workerStartsOnlyWhenItsOwnContextIsReady() {
    publishReadyEvent(new GenericApplicationContext());
    assertThat(workers).isEmpty();

    publishReadyEvent(context);

    assertThat(workers).hasSize(1);
  }

  @Test
  void restartedContextGetsANewWorker() {
    publishReadyEvent(context);

    context.stop();
    verify(workers.getFirst()).close();
    assertThat(lifecycle.getState()).isEqualTo(WorkerLifecycle.State.STOPPED);
    context.start();

    assertThat(workers).hasSize(2);
  }

  @Test
  void jvmStaysAliveUntilTheWorkerHasStopped() throws Exception {
    publishReadyEvent(context);

    Thread thread = monitorThread.get();
    assertThat(thread.isDaemon()).isFalse();
    endsWithFailure.complete(false);
    assertThat(thread.join(Duration.ofMinutes(1))).isTrue();
  }

  @Test
  void failedWorkerBreaksLiveness() throws Exception {
    var state = new CompletableFuture<Object>();
    context.addApplicationListener(
        event -> {
          if (event instanceof AvailabilityChangeEvent<?> change) {
            state.complete(change.getState());
          }
        });
    publishReadyEvent(context);

    endsWithFailure.complete(true);

    assertThat(state.get()).isEqualTo(LivenessState.BROKEN);
    assertThat(lifecycle.getState()).isEqualTo(WorkerLifecycle.State.FAILED);
  }

  private void publishReadyEvent(GenericApplicationContext readyContext) {
    context.publishEvent(
        new ApplicationReadyEvent(new SpringApplication(), new String[0], readyContext, null));
  }

  private Worker createWorker() {
    Worker worker = mock();
    try {
      doAnswer(
              invocation -> {
                monitorThread.complete(Thread.currentThread());
                if (endsWithFailure.get()) {
                  throw new IllegalStateException("The worker stopped after an internal error");
                }
                return null;
              })
          .when(worker)
          .awaitTermination();
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
    workers.add(worker);
    return worker;
  }
}
