package dev.mailrun.sidecar;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.mailrun.protocol.Limits;
import dev.mailrun.sdk.interceptor.HandlerInfo;
import dev.mailrun.sdk.interceptor.HandlerScope;
import dev.mailrun.sdk.interceptor.WorkerInterceptor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Detects a host that has ended or is stopped, by the kernel's state of its process. A heartbeat
 * would also fail while a step holds an interpreter's lock, and the end of the pipe does not come
 * while a forked child has it open. See journal/python-sidecar.md.
 */
final class HostWatchdog implements WorkerInterceptor {
  private static final long POLL_INTERVAL_MILLIS = 100;

  /** With the time that nodes wait for a reconnection, this is about a Java worker's timeout. */
  private static final long MAX_STOPPED_MILLIS = Limits.WORKER_TIMEOUT_MILLIS * 3L / 4;

  private final ProcessHandle host;
  private final Path statFile;

  /** Is incomplete while the host is stopped. */
  private volatile CompletableFuture<Boolean> continuation =
      CompletableFuture.completedFuture(true);

  /** Throws {@link IllegalArgumentException} unless {@code pid} is an ancestor of this process. */
  HostWatchdog(long pid) {
    host =
        Stream.iterate(
                ProcessHandle.current(), Objects::nonNull, child -> child.parent().orElse(null))
            .skip(1)
            .filter(ancestor -> ancestor.pid() == pid)
            .findFirst()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "pid " + pid + " is not an ancestor of the sidecar in its PID namespace"));
    statFile = Path.of("/proc", Long.toString(pid), "stat");
    if (!Files.isReadable(statFile)) {
      throw new IllegalStateException("a sidecar needs Linux, and cannot read " + statFile);
    }
  }

  /** Blocks while the host can execute, and then throws. */
  void watchHost() throws IOException, InterruptedException {
    // Polls are counted, because a clock would include a pause of both processes.
    long stoppedMillis = 0;
    while (stoppedMillis < MAX_STOPPED_MILLIS) {
      Thread.sleep(POLL_INTERVAL_MILLIS);
      char state = host.isAlive() ? readState() : 'Z';
      if (state == 'Z') {
        throw new IOException("its host, process " + host.pid() + ", has ended");
      }
      stoppedMillis = state == 'T' || state == 't' ? stoppedMillis + POLL_INTERVAL_MILLIS : 0;
      if (stoppedMillis == 0) {
        continuation.complete(true);
      } else if (continuation.isDone()) {
        continuation = new CompletableFuture<>();
      }
    }
    throw new IOException("its host, process " + host.pid() + ", is stopped");
  }

  /** Holds back each commit while the host is stopped, such as that of a step's timeout. */
  @Override
  public HandlerScope enterHandler(HandlerInfo handler) {
    return _ -> continuation.join();
  }

  /** The state follows the command's name, which is in parentheses and may have any bytes. */
  private char readState() throws IOException {
    String stat = Files.readString(statFile, ISO_8859_1);
    return stat.charAt(stat.lastIndexOf(')') + 2);
  }
}
