package dev.mailrun.sdk;

import dev.mailrun.protocol.ChangeType;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.feed.FeedCursor;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;

/** Selects changes for {@link MailrunClient#readChanges}. It is immutable. */
public final class ChangeOptions {
  /** Every type of change in the whole cluster, without a wait. */
  public static final ChangeOptions ALL = new ChangeOptions(SlotRange.ALL, List.of(), 0);

  final SlotRange shard;
  final List<ChangeType> types;
  final int waitMillis;

  private ChangeOptions(SlotRange shard, List<ChangeType> types, int waitMillis) {
    this.shard = shard;
    this.types = types;
    this.waitMillis = waitMillis;
  }

  public ChangeOptions withTypes(RunChange.Type first, RunChange.Type... others) {
    List<ChangeType> selected =
        EnumSet.of(first, others).stream()
            .map(type -> ChangeType.valueOf(RunChange.TYPE_PREFIX + type.name()))
            .toList();
    return new ChangeOptions(shard, selected, waitMillis);
  }

  /**
   * Selects one of {@code count} disjoint sets of run IDs, each with its own cursor. {@code index}
   * counts from 0.
   */
  public ChangeOptions withShard(int index, int count) {
    return new ChangeOptions(FeedCursor.computeShard(index, count), types, waitMillis);
  }

  /** Waits up to {@code timeout}, at most 5 minutes, for a first change. The test kit does not. */
  public ChangeOptions withWait(Duration timeout) {
    return new ChangeOptions(shard, types, RunReader.toWaitMillis(timeout));
  }
}
