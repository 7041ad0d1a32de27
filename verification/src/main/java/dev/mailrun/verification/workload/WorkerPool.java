package dev.mailrun.verification.workload;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** The recording workers, each a process of {@code mailrun verify worker} on this machine. */
public final class WorkerPool implements AutoCloseable {
  private final List<ManagedProcess> workers = new ArrayList<>();

  /** Starts {@code workerCount} workers. */
  public WorkerPool(Launcher launcher, ClusterAccess access, Path traceDirectory, int workerCount)
      throws IOException {
    var arguments =
        new ArrayList<>(List.of("-J-Xmx1g", "verify", "worker", "--trace-dir=" + traceDirectory));
    arguments.addAll(access.toArguments());
    for (int number = 1; number <= workerCount; number++) {
      ManagedProcess worker = launcher.createProcess("worker" + number, arguments);
      workers.add(worker);
      worker.restart();
    }
  }

  public List<ManagedProcess> getWorkers() {
    return List.copyOf(workers);
  }

  public ManagedProcess pickWorker(RandomGenerator random) {
    return workers.get(random.nextInt(workers.size()));
  }

  @Override
  public void close() {
    workers.forEach(ManagedProcess::kill);
  }
}
