package dev.mailrun.cluster.member;

import dev.mailrun.cluster.MemberEnvironment;
import dev.mailrun.protocol.DiskState;
import dev.mailrun.replication.ReplicaManager;
import dev.mailrun.storage.directory.ConfirmationRequest;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Warns while replicas wait because of their disk, and takes the operator's confirmation. */
public final class DiskMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(DiskMonitor.class);
  private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** An ordinary verification ends before the first warning. */
  private static final int FIRST_WARNING_POLL_COUNT = 5;

  private static final int POLLS_PER_WARNING = 10;

  private final MemberEnvironment environment;
  private final ReplicaManager replicas;
  private final String nodeName;
  private final ConfirmationRequest request;
  private int waitingPollCount;
  private boolean stopped;

  DiskMonitor(MemberEnvironment environment, ReplicaManager replicas, String nodeName) {
    this.environment = environment;
    this.replicas = replicas;
    this.nodeName = nodeName;
    this.request = new ConfirmationRequest(environment.directory().getDisk());
  }

  /** Returns the cause of a wait and its remedy, or "" if {@code state} is no wait. */
  public static String describeWait(DiskState state, String nodeName) {
    String text =
        switch (state) {
          case DISK_STATE_OK, UNRECOGNIZED -> "";
          case DISK_STATE_VERIFYING ->
              "The disk of %1$s was mounted again. It is verified once a peer has answered and"
                  + " disk-verification-timeout has passed";
          case DISK_STATE_UNCONFIRMED ->
              "The disk of %1$s was mounted again, and no process that kept running can confirm"
                  + " that it was not restored. Start the other replicas, or run 'mailrun cluster"
                  + " confirm-disks' if no volume or machine was restored";
          case DISK_STATE_COPIED ->
              "The data directory of %1$s is a copy. Start the other replicas, or run 'mailrun"
                  + " confirm-disk --data-dir DIR' on %1$s if the directory is its latest state";
          case DISK_STATE_LOST ->
              "The disk of %1$s has lost data. Start the other replicas, or run 'mailrun cluster"
                  + " recover' if a majority is lost";
        };
    return text.formatted(nodeName);
  }

  void schedulePoll() {
    environment.loop().schedule(POLL_INTERVAL_NANOS, this::pollDisk);
  }

  void stop() {
    stopped = true;
  }

  private void pollDisk() {
    if (stopped) {
      return;
    }
    DiskState state = replicas.getDiskState();
    waitingPollCount = state == DiskState.DISK_STATE_OK ? 0 : waitingPollCount + 1;
    if (waitingPollCount % POLLS_PER_WARNING == FIRST_WARNING_POLL_COUNT) {
      LOG.warn("Replicas have no leader. {}", describeWait(state, nodeName));
    }
    environment.runBlocking(
        () -> request.hasState(ConfirmationRequest.State.PENDING), this::onPolled);
  }

  private void onPolled(boolean isRequested) {
    if (isRequested && !stopped) {
      boolean accepted = replicas.confirmDisk();
      environment.runBlocking(() -> request.answer(accepted), this::schedulePoll);
    } else {
      schedulePoll();
    }
  }
}
