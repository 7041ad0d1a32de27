package dev.mailrun.bench;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mailrun.bench.load.BenchException;
import dev.mailrun.bench.load.Dispatcher;
import dev.mailrun.bench.report.Summary;
import dev.mailrun.examples.ScriptOperation;
import dev.mailrun.examples.ScriptWorkflow;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.KeyInfo;
import dev.mailrun.sdk.KeySendResult;
import dev.mailrun.sdk.ReferenceId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;

/** The subscribers of one key, which get an event every few seconds of the measured phase. */
final class FanOut {
  static final int PERIOD_SECONDS = 6;

  private static final EventKey<Integer> SCAN = EventKey.of("scan", Integer.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  private final Benchmark.Context context;
  private final String key;
  private final int subscriberCount;
  private final int eventCount;

  /** The wall time of each send, once its event has reached every mailbox. */
  private final List<CompletableFuture<Long>> sendTimes = new ArrayList<>();

  FanOut(Benchmark.Context context, String prefix, int subscriberCount, int durationSeconds) {
    this.context = context;
    this.key = prefix + "-container-" + subscriberCount;
    this.subscriberCount = subscriberCount;
    this.eventCount = durationSeconds / PERIOD_SECONDS;
  }

  /** Returns the name of a histogram. The count is part of it, so that reports can be merged. */
  private String formatName(String figure) {
    return Summary.FAN_OUT_PREFIX + subscriberCount + "." + figure;
  }

  void startSubscribers(Dispatcher dispatcher) {
    List<ScriptOperation> operations = new ArrayList<>(List.of(new ScriptOperation.Subscribe(key)));
    for (int index = 0; index < eventCount; index++) {
      operations.add(new ScriptOperation.Wait(SCAN.name(), null, null, null));
      operations.add(new ScriptOperation.Step("record", null));
    }
    for (int index = 0; index < subscriberCount; index++) {
      dispatcher.start(
          key + "-" + index, ScriptWorkflow.NAME, new ScriptWorkflow.Input(operations), () -> {});
    }
    dispatcher.requireOpenCount(0, context.timeout());
    waitForKey(
        info -> info.filter(found -> found.subscriberCount() == subscriberCount).isPresent());
  }

  /** Starts a send in the background, if one is due in {@code second} of the measured phase. */
  void sendIfDue(int second) {
    if (second == sendTimes.size() * PERIOD_SECONDS && sendTimes.size() < eventCount) {
      int number = sendTimes.size();
      CompletableFuture<Long> previous =
          number == 0 ? CompletableFuture.completedFuture(0L) : sendTimes.getLast();
      sendTimes.add(previous.thenApplyAsync(_ -> sendEvent(number), Thread::startVirtualThread));
    }
  }

  private long sendEvent(int number) {
    long sentAtMillis = System.currentTimeMillis();
    long startNanos = System.nanoTime();
    KeySendResult result =
        context.client().sendToKey(key, SCAN, number, ReferenceId.of("scan-" + number));
    if (result instanceof KeySendResult.Refused refused) {
      throw new BenchException("The send to " + key + " was refused: " + refused.message());
    }
    waitForKey(info -> info.map(KeyInfo::queuedCount).orElse(0L) == 0);
    context
        .summary()
        .addLatency(formatName("sendToLastMailboxMs"), (System.nanoTime() - startNanos) / 1_000);
    return sentAtMillis;
  }

  private void waitForKey(Predicate<Optional<KeyInfo>> condition) {
    long endNanos = System.nanoTime() + context.timeout().toNanos();
    while (!condition.test(context.client().describeKey(key))) {
      if (System.nanoTime() - endNanos > 0) {
        throw new BenchException("Timed out on " + key + ": " + context.client().describeKey(key));
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  /** Checks that each subscriber has read each event once, and records when its step started. */
  void checkRuns() {
    String runId = key;
    try {
      List<Long> sentAtMillis = sendTimes.stream().map(CompletableFuture::join).toList();
      for (int index = 0; index < subscriberCount; index++) {
        runId = key + "-" + index;
        List<JsonNode> results =
            requireNonNull(
                    context
                        .client()
                        .awaitResult(runId, ScriptWorkflow.Result.class, context.timeout()))
                .results();
        for (int number = 0; number < eventCount; number++) {
          JsonNode event = results.get(1 + 2 * number);
          if (event.path("payload").asInt(-1) != number
              || event.path("sequence").asInt() != number + 1) {
            context.findings().addWrongAnswer(runId, "read " + event + " as event " + number);
          }
          long startedAtMillis = results.get(2 + 2 * number).path("startedAt").asLong();
          context
              .summary()
              .addLatency(
                  formatName("sendToHandlerMs"),
                  (startedAtMillis - sentAtMillis.get(number)) * 1_000);
        }
      }
    } catch (TimeoutException | RuntimeException e) {
      context.findings().addIncompleteCheck(runId, e.toString());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      context.findings().addIncompleteCheck(runId, e.toString());
    }
  }
}
