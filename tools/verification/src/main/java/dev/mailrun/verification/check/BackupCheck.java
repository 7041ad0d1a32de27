package dev.mailrun.verification.check;

import dev.mailrun.verification.promise.Promise;
import dev.mailrun.verification.trace.BackupAttempt;
import dev.mailrun.verification.trace.TraceRecord;

/** Checks the backups of the fault runner. The logs of their commands have the causes. */
final class BackupCheck extends RunCheck {
  BackupCheck(RunTrace run, Findings findings) {
    super(run, findings);
  }

  @Override
  void checkRun() {
    for (TraceRecord record : run.getRecords(TraceRecord.KindCase.BACKUP)) {
      BackupAttempt backup = record.getBackup();
      if (backup.getIsTaken()) {
        expect(Promise.BACKUPS, backup.getIsVerified(), "a backup fails --verify-only", record);
      } else {
        expect(Promise.BACKUPS, !backup.getIsRequired(), "no backup follows the faults", record);
        expect(Promise.BACKUPS, !backup.getHasFile(), "a failed backup has left a file", record);
      }
    }
  }
}
