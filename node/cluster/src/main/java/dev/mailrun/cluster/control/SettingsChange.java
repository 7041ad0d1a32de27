package dev.mailrun.cluster.control;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.cluster.AdminErrors;
import dev.mailrun.cluster.ClusterAdmin;
import dev.mailrun.cluster.map.SettingsEdits;
import dev.mailrun.cluster.wire.AdminError;
import dev.mailrun.cluster.wire.AdminRequest;
import dev.mailrun.cluster.wire.AdminResponse;
import dev.mailrun.cluster.wire.ClusterStatus;
import dev.mailrun.cluster.wire.StatusRequest;
import dev.mailrun.protocol.ClusterSettings;
import dev.mailrun.protocol.Limits;
import dev.mailrun.transport.EventLoop;
import java.util.function.Consumer;

/**
 * Executes one change of the cluster settings: it reads the current revision, has the controller
 * commit the next one, and answers once the leader of every partition reports it as applied.
 */
final class SettingsChange {
  /** Long enough for an election and the report of the new leader. */
  private static final long APPLY_TIMEOUT_NANOS = SECONDS.toNanos(15);

  /** Each task of a restored run has the chosen versions. */
  private static final int MAX_SETTINGS_BYTES = 32 << 10;

  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
  private static final AdminRequest STATUS =
      AdminRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance()).build();

  private final EventLoop loop;
  private final ClusterAdmin controller;
  private final Consumer<AdminResponse> onResponse;
  private final long startNanos;

  SettingsChange(EventLoop loop, ClusterAdmin controller, Consumer<AdminResponse> onResponse) {
    this.loop = loop;
    this.controller = controller;
    this.onResponse = onResponse;
    this.startNanos = loop.getNanoTime();
  }

  void start(ClusterSettings changes) {
    long retentionMillis = changes.getRunRetentionMs();
    if (retentionMillis != 0 && retentionMillis < Limits.MIN_RUN_RETENTION_MILLIS) {
      reportError(
          AdminError.Code.INVALID_ARGUMENT,
          "The run retention of %d ms is below the minimum of %d ms"
              .formatted(retentionMillis, Limits.MIN_RUN_RETENTION_MILLIS));
      return;
    }
    controller.execute(STATUS, response -> commitChanges(changes, response.getStatus()));
  }

  private void commitChanges(ClusterSettings changes, ClusterStatus status) {
    if (!status.getControllerAvailable()) {
      reportError(AdminError.Code.UNAVAILABLE, "No controller answered");
      return;
    }
    if (!SettingsEdits.isInitialized(status.getSettings())) {
      awaitInitialSettings(changes);
      return;
    }
    ClusterSettings merged = status.getSettings().toBuilder().mergeFrom(changes).build();
    if (changes.getHistoryRetentionMs() > merged.getRunRetentionMs()) {
      reportError(
          AdminError.Code.INVALID_ARGUMENT,
          "The history retention of %d ms exceeds the run retention of %d ms; raise both"
              .formatted(changes.getHistoryRetentionMs(), merged.getRunRetentionMs()));
      return;
    }
    if (changes.getTimeEpoch() != 0
        && changes.getTimeEpoch() <= status.getSettings().getTimeEpoch()) {
      reportError(AdminError.Code.UNAVAILABLE, "Another command has just corrected time");
      return;
    }
    if (!changes.getRandomSecret().isEmpty() && status.getSettings().getRandomSecret().isEmpty()) {
      reportError(
          AdminError.Code.UNAVAILABLE,
          "randomSecret needs state machine version 5; upgrade every node first");
      return;
    }
    if (changes.getChosenVersionsCount() > 0 && !merged.getRestored()) {
      reportError(
          AdminError.Code.FAILED_PRECONDITION,
          "A version can be chosen only between a restore and 'mailrun versions end'");
      return;
    }
    if (merged.getSerializedSize() > MAX_SETTINGS_BYTES) {
      reportError(
          AdminError.Code.INVALID_ARGUMENT,
          "The settings with their chosen versions would exceed " + MAX_SETTINGS_BYTES + " bytes");
      return;
    }
    long baseRevision = status.getSettings().getRevision();
    AdminRequest.Builder request = AdminRequest.newBuilder();
    request.getChangeSettingsBuilder().setChanges(changes.toBuilder().setRevision(baseRevision));
    controller.execute(request.build(), response -> awaitRevision(baseRevision + 1, response));
  }

  /** A new or upgraded cluster has no settings until its nodes have reported theirs. */
  private void awaitInitialSettings(ClusterSettings changes) {
    if (loop.getNanoTime() - startNanos > APPLY_TIMEOUT_NANOS) {
      reportError(AdminError.Code.UNAVAILABLE, "Not every node has reported its settings");
    } else {
      loop.schedule(POLL_INTERVAL_NANOS, () -> start(changes));
    }
  }

  private void awaitRevision(long revision, AdminResponse response) {
    long pendingCount =
        response.getStatus().getPartitionsList().stream()
            .filter(partition -> partition.getSettingsRevision() < revision)
            .count();
    if (response.hasError() || pendingCount == 0) {
      onResponse.accept(response);
    } else if (loop.getNanoTime() - startNanos > APPLY_TIMEOUT_NANOS) {
      reportError(
          AdminError.Code.UNAVAILABLE,
          "The change is stored, but %d partitions have not confirmed it".formatted(pendingCount));
    } else {
      loop.schedule(
          POLL_INTERVAL_NANOS,
          () -> controller.execute(STATUS, next -> awaitRevision(revision, next)));
    }
  }

  private void reportError(AdminError.Code code, String message) {
    onResponse.accept(AdminErrors.createError(code, message));
  }
}
