package dev.mailrun.server.partition;

import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.retention.SweepPage;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.PurgeRun;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import java.util.ArrayDeque;

/**
 * Converts the idle long runs that state machine version 1 left in a partition, so that their next
 * task does not read one key for each history entry, and stores the groups of its timers. From
 * version 4 it also schedules the closed runs of earlier versions for the archive. It starts again
 * whenever stored due times may have become too late, as after a shorter retention.
 *
 * <p>It scans the records page by page, and converts each one that is due. {@link RetentionService}
 * paces the sealing that follows. The sweep records its progress in the log, from which the next
 * leader continues.
 */
final class FormatSweep implements Leadership.Service {
  /** Limits the scan to about 10,000 records a second for each partition. */
  private static final long PAGE_INTERVAL_MILLIS = 25;

  private final Leadership leadership;
  private final SlotRange slots;
  private final Scheduler.Flow flow =
      new Scheduler.Flow(Scheduler.WorkClass.MAINTENANCE, this::startItem);
  private final ArrayDeque<Command> queuedCommands = new ArrayDeque<>();
  private int inFlightCount;

  /** Routes the commands that record progress. It is empty until the sweep has begun. */
  private String routingRunId = "";

  private byte[] nextKey = {};
  private int scannedEndSlot;
  private long nextPageTime;

  /** The state machine version at which the scan began. A later one converts more records. */
  private int scanVersion;

  /** The sweep number of the partition when the scan began. */
  private long sweepNumber;

  FormatSweep(Leadership leadership) {
    this.leadership = leadership;
    this.slots = leadership.getReplica().getSlots();
  }

  @Override
  public void onDue(Table index, RunHandle run, long expiredDeadline) {}

  @Override
  public void poll() {
    if (leadership.getEngine().countUnsweptSlots() > 0
        && getVersion() >= Limits.MIN_SUPPORTED_VERSION) {
      leadership.getScheduler().offerFlow(flow);
    }
  }

  private boolean startItem() {
    int sweptEndSlot = slots.endSlot() - leadership.getEngine().countUnsweptSlots();
    if (!queuedCommands.isEmpty()) {
      submitCommand(queuedCommands.removeFirst());
    } else if (inFlightCount > 0) {
      return false;
    } else if (scanVersion != getVersion()
        || sweepNumber != leadership.getEngine().getSweepNumber()) {
      sweepNumber = leadership.getEngine().getSweepNumber();
      scanVersion = getVersion();
      scannedEndSlot = sweptEndSlot;
      routingRunId = Slots.findRunId(slots.firstSlot());
      nextKey = Slots.encodeKeyPrefix(sweptEndSlot);
      // A scan sees the last changes of the previous version only once they are stored.
      inFlightCount++;
      leadership.getReader().afterCheckpoint(this::endItem);
    } else if (scannedEndSlot > sweptEndSlot) {
      submitCommand(createPurge(routingRunId, scannedEndSlot));
    } else if (leadership.getTime() < nextPageTime) {
      leadership.requestTurnAt(nextPageTime);
      return false;
    } else {
      scanPage();
    }
    return true;
  }

  private void scanPage() {
    PartitionContext context = leadership.getContext();
    byte[] firstKey = nextKey;
    LogContext logContext = leadership.getEngine().getContext();
    nextPageTime = leadership.getTime() + PAGE_INTERVAL_MILLIS;
    inFlightCount++;
    context.scanStore(
        store ->
            SweepPage.readPage(
                store,
                firstKey,
                slots.endSlot(),
                context.limits().inline(),
                logContext.upgrader(),
                run -> SweepPage.isScheduleLate(run, logContext)),
        page -> {
          nextKey = page.nextKey();
          scannedEndSlot = page.getEndSlot();
          page.runIds().forEach(runId -> queuedCommands.add(createPurge(runId, 0)));
          leadership.getScheduler().chargeBytes(page.scannedBytes());
          endItem();
        });
  }

  private void submitCommand(Command command) {
    inFlightCount++;
    leadership.submit(
        command,
        result -> {
          if (Results.isRetryable(result)) {
            queuedCommands.add(command);
          }
          endItem();
        });
  }

  private void endItem() {
    inFlightCount--;
    leadership.getContext().turns().requestTurn();
  }

  private int getVersion() {
    return leadership.getEngine().getPolicy().getStateMachineVersion();
  }

  private Command createPurge(String runId, int sweptEndSlot) {
    return Command.newBuilder()
        .setRunId(runId)
        .setPurge(
            PurgeRun.newBuilder()
                .setSweptEndSlot(sweptEndSlot)
                .setConvertsOnly(true)
                .setSweepNumber(sweepNumber)
                .setScannedForUpgrades(true))
        .build();
  }
}
