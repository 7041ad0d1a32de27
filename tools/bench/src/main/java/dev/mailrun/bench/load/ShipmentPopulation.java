package dev.mailrun.bench.load;

import dev.mailrun.bench.model.Findings;
import dev.mailrun.bench.model.KeyUse;
import dev.mailrun.bench.model.PhaseClock;
import dev.mailrun.bench.model.ShipmentLedger;
import dev.mailrun.bench.model.ShipmentLedger.Flag;
import dev.mailrun.bench.model.Storm;
import dev.mailrun.bench.model.Workload;
import dev.mailrun.examples.ShipmentOrder;
import dev.mailrun.examples.ShipmentWorkflow;
import dev.mailrun.sdk.ErrorCode;
import dev.mailrun.sdk.SendResult;
import java.time.Duration;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The live shipment runs. Each gets its three events in order, one at a time, and is then replaced
 * by a new run as long as the ledger has room.
 */
public final class ShipmentPopulation implements Population {
  private static final int PREPARATION_WINDOW = 16_384;
  private static final int MAX_SELECTION_ATTEMPTS = 256;
  private static final int NO_RUN = -1;

  private final Workload workload;
  private final ShipmentLedger ledger;
  private final Dispatcher dispatcher;
  private final Findings findings;
  private final ShipmentOrder order;
  private final KeyUse keyUse;
  private final int[] liveRunIndexes;
  private IntConsumer finishListener = _ -> {};

  public ShipmentPopulation(
      Workload workload,
      ShipmentLedger ledger,
      int liveRunCount,
      KeyUse keyUse,
      Dispatcher dispatcher,
      Findings findings) {
    this.workload = workload;
    this.ledger = ledger;
    this.dispatcher = dispatcher;
    this.findings = findings;
    this.liveRunIndexes = new int[liveRunCount];
    this.order = workload.createOrder();
    this.keyUse = keyUse;
  }

  /** Sets who receives the index of each run that will get no further event. */
  public void setFinishListener(IntConsumer finishListener) {
    this.finishListener = finishListener;
  }

  /**
   * Starts the live runs as fast as the cluster answers. With {@code steadyState}, a third of them
   * also get one event and a third two.
   */
  public void startLiveRuns(boolean steadyState, Duration timeout, IntConsumer progress) {
    runClosedLoop(
        liveRunIndexes.length,
        timeout,
        progress,
        index -> {
          int eventCount = steadyState ? index % ShipmentLedger.EVENTS_PER_RUN : 0;
          liveRunIndexes[index] = startRun(order, () -> advanceRun(index, eventCount));
        });
  }

  /** Takes the preloaded runs as the live ones. */
  public void adoptPreloadedRuns() {
    for (int index = 0; index < liveRunIndexes.length; index++) {
      liveRunIndexes[index] = ledger.addRun();
      ledger.setFlag(index, Flag.STARTED, true);
      while (ledger.getEventCount(index) < workload.countPreloadedEvents(index)) {
        ledger.addEvent(index, PhaseClock.UNTIMED);
      }
    }
  }

  private void advanceRun(int liveIndex, int eventCount) {
    if (eventCount > 0 && isAvailable(liveIndex)) {
      dispatcher.send(
          createEvent(liveIndex, PhaseClock.UNTIMED),
          (answer, _) -> {
            if (!(answer instanceof SendResult.Refused)) {
              advanceRun(liveIndex, eventCount - 1);
            }
          });
    }
  }

  /** Starts the runs of {@code storm}, which must be the next ones of the ledger. */
  public void startStorm(Storm storm, Duration timeout, IntConsumer progress) {
    ledger.addStorm(storm);
    runClosedLoop(
        storm.runCount(),
        timeout,
        progress,
        offset -> {
          long deadlineMillis = storm.getDeadlineMillis(storm.firstIndex() + offset);
          startRun(new ShipmentOrder(null, deadlineMillis, null, null), () -> {});
        });
  }

  private void runClosedLoop(
      int count, Duration timeout, IntConsumer progress, IntConsumer action) {
    for (int index = 0; index < count; index++) {
      dispatcher.requireOpenCount(PREPARATION_WINDOW, timeout);
      action.accept(index);
      progress.accept(index);
    }
    dispatcher.requireOpenCount(0, timeout);
  }

  @Override
  public @Nullable Event createRandomEvent(RandomGenerator random, int sendTick) {
    for (int attempt = 0; attempt < MAX_SELECTION_ATTEMPTS; attempt++) {
      int liveIndex = random.nextInt(liveRunIndexes.length);
      if (isAvailable(liveIndex)) {
        return createEvent(liveIndex, sendTick);
      }
    }
    return null;
  }

  private boolean isAvailable(int liveIndex) {
    int runIndex = liveRunIndexes[liveIndex];
    return runIndex != NO_RUN
        && ledger.hasFlag(runIndex, Flag.STARTED)
        && !ledger.hasFlag(runIndex, Flag.IN_FLIGHT);
  }

  private Event createEvent(int liveIndex, int sendTick) {
    int runIndex = liveRunIndexes[liveIndex];
    int eventIndex = ledger.getEventCount(runIndex);
    ledger.setFlag(runIndex, Flag.IN_FLIGHT, true);
    var content =
        Event.Content.generate(
            workload,
            workload.formatShipmentId(runIndex),
            Workload.SHIPMENT_EVENTS.get(eventIndex),
            eventIndex);
    if (keyUse == KeyUse.SEND) {
      content =
          content.withTarget(new KeyTarget(formatKey(runIndex), content.runId(), eventIndex + 1L));
    }
    return new Event(content, sendTick, new LiveRun(liveIndex, runIndex), findings);
  }

  private String formatKey(int runIndex) {
    return workload.prefix() + "-parcel-" + runIndex;
  }

  private int startRun(ShipmentOrder input, Runnable onStarted) {
    int runIndex = ledger.addRun();
    dispatcher.start(
        workload.formatShipmentId(runIndex),
        ShipmentWorkflow.NAME,
        keyUse == KeyUse.NONE ? input : input.withKey(formatKey(runIndex)),
        () -> {
          ledger.setFlag(runIndex, Flag.STARTED, true);
          onStarted.run();
        });
    return runIndex;
  }

  private final class LiveRun implements Event.Owner {
    private final int liveIndex;
    private final int runIndex;

    LiveRun(int liveIndex, int runIndex) {
      this.liveIndex = liveIndex;
      this.runIndex = runIndex;
    }

    @Override
    public void onStored(Event event, long sequence) {
      ledger.setFlag(runIndex, Flag.IN_FLIGHT, false);
      ledger.addEvent(runIndex, event.sendTick);
      int eventCount = ledger.getEventCount(runIndex);
      if (sequence != eventCount) {
        event.reportWrongAnswer("has sequence " + sequence + ", expected " + eventCount);
      }
      if (eventCount == ShipmentLedger.EVENTS_PER_RUN) {
        replaceRun();
      }
    }

    @Override
    public void onRefused(Event event, ErrorCode code) {
      ledger.setFlag(runIndex, Flag.IN_FLIGHT, false);
      if (code.isRetryable()) {
        return;
      }
      if (code == ErrorCode.RUN_CLOSED || code == ErrorCode.EVENT_CLOSED) {
        ledger.setFlag(runIndex, Flag.REFUSED_AS_CLOSED, true);
      } else {
        event.reportWrongAnswer("was refused with " + code);
      }
      replaceRun();
    }

    private void replaceRun() {
      finishListener.accept(runIndex);
      liveRunIndexes[liveIndex] = ledger.isFull() ? NO_RUN : startRun(order, () -> {});
    }
  }
}
