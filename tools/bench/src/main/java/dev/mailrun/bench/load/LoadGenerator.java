package dev.mailrun.bench.load;

import dev.mailrun.bench.model.PhaseClock;
import dev.mailrun.bench.report.Timeline;
import dev.mailrun.sdk.SendResult;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends events at Poisson arrival times that do not depend on any answer. Latency counts from the
 * scheduled time, so a stall of the cluster or of the generator is measured in full.
 */
public final class LoadGenerator {
  private static final long NANOS_PER_SECOND = 1_000_000_000;
  private static final long MAX_SLEEP_NANOS = 1_000_000;

  /** Limits the wake-ups at high rates. The delay that it adds counts as latency. */
  private static final long MIN_BATCH_INTERVAL_NANOS = 300_000;

  /** A duplicate repeats one of this many most recent unique sends. */
  private static final int RECENT_EVENT_COUNT = 1_000;

  private final LoadPlan plan;
  private final PhaseClock clock;
  private final Dispatcher dispatcher;
  private final Population population;
  private final TrackingPopulation trackingRuns;
  private final SplittableRandom random;
  private long lastSendNanos;

  public LoadGenerator(
      LoadPlan plan,
      PhaseClock clock,
      Dispatcher dispatcher,
      Population population,
      TrackingPopulation trackingRuns,
      long seed) {
    this.plan = plan;
    this.clock = clock;
    this.dispatcher = dispatcher;
    this.population = population;
    this.trackingRuns = trackingRuns;
    this.random = new SplittableRandom(seed);
  }

  /**
   * Runs the warm-up and the measured phase. {@code secondListener} is called on this thread at the
   * start of each second, and at the end. It must not block.
   */
  public void generateLoad(Timeline timeline, Timeline hotTimeline, IntConsumer secondListener) {
    var mainStream = new SendStream(timeline, false);
    var hotStream = new SendStream(hotTimeline, true);
    int nextSecond = 0;
    while (nextSecond <= plan.getTotalSeconds()) {
      dispatcher.processAnswers();
      long nowNanos = clock.getElapsedNanos();
      mainStream.sendDueEvents(nowNanos);
      hotStream.sendDueEvents(nowNanos);
      if (nowNanos >= nextSecond * NANOS_PER_SECOND) {
        secondListener.accept(nextSecond++);
      }
      long wakeNanos =
          Math.max(
              Math.min(mainStream.dueNanos, hotStream.dueNanos),
              lastSendNanos + MIN_BATCH_INTERVAL_NANOS);
      LockSupport.parkNanos(Math.min(wakeNanos - clock.getElapsedNanos(), MAX_SLEEP_NANOS));
    }
  }

  public int getOpenCount() {
    return dispatcher.getOpenCount();
  }

  /** Waits for the open requests. Those that stay open remain marked in the ledgers. */
  public void drainRequests(Duration timeout) {
    dispatcher.awaitOpenCount(0, timeout);
  }

  private final class SendStream {
    private final Timeline timeline;
    private final boolean hot;
    private final @Nullable Event[] recentEvents = new Event[RECENT_EVENT_COUNT];
    private long uniqueCount;
    private long dueNanos;

    SendStream(Timeline timeline, boolean hot) {
      this.timeline = timeline;
      this.hot = hot;
      scheduleNextSend();
    }

    void sendDueEvents(long nowNanos) {
      while (dueNanos <= nowNanos) {
        lastSendNanos = nowNanos;
        sendEvent(dueNanos);
        scheduleNextSend();
      }
    }

    private void scheduleNextSend() {
      for (int second = (int) (dueNanos / NANOS_PER_SECOND);
          second < plan.getTotalSeconds();
          second++) {
        double rate = hot ? plan.hotRunRate() : plan.getRate(second);
        double nextNanos = dueNanos + random.nextExponential() * NANOS_PER_SECOND / rate;
        long secondEndNanos = (second + 1) * NANOS_PER_SECOND;
        if (nextNanos < secondEndNanos) {
          dueNanos = (long) nextNanos;
          return;
        }
        // The process is memoryless, so it restarts where the rate may change.
        dueNanos = secondEndNanos;
      }
      dueNanos = Long.MAX_VALUE / 2;
    }

    private void sendEvent(long scheduledNanos) {
      int second = (int) (scheduledNanos / NANOS_PER_SECOND);
      Event event =
          dispatcher.getOpenCount() < plan.maxInFlight() ? selectEvent(scheduledNanos) : null;
      if (event == null) {
        timeline.recordSkip(second);
        return;
      }
      dispatcher.send(
          event,
          (answer, nanoTime) -> {
            long latencyMicros = (nanoTime - clock.originNanoTime() - scheduledNanos) / 1_000;
            if (answer instanceof SendResult.Refused refused) {
              timeline.recordRefusal(second, refused.code(), latencyMicros);
            } else {
              timeline.recordAck(second, answer instanceof SendResult.Duplicate, latencyMicros);
              timeline.recordGoodput(
                  (int) ((nanoTime - clock.originNanoTime()) / NANOS_PER_SECOND));
            }
          });
    }

    private @Nullable Event selectEvent(long scheduledNanos) {
      if (uniqueCount > 0 && random.nextDouble() < plan.duplicateFraction()) {
        Event recent =
            recentEvents[random.nextInt((int) Math.min(uniqueCount, RECENT_EVENT_COUNT))];
        if (recent != null && !recent.isAbandoned()) {
          return recent;
        }
      }
      Event event = createEvent(PhaseClock.toTick(scheduledNanos));
      if (event != null) {
        recentEvents[(int) (uniqueCount++ % RECENT_EVENT_COUNT)] = event;
      }
      return event;
    }

    private @Nullable Event createEvent(int sendTick) {
      if (hot) {
        return trackingRuns.createHotEvent(sendTick);
      }
      return random.nextDouble() < plan.skew()
          ? trackingRuns.createBusyEvent(random, sendTick)
          : population.createRandomEvent(random, sendTick);
    }
  }
}
