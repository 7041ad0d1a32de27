package dev.mailrun.verification.order;

import java.util.List;

/**
 * What the operator did to the whole cluster of some orders. Times are true epoch milliseconds.
 *
 * @param holds the holds of the cluster's timeouts
 * @param bufferTimeoutLoweredMillis when {@code key-buffer-timeout} was first asked to be short.
 *     Before, it was longer than any test
 * @param minBufferTimeoutMillis its least value
 * @param minRetentionMillis the least value of both retentions
 * @param maxLagMillis how far log time can be behind true time
 * @param maxLeadMillis how far log time can be ahead of the clock of the trace
 * @param hasFeed whether the traces have all changes of the feed, which a restore does not carry
 */
public record ClusterTimeline(
    List<Hold> holds,
    long bufferTimeoutLoweredMillis,
    long minBufferTimeoutMillis,
    long minRetentionMillis,
    long maxLagMillis,
    long maxLeadMillis,
    boolean hasFeed) {

  /** The invocations and answers of a hold and of its release. */
  public record Hold(
      long invokedMillis,
      long answeredMillis,
      long releaseInvokedMillis,
      long releaseAnsweredMillis) {
    boolean certainlyCovers(long startMillis, long endMillis) {
      return answeredMillis < startMillis && endMillis < releaseInvokedMillis;
    }

    boolean mayOverlap(long startMillis, long endMillis) {
      return invokedMillis <= endMillis && startMillis <= releaseAnsweredMillis;
    }
  }
}
