package dev.mailrun.simulator.runtime;

import dev.mailrun.transport.Connection;
import dev.mailrun.transport.ConnectionHandler;
import dev.mailrun.transport.EventLoop;
import dev.mailrun.transport.bridge.NetworkGroup;
import java.io.Closeable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Further loops of a process. The seed decides how long each takes to wake up, and so how its tasks
 * interleave with its sockets' events and with the other loops.
 */
public final class SimulatedIoLoops implements NetworkGroup {
  private static final Latency WAKE_UP_LATENCY = Latency.ofMicros(2, 300);

  private final SimulatedProcess process;
  private final List<Loop> loops;

  public SimulatedIoLoops(SimulatedProcess process, int loopCount) {
    this.process = process;
    loops = Stream.generate(Loop::new).limit(loopCount).toList();
  }

  @Override
  public List<? extends EventLoop> getLoops() {
    return loops;
  }

  @Override
  public Connection connect(int loopIndex, String address, ConnectionHandler handler) {
    return process.connect(address, handler);
  }

  @Override
  public Closeable listen(String address, IntFunction<ConnectionHandler> handlerFactory) {
    return process.listen(
        address, () -> handlerFactory.apply(process.machine.random.nextInt(loops.size())));
  }

  private final class Loop implements EventLoop {
    private final Executor thread = process.createThread(() -> WAKE_UP_LATENCY);
    private List<Runnable> tasks = new ArrayList<>();

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
      if (tasks.size() == 1) {
        thread.execute(this::runTasks);
      }
    }

    private void runTasks() {
      List<Runnable> dueTasks = tasks;
      tasks = new ArrayList<>();
      dueTasks.forEach(process::runNow);
    }

    @Override
    public long getNanoTime() {
      return process.getNanoTime();
    }

    @Override
    public ScheduledTask schedule(long delayNanos, Runnable task) {
      return process.schedule(delayNanos, task);
    }
  }
}
