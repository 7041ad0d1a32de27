package dev.mailrun.kafka;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Keeps a former owner of a Kafka partition from delivering a record that the present owner makes a
 * dead letter. It is thread-safe.
 *
 * <p>An owner sends only for a limited time after it has seen that the group's last commit is its
 * own. So the next owner knows, from its first commit, when all earlier sends have expired.
 */
final class Lease {
  static final long DURATION_NANOS = SECONDS.toNanos(10);

  private volatile boolean isUnlimited;
  private volatile long endNanos;
  private volatile long exclusiveNanos;
  private volatile boolean isAcquired;

  /**
   * Notes that the group has accepted a commit between {@code startNanos} and {@code nowNanos}.
   *
   * @param hasFormerHolder whether this assignment began with the commit of an unreleased lease
   */
  void recordCommit(long startNanos, long nowNanos, boolean hasFormerHolder) {
    if (!isAcquired) {
      exclusiveNanos =
          hasFormerHolder
              ? nowNanos + DURATION_NANOS + RemoteCluster.REQUEST_TIMEOUT_NANOS
              : startNanos;
      endNanos = startNanos;
      isAcquired = true;
    }
    renew(startNanos);
  }

  /** Notes that no other owner had committed at {@code timeNanos}. */
  void renew(long timeNanos) {
    if (timeNanos + DURATION_NANOS - endNanos > 0) {
      endNanos = timeNanos + DURATION_NANOS;
    }
  }

  /** Is for the records of a deleted topic, which has no next owner. */
  void removeLimit() {
    isUnlimited = true;
  }

  boolean isUnlimited() {
    return isUnlimited;
  }

  boolean isValid(long nowNanos) {
    return isUnlimited || (isAcquired && endNanos - nowNanos > 0);
  }

  /** Returns whether no send of a former owner can be admitted after {@code timeNanos}. */
  boolean isExclusive(long timeNanos) {
    return isUnlimited || (isAcquired && timeNanos - exclusiveNanos >= 0);
  }
}
