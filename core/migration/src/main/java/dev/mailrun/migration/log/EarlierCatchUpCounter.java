package dev.mailrun.migration.log;

import dev.mailrun.engine.format.CatchUpState;
import dev.mailrun.engine.time.CatchUpCounter;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.MachineUptime;
import java.util.List;

/** Counts one entry of versions 1 to 3, which also know rewound time and the uptimes of workers. */
final class EarlierCatchUpCounter extends CatchUpCounter {
  /** While a lag is possible, a leader writes entries more often than this. */
  private static final long MAX_ENTRY_INTERVAL_MILLIS = 1_000;

  private final boolean isRewound;

  EarlierCatchUpCounter(CatchUpState state, boolean isRewound) {
    super(state);
    this.isRewound = isRewound;
  }

  /**
   * In rewound time, an advance that no machine has measured may be a forward correction. Before
   * version 3 nothing is measured, and a jump counts twice.
   */
  @Override
  public void recordEntry(
      CommandBatch batch, long advanceMillis, long newGapMillis, long possibleLagMillis) {
    long previousTotalMillis = totalMillis;
    long jumpMillis = advanceMillis - measureElapsedMillis(batch);
    super.recordEntry(batch, advanceMillis, newGapMillis, possibleLagMillis);
    if (isRewound && advanceMillis - batch.getElapsedMs() > MAX_ENTRY_INTERVAL_MILLIS) {
      totalMillis =
          batch.hasElapsedMs()
              ? Math.max(totalMillis, previousTotalMillis + jumpMillis)
              : totalMillis + jumpMillis;
    }
  }

  @Override
  protected long subtractStall(long advanceMillis, long measuredMillis, long widthMillis) {
    return advanceMillis;
  }

  /**
   * The least among the workers counts: one that was suspended too may have opened a wait since.
   */
  @Override
  protected long measureUptimeMillis(List<MachineUptime> previousUptimes, CommandBatch batch) {
    long workerMillis =
        previousUptimes.stream()
            .filter(previous -> previous.getWorkerInstanceId() != 0)
            .mapToLong(previous -> measureMillisSince(previous, batch))
            .min()
            .orElse(0);
    List<MachineUptime> nodeUptimes =
        previousUptimes.stream().filter(previous -> previous.getWorkerInstanceId() == 0).toList();
    return Math.max(workerMillis, super.measureUptimeMillis(nodeUptimes, batch));
  }
}
