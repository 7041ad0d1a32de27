package dev.mailrun.bench.model;

import java.util.Arrays;
import java.util.BitSet;

/** The scans that the cluster has confirmed for one tracking run, indexed by sequence. */
public final class TrackingLedger {
  /**
   * What the result of the run must report.
   *
   * @param checksum the sum of the checksums of the payloads
   * @param unresolvedCount the number of scans without a definite answer
   */
  public record Totals(String runId, int scanCount, long checksum, int unresolvedCount) {}

  private final String runId;
  private final boolean hot;
  private final BitSet sequences = new BitSet();
  private int[] checksums = new int[0];
  private int[] sendTicks = new int[0];
  private int issuedCount;
  private int refusedCount;
  private int scanCount;
  private long checksumSum;

  /** The sends of a {@code hot} run are measured apart from all other sends. */
  public TrackingLedger(String runId, boolean hot) {
    this.runId = runId;
    this.hot = hot;
  }

  public String getRunId() {
    return runId;
  }

  public boolean isHot() {
    return hot;
  }

  /** Returns the index of a new scan. */
  public int issueScan() {
    return issuedCount++;
  }

  public void recordRefusal() {
    refusedCount++;
  }

  /** Records a stored scan. Returns false if its sequence is impossible or belongs to another. */
  public boolean addScan(long sequence, long checksum, int sendTick) {
    if (sequence < 1 || sequence > issuedCount || sequences.get((int) sequence)) {
      return false;
    }
    int index = (int) sequence;
    if (index >= checksums.length) {
      checksums = Arrays.copyOf(checksums, 2 * index);
      sendTicks = Arrays.copyOf(sendTicks, 2 * index);
    }
    sequences.set(index);
    checksums[index] = (int) checksum;
    sendTicks[index] = sendTick;
    scanCount++;
    checksumSum += checksum;
    return true;
  }

  public boolean hasScan(long sequence) {
    return sequence >= 1 && sequence <= issuedCount && sequences.get((int) sequence);
  }

  public long getChecksum(int sequence) {
    return Integer.toUnsignedLong(checksums[sequence]);
  }

  public int getSendTick(int sequence) {
    return sendTicks[sequence];
  }

  public Totals getTotals() {
    return new Totals(runId, scanCount, checksumSum, issuedCount - scanCount - refusedCount);
  }
}
