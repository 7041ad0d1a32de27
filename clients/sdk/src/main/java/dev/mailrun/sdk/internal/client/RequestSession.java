package dev.mailrun.sdk.internal.client;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Executes the requests of a client, in a cluster or in the test kit. It is thread-safe. */
public interface RequestSession {
  /** Calls {@code callback} once, on any thread. */
  void submit(Command command, long timeoutNanos, Consumer<CommandResult> callback);

  /** Calls {@code callback} once, through {@code executor}, for a caller that does not wait. */
  default void submit(
      Command command, long timeoutNanos, Executor executor, Consumer<CommandResult> callback) {
    submit(command, timeoutNanos, result -> executor.execute(() -> callback.accept(result)));
  }

  /** Calls {@code callback} once, on any thread. */
  void query(Query query, long timeoutNanos, Consumer<QueryResult> callback);

  /** Starts a request with a callback, and returns the value that the callback receives. */
  <T> T await(Consumer<Consumer<T>> request) throws InterruptedException;

  /** Returns whether time passes only when the caller advances it, so that no wait can end. */
  default boolean hasManualClock() {
    return false;
  }

  void close();
}
