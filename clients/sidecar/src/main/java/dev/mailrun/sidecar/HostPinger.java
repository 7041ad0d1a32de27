package dev.mailrun.sidecar;

import dev.mailrun.sdk.internal.foreign.ForeignHost;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Sends the worker's pings on a thread of its own, because a write to a stalled host can block. */
final class HostPinger implements ForeignHost {
  private final HostConnection connection;
  private final Semaphore unsentPings = new Semaphore(0);
  private final AtomicReference<@Nullable Runnable> onAnswer = new AtomicReference<>();

  HostPinger(HostConnection connection) {
    this.connection = connection;
  }

  @Override
  public void ping(Runnable onAnswer) {
    this.onAnswer.set(onAnswer);
    unsentPings.release();
  }

  /** Never returns normally. */
  void sendPings() throws InterruptedException {
    while (true) {
      unsentPings.acquire();
      connection.writeMessage(Message.createNode("ping"));
    }
  }

  void deliverAnswer() throws IOException {
    Runnable listener = onAnswer.getAndSet(null);
    if (listener == null) {
      throw new IOException("the host sent a pong without a ping");
    }
    listener.run();
  }
}
