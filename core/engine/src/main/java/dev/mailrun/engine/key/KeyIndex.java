package dev.mailrun.engine.key;

import dev.mailrun.engine.deadletter.ResendWatches;
import dev.mailrun.engine.format.KeyRecordOrBuilder;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.index.RunIndex;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.store.Table;

/** The keys by the time of their next delivery or expiry. */
public final class KeyIndex implements RunIndex.ByDueTime {
  @Override
  public Table getTable() {
    return Table.KEYS;
  }

  @Override
  public long deriveDueTime(Run key) {
    if (!key.isKey() || !key.isVisible()) {
      return Long.MAX_VALUE;
    }
    if (hasUntimedWork(key)) {
      return KeyRecords.IMMEDIATELY;
    }
    KeyRecordOrBuilder state = key.record.getKeyRecordOrBuilder();
    long questionTime =
        Math.min(
            state.hasHolder() ? state.getHolderDueAt() : Long.MAX_VALUE,
            state.hasEarlierHolder() ? state.getReferencesDueAt() : Long.MAX_VALUE);
    return Math.min(getMaintenanceTime(key), questionTime);
  }

  /** Returns whether the key has work that a hold of the cluster's timeouts does not delay. */
  public static boolean hasUntimedWork(Run key) {
    return KeyFanOut.hasQueuedDelivery(key) || getMaintenanceTime(key) == KeyRecords.IMMEDIATELY;
  }

  /** Returns the log time from which a {@link MaintainKey} without receipts has work. */
  public static long getMaintenanceTime(Run key) {
    KeyRecordOrBuilder state = key.record.getKeyRecordOrBuilder();
    long dueTime = state.getQueueDueAt() == 0 ? Long.MAX_VALUE : state.getQueueDueAt();
    if (!KeyReferences.isEmpty(key) && !state.hasEarlierHolder()) {
      dueTime = Math.min(dueTime, state.getReferencesDueAt());
    }
    if (state.getHasHolderLeft() && !KeyRecords.isHolderReceiving(key)) {
      dueTime = Math.min(dueTime, state.getHolderDueAt());
    }
    return Math.min(dueTime, getDeletionTime(key));
  }

  /** A repeated acknowledgement or re-send must not find a dead letter of a later record. */
  static long getDeletionTime(Run key) {
    RunRecord.Builder record = key.record;
    if (record.getKeyRecordOrBuilder().hasHolder()
        || key.hasKeyItems()
        || record.getDeadLetterCount() > 0
        || ResendWatches.hasWatch(key)) {
      return Long.MAX_VALUE;
    }
    return Math.max(record.getKeyRecordOrBuilder().getKeptUntil(), KeyRecords.IMMEDIATELY);
  }
}
