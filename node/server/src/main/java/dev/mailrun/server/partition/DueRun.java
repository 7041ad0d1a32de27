package dev.mailrun.server.partition;

/**
 * An entry of a due index in a leader's memory.
 *
 * @param group the entries of different groups do not wait for each other
 * @param dueTime the time under which the index has the entry
 * @param readyTime when the entry is to be served; later than {@code dueTime} for a retry
 */
public record DueRun(String runId, int slot, int group, long dueTime, long readyTime)
    implements Comparable<DueRun> {
  public DueRun withReadyTime(long time) {
    return new DueRun(runId, slot, group, dueTime, time);
  }

  /** Runs that are ready together are in the order of their keys, which makes reads cheaper. */
  @Override
  public int compareTo(DueRun other) {
    if (readyTime != other.readyTime) {
      return Long.compare(readyTime, other.readyTime);
    }
    int comparison = slot != other.slot ? slot - other.slot : runId.compareTo(other.runId);
    return comparison != 0 ? comparison : Long.compare(dueTime, other.dueTime);
  }
}
