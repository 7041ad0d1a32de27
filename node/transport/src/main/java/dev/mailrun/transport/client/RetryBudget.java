package dev.mailrun.transport.client;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Limits one client's retries after one partition's leader has answered OVERLOADED. No other
 * partition's overload or change of leader affects it. See journal/zone-return.md.
 */
final class RetryBudget {
  /** Each answer earns one token, so retries add at most a tenth to a sustained overload. */
  private static final int TOKENS_PER_RETRY = 10;

  private static final int MAX_EARNED_TOKENS = 1_000 * TOKENS_PER_RETRY;
  private static final int MAX_RETRIES_PER_CALL = 3;
  private static final int FAILOVER_RETRIES_PER_CALL = 8;

  /** The time in which a new leader works off the calls that waited for it. */
  private static final long FAILOVER_BACKLOG_NANOS = SECONDS.toNanos(3);

  private int earnedTokens = MAX_EARNED_TOKENS;
  private long failoverRetryCount;
  private long failoverEndNanos;

  void recordAnswer() {
    earnedTokens = Math.min(earnedTokens + 1, MAX_EARNED_TOKENS);
  }

  /** The calls that waited for a new leader are a burst that ends, so they earn retries. */
  void recordLeaderChange(int pendingCount, long nowNanos) {
    failoverRetryCount = (long) pendingCount * FAILOVER_RETRIES_PER_CALL;
    failoverEndNanos = nowNanos + FAILOVER_BACKLOG_NANOS;
  }

  /** Returns whether a call whose attempt number {@code attemptCount} was refused may retry. */
  boolean takeRetry(int attemptCount, long nowNanos) {
    if (failoverRetryCount > 0 && nowNanos - failoverEndNanos < 0) {
      failoverRetryCount--;
      return true;
    }
    if (earnedTokens >= TOKENS_PER_RETRY && attemptCount <= MAX_RETRIES_PER_CALL) {
      earnedTokens -= TOKENS_PER_RETRY;
      return true;
    }
    return false;
  }
}
