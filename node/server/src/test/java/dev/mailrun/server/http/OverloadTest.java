package dev.mailrun.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.transport.ManualEventLoop;
import java.util.ArrayList;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverloadTest {
  private static final String REFUSED_SEND =
      "POST /v1/runs/" + HttpHarness.OVERLOADED_RUN_ID + "/events/scan";

  @Test
  void refusesBeforeTheBodyArrivesAndKeepsTheConnection() throws Exception {
    try (var harness = new HttpHarness()) {
      String request = RawClient.formatRequest(REFUSED_SEND, "x");
      RawClient client = harness.connect().write(request.substring(0, request.length() - 1));

      assertThat(client.readReply().summary()).isEqualTo("429 overloaded");
      assertThat(harness.commands).isEmpty();

      client.write("x").writeRequest("POST /v1/runs/other/events/scan", "x");
      assertThat(client.readReply().status()).isEqualTo(202);
    }
  }

  @Test
  void retryAfterGrowsWithTheRefusalsAndReturnsToOneSecond() {
    var advisor = new RetryAdvisor(new SplittableRandom(1));
    var delays = new ArrayList<Integer>();
    for (int count = 0; count < 100_000; count++) {
      delays.add(advisor.scheduleRetry());
    }

    assertThat(delays.subList(0, 500)).containsOnly(1);
    assertThat(delays.subList(500, 1_000)).containsOnly(1, 2);
    assertThat(delays.subList(1_000, 3_000)).doesNotContain(1);
    assertThat(delays.subList(99_000, 100_000))
        .contains(31, 45, RetryAdvisor.MAX_DELAY_SECONDS)
        .allMatch(seconds -> seconds <= RetryAdvisor.MAX_DELAY_SECONDS);

    advisor.advanceTime(SECONDS.toNanos(RetryAdvisor.MAX_DELAY_SECONDS));
    assertThat(advisor.scheduleRetry()).isEqualTo(1);
  }

  @Test
  void repeatedRefusalsRaiseTheRetryAfterHeader() throws Exception {
    try (var harness = new HttpHarness()) {
      int requestCount = 3_000;
      RawClient client = harness.connect();
      var headers = new ArrayList<String>();
      // The header rises only above 500 refusals a second, which a cold or busy JVM may not reach.
      for (int round = 0; round < 10 && !headers.contains("2"); round++) {
        client.write(RawClient.formatRequest(REFUSED_SEND, "").repeat(requestCount));
        for (int count = 0; count < requestCount; count++) {
          headers.add(client.readReply().headers().get("Retry-After"));
        }
      }

      assertThat(headers).startsWith("1").contains("2");
    }
  }

  @Test
  void retryAfterFollowsARateThatHasJustRisen() {
    var advisor = new RetryAdvisor(new SplittableRandom(1));
    IntStream.range(0, 2_500).forEach(_ -> advisor.recordSuccess());
    advisor.advanceTime(MILLISECONDS.toNanos(250));

    assertThat(IntStream.generate(advisor::scheduleRetry).limit(10_000)).containsOnly(1);
  }

  @ParameterizedTest
  @CsvSource({"0, 4000", "20000, 10000"})
  void refusalsArePacedByTheRateOfSuccesses(int successRate, int expectedRate) {
    var loop = new ManualEventLoop();
    var pacer = new RefusalPacer(loop, () -> successRate, 20_000);
    var writeCount = new AtomicInteger();
    IntStream.range(0, 20_000).forEach(_ -> pacer.submitWrite(writeCount::incrementAndGet));
    assertThat(writeCount).hasValue(expectedRate / 100);

    loop.advance(MILLISECONDS.toNanos(999));
    assertThat(writeCount).hasValue(expectedRate);
    loop.advance(SECONDS.toNanos(5));
    assertThat(writeCount).hasValue(20_000);
  }

  @Test
  void refusalsOfClosedConnectionsCannotAccumulate() {
    var pacer = new RefusalPacer(new ManualEventLoop(), () -> 0, 100);
    var writeCount = new AtomicInteger();
    IntStream.range(0, 1_000).forEach(_ -> pacer.submitWrite(writeCount::incrementAndGet));

    assertThat(writeCount).hasValue(900);
  }

  /** In this model a refusal costs a tenth of a success, so a constant delay never recovers. */
  @Test
  void sendersThatRetryWithoutEndDrainAfterASurge() {
    int capacity = 10_000;
    var advisor = new RetryAdvisor(new SplittableRandom(1));
    int[] retryCounts = new int[300];
    int backlog = 0;
    for (int second = 0; second < 210; second++) {
      int newCount = second >= 20 && second < 25 ? 49_000 : 7_000;
      int offeredCount = newCount + retryCounts[second];
      int successCount = Math.clamp((10L * capacity - offeredCount) / 9, 0, offeredCount);
      for (int index = 0; index < offeredCount; index++) {
        if (index < successCount) {
          advisor.recordSuccess();
        } else {
          retryCounts[second + advisor.scheduleRetry()]++;
        }
      }
      advisor.advanceTime(SECONDS.toNanos(1));
      backlog += newCount - successCount;
      if (second >= 25 && backlog > capacity) {
        assertThat(successCount).as("successes in second %d", second).isGreaterThan(8_000);
      }
    }
    assertThat(backlog).isZero();
  }
}
