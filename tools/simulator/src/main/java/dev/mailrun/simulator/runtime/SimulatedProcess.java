package dev.mailrun.simulator.runtime;

import dev.mailrun.transport.Connection;
import dev.mailrun.transport.ConnectionHandler;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.Job;
import dev.mailrun.transport.Network;
import java.io.Closeable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One life of a process: its event loop, its sockets and its blocking threads. A paused process
 * queues its tasks, and a dead one drops them.
 */
public final class SimulatedProcess implements EventLoop, Network {
  /** Makes a busy loop advance time. */
  private static final long TASK_LATENCY_NANOS = 2_000;

  final Machine machine;
  final Set<SimulatedConnection> connections = new LinkedHashSet<>();

  private final Scheduler scheduler;
  private final Consumer<Throwable> onFailure;
  private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
  private long connectCount;
  private boolean alive = true;
  private boolean paused;
  private boolean hasJobThreads;
  private boolean runningJobs;
  private boolean monotonicClockStopped;
  private long pauseStartNanos;
  private long taskDurationNanos;
  private long busyUntilNanos = -1;

  SimulatedProcess(Machine machine, Consumer<Throwable> onFailure) {
    this.machine = machine;
    this.scheduler = machine.network.scheduler;
    this.onFailure = onFailure;
  }

  public boolean isAlive() {
    return alive;
  }

  public boolean isPaused() {
    return paused;
  }

  public SplittableRandom createRandom() {
    return machine.random.split();
  }

  /** Ends the process. The kernel closes its connections. */
  public void kill() {
    alive = false;
    deferredTasks.clear();
    List.copyOf(connections).forEach(SimulatedConnection::close);
  }

  /** Ends the process without a packet to any peer. */
  public void losePower() {
    machine.powered = false;
    List.copyOf(connections).forEach(SimulatedConnection::discard);
    kill();
  }

  /** Freezes the process. A suspended virtual machine also stops its monotonic clock. */
  public void pause(boolean stopMonotonicClock) {
    if (!paused) {
      paused = true;
      monotonicClockStopped = stopMonotonicClock;
      pauseStartNanos = scheduler.getNowNanos();
    }
  }

  public void resume() {
    if (paused && monotonicClockStopped && alive) {
      machine.getClock().skipSuspension(scheduler.getNowNanos() - pauseStartNanos);
    }
    paused = false;
    while (!paused && !deferredTasks.isEmpty()) {
      runUnlessPaused(deferredTasks.remove());
    }
  }

  /** Resets the connections; the frames in flight are lost. */
  public void resetConnections() {
    List.copyOf(connections).forEach(SimulatedConnection::reset);
  }

  /** Returns a thread that runs tasks in order. Each takes effect when its latency has passed. */
  public Executor createThread(Supplier<Latency> latency) {
    return new BlockingThread(latency);
  }

  /** Makes each task occupy the process's only core for {@code nanos}, while later ones wait. */
  public void setTaskDurationNanos(long nanos) {
    taskDurationNanos = nanos;
  }

  void runNow(Runnable task) {
    long nowNanos = scheduler.getNowNanos();
    if (taskDurationNanos == 0 && busyUntilNanos < nowNanos) {
      runUnlessPaused(task);
    } else {
      busyUntilNanos = Math.max(busyUntilNanos, nowNanos) + taskDurationNanos;
      scheduler.scheduleAt(busyUntilNanos, () -> runUnlessPaused(task));
    }
  }

  private void runUnlessPaused(Runnable task) {
    if (!alive) {
      return;
    }
    if (paused) {
      deferredTasks.add(task);
      return;
    }
    if (scheduler.isTracing()) {
      // The log of the production code then shows the simulated time and the machine.
      Thread.currentThread().setName(Scheduler.formatTime(scheduler.getNowNanos()) + " " + machine);
    }
    try {
      task.run();
    } catch (RuntimeException failure) {
      onFailure.accept(failure);
    }
  }

  @Override
  public void execute(Runnable task) {
    requireLoopThread();
    scheduler.scheduleAt(scheduler.getNowNanos() + TASK_LATENCY_NANOS, () -> runNow(task));
  }

  @Override
  public long getNanoTime() {
    requireLoopThread();
    return machine.getClock().getMonotonicNanos();
  }

  @Override
  public ScheduledTask schedule(long delayNanos, Runnable task) {
    requireLoopThread();
    // A year is beyond every simulation, and keeps the sums from overflowing.
    Timer timer = new Timer(getNanoTime() + Math.clamp(delayNanos, 0, 1L << 55), task);
    timer.arm();
    return timer;
  }

  /** Makes {@link #tryRunJobs} succeed in most calls, as on a machine with several cores. */
  public void addJobThreads() {
    hasJobThreads = true;
  }

  @Override
  public boolean needsJobThreads() {
    return hasJobThreads;
  }

  /** Runs the jobs in an order that the seed decides. */
  @Override
  public boolean tryRunJobs(List<Job> jobs) {
    if (!hasJobThreads || machine.random.nextInt(4) == 0) {
      return false;
    }
    List<Job> shuffled = new ArrayList<>(jobs);
    Collections.shuffle(shuffled, machine.random);
    runningJobs = true;
    try {
      shuffled.forEach(job -> job.work().run());
    } finally {
      runningJobs = false;
    }
    return true;
  }

  private void requireLoopThread() {
    if (runningJobs) {
      throw new IllegalStateException("A job uses the loop of " + machine);
    }
  }

  public long getConnectCount() {
    return connectCount;
  }

  @Override
  public Connection connect(String address, ConnectionHandler handler) {
    connectCount++;
    return SimulatedConnection.connect(this, machine.resolveAddress(address), handler);
  }

  @Override
  public Closeable listen(String address, Supplier<ConnectionHandler> handlerFactory) {
    return machine.network.listen(
        machine.getLocalAddress(address), new SimulatedNetwork.Listener(this, handlerFactory));
  }

  private final class Timer implements ScheduledTask {
    private final long dueNanos;
    private final Runnable task;
    private boolean cancelled;

    Timer(long dueNanos, Runnable task) {
      this.dueNanos = dueNanos;
      this.task = task;
    }

    void arm() {
      long delayNanos = machine.getClock().toTrueNanos(dueNanos - getNanoTime());
      scheduler.scheduleAt(
          scheduler.getNowNanos() + delayNanos + TASK_LATENCY_NANOS, () -> runNow(this::fire));
    }

    private void fire() {
      if (cancelled) {
        return;
      }
      if (getNanoTime() < dueNanos) {
        arm();
      } else {
        task.run();
      }
    }

    @Override
    public void cancel() {
      cancelled = true;
    }
  }

  private final class BlockingThread implements Executor {
    private final Supplier<Latency> latency;
    private final Queue<Runnable> tasks = new ArrayDeque<>();

    BlockingThread(Supplier<Latency> latency) {
      this.latency = latency;
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
      if (tasks.size() == 1) {
        startTask();
      }
    }

    private void startTask() {
      long endNanos = scheduler.getNowNanos() + latency.get().drawNanos(machine.random);
      scheduler.scheduleAt(endNanos, () -> runNow(this::finishTask));
    }

    private void finishTask() {
      tasks.element().run();
      tasks.remove();
      if (!tasks.isEmpty()) {
        startTask();
      }
    }
  }
}
