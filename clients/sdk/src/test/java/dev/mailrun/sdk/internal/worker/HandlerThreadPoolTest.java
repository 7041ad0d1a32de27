package dev.mailrun.sdk.internal.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.StringWriter;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class HandlerThreadPoolTest {
  static Stream<Named<ThreadLocal<Integer>>> createThreadLocals() {
    return Stream.of(
        Named.of("plain", new ThreadLocal<Integer>()),
        Named.of("inheritable", new InheritableThreadLocal<Integer>()),
        Named.of(
            "remove has no effect",
            new ThreadLocal<Integer>() {
              @Override
              public void remove() {}
            }),
        Named.of(
            "remove throws",
            new ThreadLocal<Integer>() {
              @Override
              public void remove() {
                throw new UnsupportedOperationException();
              }
            }));
  }

  /** There are more jobs than the pool has platform threads, so some thread runs two, or ends. */
  @ParameterizedTest
  @MethodSource("createThreadLocals")
  void jobDoesNotSeeTheThreadLocalOfAnother(ThreadLocal<Integer> threadLocal) {
    Executor queue = new HandlerThreadPool("test-handler").createQueue();
    for (int index = 0; index < 5_000; index++) {
      CompletableFuture.runAsync(
              () -> {
                assertThat(threadLocal.get()).isNull();
                threadLocal.set(1);
              },
              queue)
          .join();
    }
  }

  /** A wait for a monitor counts as computing while its owner computes, so one core suffices. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void jobsThatComputeAfterBlockingOverloadTheirQueueButDelayNoJob() throws Exception {
    Executor queue = new HandlerThreadPool("test-handler").createQueue();
    var resumption = new Semaphore(0);
    var end = new CompletableFuture<Void>();
    var monitor = new Object();
    // The last job makes the queue examine all others, which have blocked by then.
    int jobCount = HandlerThreadPool.MAX_RESUMED_JOBS + HandlerThreadPool.MAX_COMPUTING_JOBS + 1;
    try {
      for (int index = 0; index < jobCount; index++) {
        var start = new CompletableFuture<Thread>();
        queue.execute(
            () -> {
              start.complete(Thread.currentThread());
              resumption.acquireUninterruptibly();
              synchronized (monitor) {
                while (!end.isDone()) {
                  Thread.onSpinWait();
                }
              }
            });
        Thread thread = start.get(60, TimeUnit.SECONDS);
        while (resumption.getQueueLength() <= index || ThreadStates.mayBeComputing(thread)) {
          LockSupport.parkNanos(100_000);
        }
      }
      assertThat(HandlerThreadPool.isOverloaded(queue)).isFalse();

      resumption.release(jobCount);

      for (int index = 0; index < jobCount || !HandlerThreadPool.isOverloaded(queue); index++) {
        CompletableFuture.runAsync(() -> {}, queue).get(60, TimeUnit.SECONDS);
      }
    } finally {
      resumption.release(jobCount);
      end.complete(null);
    }
    while (HandlerThreadPool.isOverloaded(queue)) {
      LockSupport.parkNanos(100_000);
    }
  }

  record Session(List<Object> resources) {}

  @Test
  void threadKeepsOnlyItsResources() {
    AutoCloseable connection = () -> {};
    var session = new Session(List.of(connection));

    assertThat(keepsValue(new ThreadLocal<>(), connection)).isTrue();
    assertThat(keepsValue(new ThreadLocal<>(), ByteBuffer.allocateDirect(1))).isTrue();
    assertThat(keepsValue(ThreadLocal.withInitial(Object::new), session)).isTrue();
    assertThat(keepsValue(new ThreadLocal<>(), session)).isFalse();
    assertThat(keepsValue(ThreadLocal.withInitial(Object::new), new Session(List.of("tenant"))))
        .isFalse();
    assertThat(keepsValue(ThreadLocal.withInitial(Object::new), new StringWriter())).isFalse();
  }

  private static boolean keepsValue(ThreadLocal<Object> threadLocal, Object value) {
    return CompletableFuture.supplyAsync(
            () -> {
              threadLocal.set(value);
              assertThat(ThreadLocalCleaner.removeValues()).isTrue();
              return value.equals(threadLocal.get());
            },
            new HandlerThreadPool("test-handler").createQueue())
        .join();
  }

  /** Fails on a JDK on which the pool would start a thread for each job. */
  @Test
  void threadWithAValueIsReusable() {
    var isReusable =
        CompletableFuture.supplyAsync(
            () -> {
              var threadLocal = new ThreadLocal<Integer>();
              threadLocal.set(1);
              return ThreadLocalCleaner.removeValues() && threadLocal.get() == null;
            },
            new HandlerThreadPool("test-handler").createQueue());

    assertThat(isReusable.join()).isTrue();
  }

  @Test
  void jobStartsWithTheContextClassLoaderOfItsPool() {
    ClassLoader expected = new ClassLoader() {};
    Executor queue = new HandlerThreadPool("test-handler", expected).createQueue();
    for (int index = 0; index < 100; index++) {
      CompletableFuture.runAsync(
              () -> {
                assertThat(Thread.currentThread().getContextClassLoader()).isSameAs(expected);
                Thread.currentThread().setContextClassLoader(null);
              },
              queue)
          .join();
    }
  }
}
