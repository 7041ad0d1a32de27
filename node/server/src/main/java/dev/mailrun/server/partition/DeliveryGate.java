package dev.mailrun.server.partition;

import java.util.ArrayList;
import java.util.List;

/** Admits the commands that outboxes deliver to this node, except while a backup blocks them. */
public final class DeliveryGate {
  private final List<Runnable> drainCallbacks = new ArrayList<>();
  private int blockCount;
  private int inFlightCount;

  /** Returns true if the caller may proceed, and must later call {@link #releaseDelivery}. */
  public boolean admitDelivery() {
    if (!isBlocked()) {
      inFlightCount++;
    }
    return !isBlocked();
  }

  public void releaseDelivery() {
    if (--inFlightCount == 0 && !drainCallbacks.isEmpty()) {
      List<Runnable> callbacks = List.copyOf(drainCallbacks);
      drainCallbacks.clear();
      callbacks.forEach(Runnable::run);
    }
  }

  /**
   * Returns whether a lookup of a receiver must be refused. It could name a run that started after
   * the snapshot of its partition, in a sender whose snapshot is still to be taken. So must a send
   * to a key whose holder has refused it, because the holder's snapshot may still hold the key.
   */
  public boolean isBlocked() {
    return blockCount > 0;
  }

  /** A continuous backup and one to a file may overlap, so each has a block of its own. */
  void addBlock() {
    blockCount++;
  }

  void removeBlock() {
    blockCount--;
  }

  /** Runs {@code callback} once every admitted delivery has been answered. */
  void afterDrain(Runnable callback) {
    if (inFlightCount == 0) {
      callback.run();
    } else {
      drainCallbacks.add(callback);
    }
  }
}
