package dev.mailrun.sdk.internal.replay;

import dev.mailrun.sdk.interceptor.WorkerInterceptor;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * The threads, clocks and randomness that handlers use.
 *
 * @param executor runs handlers, and the attempts of steps that are parallel or have a timeout
 * @param canBlock whether {@code executor} gives each task a thread. If not, a handler unwinds at
 *     every commit, parallel steps run in order, and step timeouts have no effect
 * @param awaitCompletion blocks a handler until the future is done
 * @param interceptors the outermost first
 */
public record HandlerEnvironment(
    Executor executor,
    boolean canBlock,
    LongSupplier nanoClock,
    LongSupplier wallClockMillis,
    RandomGenerator random,
    Consumer<CompletableFuture<?>> awaitCompletion,
    List<WorkerInterceptor> interceptors) {
  /** Creates an environment without interceptors. */
  public HandlerEnvironment(
      Executor executor,
      boolean canBlock,
      LongSupplier nanoClock,
      LongSupplier wallClockMillis,
      RandomGenerator random,
      Consumer<CompletableFuture<?>> awaitCompletion) {
    this(executor, canBlock, nanoClock, wallClockMillis, random, awaitCompletion, List.of());
  }

  /** Creates an environment whose handlers wait for the worker by parking their threads. */
  public HandlerEnvironment(
      Executor executor,
      boolean canBlock,
      LongSupplier nanoClock,
      LongSupplier wallClockMillis,
      RandomGenerator random) {
    this(executor, canBlock, nanoClock, wallClockMillis, random, CompletableFuture::join);
  }

  /** Returns a copy with another {@code executor}. */
  public HandlerEnvironment withExecutor(Executor executor) {
    return new HandlerEnvironment(
        executor, canBlock, nanoClock, wallClockMillis, random, awaitCompletion, interceptors);
  }

  /** Returns a copy with other {@code interceptors}. */
  public HandlerEnvironment withInterceptors(List<WorkerInterceptor> interceptors) {
    return new HandlerEnvironment(
        executor,
        canBlock,
        nanoClock,
        wallClockMillis,
        random,
        awaitCompletion,
        List.copyOf(interceptors));
  }

  /** Creates the production environment, in which {@code executor} runs jobs concurrently. */
  public static HandlerEnvironment createThreaded(Executor executor) {
    return new HandlerEnvironment(
        executor, true, System::nanoTime, System::currentTimeMillis, new SecureRandom());
  }

  /** Creates a deterministic environment that runs everything on the calling thread. */
  public static HandlerEnvironment createInline(
      LongSupplier wallClockMillis, RandomGenerator random) {
    return new HandlerEnvironment(Runnable::run, false, () -> 0, wallClockMillis, random);
  }
}
