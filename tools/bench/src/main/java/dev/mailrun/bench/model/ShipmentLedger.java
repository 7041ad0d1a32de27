package dev.mailrun.bench.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster has confirmed for each shipment run, in 13 bytes per run. The events of a run
 * are sent one after another, so their count identifies them. One thread writes it; another may
 * read a run after it has been handed over.
 */
public final class ShipmentLedger {
  public static final int EVENTS_PER_RUN = 3;

  /** The facts about a run, other than its event count. */
  public enum Flag {
    /** The start was acknowledged. */
    STARTED,
    /** An event has no definite answer yet. */
    IN_FLIGHT,
    /** A send was refused because the run or the event name was closed. */
    REFUSED_AS_CLOSED,
    /** The run was checked during the load. */
    CHECKED;

    @SuppressWarnings("EnumOrdinal") // The state file has a version.
    private final int mask = 4 << ordinal();
  }

  private static final int EVENT_COUNT_MASK = 3;

  private final byte[] states;
  private final int[] sendTicks;
  private final List<Storm> storms = new ArrayList<>();
  private int runCount;

  public ShipmentLedger(int capacity) {
    states = new byte[capacity];
    sendTicks = new int[Math.multiplyExact(capacity, EVENTS_PER_RUN)];
  }

  /** Restores the result of {@link #exportStates}. Its events are untimed. */
  public static ShipmentLedger importStates(byte[] states, List<Storm> storms) {
    var ledger = new ShipmentLedger(states.length);
    System.arraycopy(states, 0, ledger.states, 0, states.length);
    Arrays.fill(ledger.sendTicks, PhaseClock.UNTIMED);
    ledger.runCount = states.length;
    ledger.storms.addAll(storms);
    return ledger;
  }

  public byte[] exportStates() {
    return Arrays.copyOf(states, runCount);
  }

  public boolean isFull() {
    return runCount == states.length;
  }

  /** Returns the index of a new run. */
  public int addRun() {
    return runCount++;
  }

  public int getRunCount() {
    return runCount;
  }

  public void addStorm(Storm storm) {
    storms.add(storm);
  }

  public List<Storm> getStorms() {
    return storms;
  }

  public @Nullable Storm findStorm(int runIndex) {
    for (Storm storm : storms) {
      if (storm.contains(runIndex)) {
        return storm;
      }
    }
    return null;
  }

  public boolean hasFlag(int runIndex, Flag flag) {
    return (states[runIndex] & flag.mask) != 0;
  }

  public void setFlag(int runIndex, Flag flag, boolean value) {
    int state = states[runIndex];
    states[runIndex] = (byte) (value ? state | flag.mask : state & ~flag.mask);
  }

  public int getEventCount(int runIndex) {
    return states[runIndex] & EVENT_COUNT_MASK;
  }

  /** Records that the next event of the run, scheduled at {@code sendTick}, is stored. */
  public void addEvent(int runIndex, int sendTick) {
    sendTicks[runIndex * EVENTS_PER_RUN + getEventCount(runIndex)] = sendTick;
    states[runIndex]++;
  }

  public int getSendTick(int runIndex, int eventIndex) {
    return sendTicks[runIndex * EVENTS_PER_RUN + eventIndex];
  }
}
