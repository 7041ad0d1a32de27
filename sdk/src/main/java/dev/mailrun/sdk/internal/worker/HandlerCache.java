package dev.mailrun.sdk.internal.worker;

import dev.mailrun.sdk.internal.replay.HandlerExecution;
import dev.mailrun.sdk.internal.replay.RunIdentity;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The blocked handlers of suspended runs with long histories, evicted oldest first. A cached
 * handler has seen only committed entries, so it stays valid if another worker extends the history.
 */
final class HandlerCache {
  /** A handler that waits for the entry at {@code position}. */
  record BlockedHandler(HandlerExecution execution, int position) {}

  private final int capacity;
  private final SequencedMap<RunIdentity, BlockedHandler> handlers = new LinkedHashMap<>();

  HandlerCache(int capacity) {
    this.capacity = capacity;
  }

  boolean isEnabled() {
    return capacity > 0;
  }

  boolean isEmpty() {
    return handlers.isEmpty();
  }

  void put(RunIdentity run, BlockedHandler handler) {
    BlockedHandler replaced = handlers.put(run, handler);
    if (replaced != null) {
      replaced.execution().abandon();
    }
    if (handlers.size() > capacity) {
      handlers.pollFirstEntry().getValue().execution().abandon();
    }
  }

  @Nullable BlockedHandler remove(RunIdentity run) {
    return handlers.remove(run);
  }

  void clear() {
    handlers.values().forEach(handler -> handler.execution().abandon());
    handlers.clear();
  }
}
