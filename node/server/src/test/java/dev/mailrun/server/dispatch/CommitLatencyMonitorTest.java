package dev.mailrun.server.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class CommitLatencyMonitorTest {
  private final CommitLatencyMonitor monitor = new CommitLatencyMonitor();
  private long nowMicros;

  @Test
  void overloadThatRefusalsRelieveNeverBecomesTheBaseline() {
    commit(2, false);

    for (int cycle = 0; cycle < 100; cycle++) {
      assertThat(commit(300, true)).isTrue();
      assertThat(commit(120, true)).isTrue();
      assertThat(commit(40, true)).isFalse();
    }
  }

  @Test
  void slowCommitsWithoutRefusalsKeepTheBaseline() {
    commit(2, false);

    for (int count = 0; count < 100; count++) {
      assertThat(commit(120, false)).isTrue();
    }
  }

  @Test
  void baselineRisesIfRefusalsDoNotHelpAndFallsWithTheNextFastCommit() {
    commit(2, false);
    for (int count = 0; count < 9; count++) {
      assertThat(commit(120, true)).isTrue();
    }

    assertThat(commit(120, true)).isFalse();
    assertThat(commit(600, true)).isTrue();
    commit(2, false);
    assertThat(commit(120, true)).isTrue();
  }

  /** Returns whether commits counted as slow when this one had its mean age. */
  private boolean commit(long latencyMillis, boolean hasDelayedRuns) {
    long submitMicros = nowMicros;
    monitor.endTurn(nowMicros, hasDelayedRuns);
    monitor.onSubmitted(submitMicros);
    boolean isSlow = monitor.areCommitsSlow(submitMicros + 500 * latencyMillis);
    nowMicros += 1_000 * latencyMillis;
    monitor.endTurn(nowMicros, hasDelayedRuns);
    monitor.onAnswered(submitMicros);
    monitor.recordAppliedCommit(nowMicros - submitMicros);
    return isSlow;
  }
}
