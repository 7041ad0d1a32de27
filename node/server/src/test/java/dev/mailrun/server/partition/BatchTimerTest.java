package dev.mailrun.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cluster.time.ClusterClock;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.server.StubClusterClock;
import dev.mailrun.transport.ManualEventLoop;
import dev.mailrun.transport.TurnScheduler;
import org.junit.jupiter.api.Test;

class BatchTimerTest {
  /** Each batch is logged 0.2 ms after its stamp, and the next is stamped 0.5 ms after that. */
  @Test
  void elapsedTimesOfALeaderSumToTheTrueTimeLessTheDrift() {
    var loop = new ManualEventLoop();
    var time = new NodeTime(loop, new TurnScheduler(loop), loop::getNanoTime);
    var clock = new StubClusterClock(() -> new ClusterClock.Interval(1, 2, 1_000, false));
    var timer = new BatchTimer(time);
    long totalMillis = 0;

    for (int index = 0; index <= 1_000; index++) {
      time.sample(clock);
      CommandBatch.Builder batch = CommandBatch.newBuilder();
      timer.setElapsedTime(batch);
      totalMillis += batch.getElapsedMs();
      loop.advance(200_000);
      timer.onBatchLogged();
      timer.onBatchProposed(batch.build());
      loop.advance(500_000);
    }

    assertThat(totalMillis).isEqualTo(699);
  }
}
