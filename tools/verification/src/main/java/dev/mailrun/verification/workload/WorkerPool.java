package dev.mailrun.verification.workload;

import dev.mailrun.verification.trace.Conventions;
import dev.mailrun.verification.trace.TraceRecord;
import dev.mailrun.verification.trace.TraceWriter;
import dev.mailrun.verification.trace.TrueTime;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The recording workers, each a process of {@code mailrun verify worker} on this machine. It
 * records each kill and pause in the trace. One thread may deploy while another injects those
 * faults.
 */
public final class WorkerPool implements AutoCloseable {
  private static final Duration CANARY_DURATION = Duration.ofSeconds(5);

  /** How long a new worker gets to attach before its predecessor is stopped. */
  private static final Duration START_DURATION = Duration.ofSeconds(2);

  private final Launcher launcher;
  private final List<String> arguments;
  private final TraceWriter trace;
  private final List<ManagedProcess> workers = new ArrayList<>();
  private int release;
  private boolean deploying;

  /** Starts {@code workerCount} workers. */
  public WorkerPool(Launcher launcher, ClusterAccess access, Path traceDirectory, int workerCount)
      throws IOException {
    this.launcher = launcher;
    trace = new TraceWriter(traceDirectory, "supervisor");
    arguments =
        new ArrayList<>(List.of("-J-Xmx1g", "verify", "worker", "--trace-dir=" + traceDirectory));
    arguments.addAll(access.toArguments());
    for (int index = 0; index < workerCount; index++) {
      workers.add(startWorker(index));
    }
  }

  public synchronized int getWorkerCount() {
    return workers.size();
  }

  /** Kills {@code count} random workers together, and starts them again after {@code downTime}. */
  public synchronized void killWorkers(int count, Duration downTime, RandomGenerator random)
      throws IOException, InterruptedException {
    List<ManagedProcess> killed = pickWorkers(count, random);
    recordFault(killed, () -> killed.parallelStream().forEach(ManagedProcess::kill));
    Thread.sleep(downTime);
    for (ManagedProcess worker : killed) {
      worker.restart();
    }
  }

  /** Freezes a random worker for {@code duration}. */
  public synchronized void pauseWorker(Duration duration, RandomGenerator random)
      throws IOException, InterruptedException {
    List<ManagedProcess> paused = pickWorkers(1, random);
    recordFault(paused, () -> ManagedProcess.pauseAll(paused, duration));
  }

  /** Gracefully replaces the workers with a release that has one more guarded change. */
  public void deployNextRelease() throws IOException, InterruptedException {
    synchronized (this) {
      release++;
      deploying = true;
    }
    for (int index = 0; index < getWorkerCount(); index++) {
      ManagedProcess predecessor = replaceWorker(index);
      Thread.sleep(index == 0 ? CANARY_DURATION : START_DURATION);
      predecessor.stop();
    }
    synchronized (this) {
      deploying = false;
    }
  }

  @Override
  public synchronized void close() {
    workers.forEach(ManagedProcess::kill);
  }

  private synchronized ManagedProcess replaceWorker(int index) throws IOException {
    return workers.set(index, startWorker(index));
  }

  private ManagedProcess startWorker(int index) throws IOException {
    var allArguments = new ArrayList<>(arguments);
    allArguments.add("--release=" + release);
    ManagedProcess worker = launcher.createProcess("worker" + (index + 1), allArguments);
    worker.restart();
    return worker;
  }

  /** Omits the canary of a deploy, because its runs may park while its release has no worker. */
  private List<ManagedProcess> pickWorkers(int count, RandomGenerator random) {
    var candidates = new ArrayList<>(workers.subList(deploying ? 1 : 0, workers.size()));
    Collections.shuffle(candidates, random);
    return candidates.stream().limit(count).toList();
  }

  private void recordFault(List<ManagedProcess> affected, Task fault)
      throws IOException, InterruptedException {
    List<Long> pids = affected.stream().map(ManagedProcess::getPid).toList();
    long startMicros = TrueTime.getMicros();
    fault.run();
    for (long pid : pids) {
      trace.append(
          TraceRecord.newBuilder()
              .setRunId(Conventions.WORKER_FAULTS_RUN_ID)
              .setInvokedMicros(startMicros)
              .setFaultyWorkerPid(pid));
    }
  }
}
