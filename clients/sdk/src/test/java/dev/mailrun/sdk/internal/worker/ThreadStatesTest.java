package dev.mailrun.sdk.internal.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class ThreadStatesTest {
  static Stream<Named<Consumer<Runnable>>> createCriticalSections() {
    var monitor = new Object();
    var lock = new ReentrantLock();
    return Stream.of(
        Named.of(
            "monitor",
            action -> {
              synchronized (monitor) {
                action.run();
              }
            }),
        Named.of(
            "lock",
            action -> {
              lock.lock();
              try {
                action.run();
              } finally {
                lock.unlock();
              }
            }));
  }

  @ParameterizedTest
  @MethodSource("createCriticalSections")
  void waitForALockCountsAsComputingWhileItsOwnerComputes(Consumer<Runnable> criticalSection) {
    var acquisition = new CompletableFuture<Void>();
    var computationEnd = new CompletableFuture<Void>();
    var release = new CompletableFuture<Void>();
    Runnable holdLock =
        () -> {
          acquisition.complete(null);
          while (!computationEnd.isDone()) {
            Thread.onSpinWait();
          }
          release.join();
        };
    Thread owner = Thread.ofPlatform().daemon().start(() -> criticalSection.accept(holdLock));
    acquisition.join();
    Thread waiter = Thread.ofPlatform().daemon().start(() -> criticalSection.accept(() -> {}));
    try {
      waitUntilBlocked(waiter);
      assertThat(ThreadStates.mayBeComputing(waiter)).isTrue();
      assertThat(ThreadStates.isComputing(waiter)).isTrue();

      computationEnd.complete(null);
      waitUntilBlocked(owner);
      assertThat(ThreadStates.isComputing(waiter)).isFalse();
    } finally {
      computationEnd.complete(null);
      release.complete(null);
    }
  }

  private static void waitUntilBlocked(Thread thread) {
    while (thread.getState() == Thread.State.RUNNABLE) {
      LockSupport.parkNanos(1_000_000);
    }
  }
}
