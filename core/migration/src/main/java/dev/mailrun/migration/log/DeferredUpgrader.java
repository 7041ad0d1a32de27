package dev.mailrun.migration.log;

import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.time.PartitionClock;
import dev.mailrun.migration.record.EarlierRunUpgrader;

/** Stores no conversion in a partition below version 4, where 0.3.0 must compute the same rows. */
final class DeferredUpgrader extends EarlierRunUpgrader {
  private final EarlierRules rules;

  DeferredUpgrader(EarlierRules rules) {
    super(rules.origin());
    this.rules = rules;
  }

  @Override
  public boolean upgradeRecord(RunRecord.Builder record) {
    return false;
  }

  @Override
  public void exportRecord(RunRecord.Builder record, PartitionClock clock) {
    storeOrigin(
        record,
        clock.getIndexOffsetMillis() == 0 && rules.origin().hasLettersFromBeforeVersion2(record));
    if (record.getStartedAt() <= rules.origin().version1EndTime()) {
      record.setVersion1EndTime(rules.origin().version1EndTime());
    }
  }

  @Override
  public boolean isFirstWorkerUnknown(Run run) {
    return false;
  }

  @Override
  protected boolean mayHaveVersion1Runs() {
    return rules.version() < 3 || super.mayHaveVersion1Runs();
  }

  @Override
  public boolean isReadSearchNeeded(Run run) {
    return rules.version() >= 3 && super.isReadSearchNeeded(run);
  }
}
