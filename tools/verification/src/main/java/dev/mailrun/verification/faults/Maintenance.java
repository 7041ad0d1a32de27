package dev.mailrun.verification.faults;

import dev.mailrun.verification.trace.BackupAttempt;
import dev.mailrun.verification.trace.Conventions;
import dev.mailrun.verification.trace.TraceRecord;
import dev.mailrun.verification.trace.TraceWriter;
import dev.mailrun.verification.workload.Launcher;
import dev.mailrun.verification.workload.ManagedProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;

/** An operator's routine beside the load and the faults: changes of settings, and backups. */
public final class Maintenance {
  public static final Duration INTERVAL = Duration.ofSeconds(20);

  private static final int FINAL_ATTEMPT_COUNT = 3;

  private final LocalCluster cluster;
  private final TraceWriter trace;
  private final Path backupFile;
  private final ManagedProcess backup;
  private final ManagedProcess verification;
  private boolean hasShortSettings;

  public Maintenance(LocalCluster cluster, Launcher launcher, Path directory, TraceWriter trace) {
    this.cluster = cluster;
    this.trace = trace;
    backupFile = directory.resolve("backup.zip").toAbsolutePath();
    String urls =
        cluster.getAccess().httpAddresses().stream()
            .map(address -> "http://" + address)
            .collect(Collectors.joining(","));
    backup =
        launcher.createProcess("backup", List.of("backup", backupFile.toString(), "--url=" + urls));
    verification =
        launcher.createProcess(
            "verify-backup", List.of("restore", backupFile.toString(), "--verify-only"));
  }

  /** Alternates the retentions and the key buffer timeout. A fault may refuse the change. */
  public void changeSettings() throws InterruptedException {
    hasShortSettings = !hasShortSettings;
    long retentionMillis = Conventions.MIN_RETENTION.toMillis() * (hasShortSettings ? 1 : 10);
    Duration bufferTimeout =
        hasShortSettings ? Conventions.MIN_KEY_BUFFER_TIMEOUT : Duration.ofDays(1);
    cluster.tryChangeSettings(
        "{\"runRetentionMs\":%d,\"historyRetentionMs\":%d,\"keyBufferTimeoutMs\":%d}"
            .formatted(retentionMillis, retentionMillis, bufferTimeout.toMillis()));
  }

  /** Takes a backup, which a fault may interrupt, and reads all of it. */
  public void takeBackup() throws IOException, InterruptedException {
    takeBackup(1, /* isRequired= */ false);
  }

  /** Does the same after the last fault. */
  public void takeFinalBackup() throws IOException, InterruptedException {
    takeBackup(FINAL_ATTEMPT_COUNT, /* isRequired= */ true);
  }

  private void takeBackup(int attemptCount, boolean isRequired)
      throws IOException, InterruptedException {
    Files.deleteIfExists(backupFile);
    boolean isTaken = false;
    for (int attempt = 0; attempt < attemptCount && !isTaken; attempt++) {
      isTaken = backup.runUntilExit() == 0;
    }
    trace.append(
        TraceRecord.newBuilder()
            .setRunId(Conventions.BACKUPS_RUN_ID)
            .setBackup(
                BackupAttempt.newBuilder()
                    .setIsRequired(isRequired)
                    .setIsTaken(isTaken)
                    .setHasFile(Files.exists(backupFile))
                    .setIsVerified(isTaken && verification.runUntilExit() == 0)));
  }
}
