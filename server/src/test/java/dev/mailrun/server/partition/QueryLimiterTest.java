package dev.mailrun.server.partition;

import static dev.mailrun.server.partition.QueryLimiter.MAX_RUNNING_QUERIES;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class QueryLimiterTest {
  @Test
  void startsOneQueuedReadInOrderForEachRelease() {
    var limiter = new QueryLimiter();
    List<Integer> started = new ArrayList<>();
    for (int index = 0; index < MAX_RUNNING_QUERIES + 2; index++) {
      int queryIndex = index;
      limiter.acquire(() -> started.add(queryIndex));
    }
    assertThat(started).hasSize(MAX_RUNNING_QUERIES);

    limiter.release();
    assertThat(started).hasSize(MAX_RUNNING_QUERIES + 1).endsWith(MAX_RUNNING_QUERIES);

    limiter.release();
    limiter.release();
    limiter.acquire(() -> started.add(-1));
    limiter.acquire(() -> started.add(-2));
    assertThat(started).endsWith(MAX_RUNNING_QUERIES + 1, -1);
  }
}
