package dev.mailrun.server.partition;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.mailrun.engine.CommandHandlers;
import dev.mailrun.engine.cache.ItemPrefetch;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.command.CommandHandler;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.transport.DeadlineTimer;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Holds the commands that can read much of a run, such as resets and erasures, before their
 * proposal. Once a command is in the log, every later one waits for it. So a partition has one
 * {@linkplain BatchedReads batch} of them in flight, and the scheduler charges that for its cost.
 */
public final class CommandPacer implements Leadership.Service {
  /** Most commands are then refused before their timeout, at which their outcome is unknown. */
  private static final long MAX_QUEUED_NANOS = SECONDS.toNanos(1);

  /** The client repeats the command. After OVERLOADED, it would also refuse sends. */
  private static final CommandResult QUEUE_IS_LONG =
      Results.create(
          ResultCode.RESULT_CODE_UNAVAILABLE,
          "The partition is busy with other commands for large runs");

  private final class HeldCommand extends BatchedReads.Request {
    final Command command;
    final Consumer<CommandResult> callback;
    final OptionalLong expiryNanos;
    final long arrivalNanos = context.loop().getNanoTime();
    final RecordWindow.Charge charge = window.new Charge();

    HeldCommand(
        RunHandle run,
        Command command,
        Consumer<CommandResult> callback,
        OptionalLong expiryNanos) {
      super(run);
      this.command = command;
      this.callback = callback;
      this.expiryNanos = expiryNanos;
    }

    @Override
    @Nullable ItemPrefetch createPrefetch() {
      return leadership.getEngine().createCommandPrefetch(run, command);
    }

    void complete(CommandResult result) {
      run.setCompletedPrefetch(command, null);
      run.unpin();
      charge.releaseRuns();
      callback.accept(result);
    }
  }

  private final Leadership leadership;
  private final PartitionContext context;
  private final CommandRunLoader runLoader;
  private final RecordWindow window;
  private final BatchedReads<HeldCommand> queue;
  private final Scheduler.Flow flow =
      new Scheduler.Flow(Scheduler.WorkClass.PACED_COMMAND, this::startBatch);
  private final DeadlineTimer expiryTimer;

  /** The commands of the batch in flight that have no result, and 1 for its reads. */
  private int pendingCount;

  CommandPacer(Leadership leadership) {
    this.leadership = leadership;
    context = leadership.getContext();
    runLoader = new CommandRunLoader(leadership);
    window = new RecordWindow(context);
    queue = new BatchedReads<>(context, ReadBudget.Purpose.PACED_WORK, context.searchExecutor());
    expiryTimer = new DeadlineTimer(context.loop(), this::refuseExpired);
  }

  /** Returns true for the commands of operators and of parents, which keep no order. */
  public static boolean isPaced(Command command) {
    CommandHandler handler = CommandHandlers.getHandler(command);
    return handler.stopsTask() || handler.findOperatorAction(command) != null;
  }

  /**
   * Proposes a valid command that {@link #isPaced}.
   *
   * @param expiryNanos the time on the loop's clock from which the command is not proposed
   * @param releaseAdmission runs once, not after {@code callback}. A held command needs no
   *     admission, and would take that of a send for as long as it waits
   */
  public void submitCommand(
      Command command,
      OptionalLong expiryNanos,
      Runnable releaseAdmission,
      Consumer<CommandResult> callback) {
    Consumer<CommandResult> releaseAndAnswer =
        result -> {
          releaseAdmission.run();
          callback.accept(result);
        };
    if (runLoader.isOverloaded()) {
      releaseAndAnswer.accept(NodeResults.OVERLOADED);
      return;
    }
    runLoader.loadRun(
        command.getRunId(),
        run -> {
          var held = new HeldCommand(run, command, callback, expiryNanos);
          if (held.isCheap()) {
            proposeCommand(held, releaseAndAnswer);
            run.unpin();
          } else {
            releaseAdmission.run();
            holdCommand(held);
          }
        },
        releaseAndAnswer);
  }

  private void holdCommand(HeldCommand held) {
    if (queue.getRequestCount() >= context.limits().queueCapacity()
        || (held.run.hasOnePin() && !window.hasRoom())) {
      held.complete(QUEUE_IS_LONG);
      return;
    }
    if (held.run.hasOnePin()) {
      held.charge.addRun(held.run);
    }
    queue.addRequest(held);
    scheduleExpiry();
    context.turns().requestTurn();
  }

  @Override
  public void onDue(Table index, RunHandle run, long expiredDeadline) {}

  @Override
  public void poll() {
    if (canStartBatch()) {
      leadership.getScheduler().offerFlow(flow);
    }
  }

  @Override
  public void onEnd() {
    expiryTimer.cancel();
    runLoader.refuseLoads(NodeResults.NOT_LEADER);
    refuseCommands(_ -> true, NodeResults.NOT_LEADER);
  }

  private boolean canStartBatch() {
    return pendingCount == 0 && queue.getRequestCount() > 0;
  }

  private boolean startBatch() {
    if (!canStartBatch()) {
      return false;
    }
    pendingCount = 1;
    queue.readBatch(this::proposeBatch);
    return true;
  }

  private void proposeBatch(BatchedReads.Batch<HeldCommand> batch) {
    leadership
        .getScheduler()
        .chargeItems(flow, (int) (batch.costBytes() / Scheduler.BYTES_PER_TOKEN));
    pendingCount += batch.requests().size();
    for (HeldCommand held : batch.requests()) {
      Consumer<CommandResult> onResult =
          result -> {
            held.complete(result);
            completePart(batch);
          };
      held.run.setCompletedPrefetch(held.command, held.prefetch);
      proposeCommand(held, onResult);
    }
    completePart(batch);
    // The commands that did not fit into the batch are queued again.
    if (leadership.isActive()) {
      scheduleExpiry();
    } else {
      onEnd();
    }
  }

  /** After its expiry, a command could take effect behind its client's next one. */
  private void proposeCommand(HeldCommand held, Consumer<CommandResult> callback) {
    if (held.expiryNanos.isPresent()
        && context.loop().getNanoTime() - held.expiryNanos.getAsLong() >= 0) {
      callback.accept(QUEUE_IS_LONG);
    } else {
      leadership.submit(held.command, callback);
    }
  }

  private void completePart(BatchedReads.Batch<HeldCommand> batch) {
    if (--pendingCount == 0) {
      batch.reservation().releaseBytes();
      context.turns().requestTurn();
    }
  }

  private void scheduleExpiry() {
    if (queue.getRequestCount() > 0) {
      expiryTimer.runWithin(MAX_QUEUED_NANOS / 4);
    }
  }

  private void refuseExpired() {
    refuseCommands(held -> getHeldNanos(held) > MAX_QUEUED_NANOS, QUEUE_IS_LONG);
    scheduleExpiry();
  }

  private void refuseCommands(Predicate<HeldCommand> predicate, CommandResult refusal) {
    queue.removeRequests(predicate).forEach(held -> held.complete(refusal));
  }

  private long getHeldNanos(HeldCommand held) {
    return context.loop().getNanoTime() - held.arrivalNanos;
  }
}
