package dev.mailrun.server.partition;

import dev.mailrun.engine.cache.ItemPrefetch;
import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.item.CodecMarks;
import dev.mailrun.engine.outbox.Delivery;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.FindReceiver;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Delivers the commands that runs address to other runs. A command is repeated until its answer is
 * recorded; the receiver deduplicates it. A send to an existing run first looks up its receiver,
 * and leaves only once the sender's log has that instance.
 *
 * <p>Each destination partition is a group of the queue, so an unavailable one delays no other. A
 * run is in group 0 until it is loaded, which reveals its destination. Each start of a batch of
 * children counts toward its own destination until it is answered.
 */
final class OutboxService extends DueIndexService {
  private static final int MAX_TOKENS_IN_FLIGHT = 512;

  private record Attempt(Command command, int group, int tokenCount, int reservedBytes) {
    int getSizeBytes() {
      return command.getSerializedSize();
    }
  }

  private final CommandRouter router;
  private final DestinationBudget destinations;

  OutboxService(Leadership leadership, CommandRouter router, DestinationBudget destinations) {
    super(
        leadership,
        Table.OUTBOX,
        Scheduler.WorkClass.DELIVERY,
        limitTokens(leadership, MAX_TOKENS_IN_FLIGHT));
    this.router = router;
    this.destinations = destinations;
  }

  @Override
  boolean hasRoom(int group) {
    return super.hasRoom(group) && destinations.hasRoom(group);
  }

  @Override
  void handle(RunHandle run, Job job) {
    ItemPrefetch prefetch = leadership.getEngine().createDeliveryPrefetch(run);
    leadership.loadItems(
        ReadBudget.Purpose.DELIVERY, prefetch, reservation -> sendDelivery(run, reservation, job));
  }

  private void sendDelivery(RunHandle run, ReadBudget.Reservation reservation, Job job) {
    Delivery delivery = leadership.isActive() ? leadership.getEngine().getNextDelivery(run) : null;
    if (delivery == null) {
      // The run or the leadership ended while the items were loaded.
      reservation.releaseBytes();
      job.complete(run, true);
      return;
    }
    job.holdTokens(0, 0);
    Query lookup = delivery.lookup();
    if (lookup != null) {
      reservation.releaseBytes();
      findReceiver(run, delivery, lookup, job);
      return;
    }
    List<Attempt> attempts = admitCommands(delivery, reservation);
    reservation.shrinkTo(
        destinations.isExhausted() ? attempts.stream().mapToInt(Attempt::getSizeBytes).sum() : 0);
    if (attempts.isEmpty()) {
      job.deferToGroup(run, getDestinationGroup(delivery.command().getRunId()));
      return;
    }
    Map<String, CommandResult> answersByRunId = new LinkedHashMap<>();
    int firstSlot = leadership.getReplica().getSlots().firstSlot();
    // The receiver may be at version 4 before this partition, which knows no sender's codec until
    // then.
    boolean hasCodecMarks = leadership.getEngine().getContext().rules().storesCodecMarks();
    for (Attempt attempt : attempts) {
      Command command =
          hasCodecMarks ? attempt.command() : CodecMarks.markCommand(attempt.command());
      router.submit(
          leadership.getDependencies().addPosition(command, firstSlot),
          answer -> {
            answersByRunId.put(attempt.command().getRunId(), answer);
            addTokensInFlight(attempt.group(), -attempt.tokenCount());
            destinations.addHeldBytes(attempt.group(), -attempt.reservedBytes());
            destinations.recordAttempt(attempt.group(), isFinal(answer));
            reservation.shrinkBy(attempt.getSizeBytes());
            leadership.getContext().turns().requestTurn();
            if (answersByRunId.size() == attempts.size()) {
              reservation.releaseBytes();
              // Unsent commands must not wait in the group of another destination.
              boolean isPartial = attempts.size() < delivery.commands().size();
              job.holdTokens(isPartial ? 0 : attempt.group(), attempt.tokenCount());
              recordAnswers(run, delivery, answersByRunId, job);
            }
          });
    }
  }

  private void findReceiver(RunHandle run, Delivery delivery, Query lookup, Job job) {
    int group = getDestinationGroup(lookup.getRunId());
    if (!hasRoom(group)) {
      job.deferToGroup(run, group);
      return;
    }
    job.holdTokens(group, 1);
    router.query(
        lookup,
        answer -> {
          if (answer.hasReceiver()) {
            leadership.submit(
                delivery.createBinding(run.getRunId(), answer.getReceiver()),
                result -> job.complete(run, !Results.isRetryable(result)));
          } else {
            job.complete(run, false);
          }
        });
  }

  /** Takes tokens for the commands whose destinations have room. A later job sends the others. */
  private List<Attempt> admitCommands(Delivery delivery, ReadBudget.Reservation reservation) {
    List<Attempt> attempts = new ArrayList<>();
    for (Command command : delivery.commands()) {
      int group = getDestinationGroup(command.getRunId());
      int tokenCount = 1 + leadership.getScheduler().chargeBytes(command.getSerializedSize());
      int reservedBytes = reservation.isEmpty() ? 0 : command.getSerializedSize();
      if (!hasRoom(group)) {
        continue;
      }
      if (destinations.needsProbe(group, reservedBytes)) {
        probeDestination(group, command.getRunId());
      } else {
        addTokensInFlight(group, tokenCount);
        destinations.addHeldBytes(group, reservedBytes);
        attempts.add(new Attempt(command, group, tokenCount, reservedBytes));
      }
    }
    return attempts;
  }

  /** The group has no room until the leader of {@code runId} answers, or the query times out. */
  private void probeDestination(int group, String runId) {
    destinations.beginProbe(group);
    router.query(
        Query.newBuilder()
            .setRunId(runId)
            .setFindReceiver(FindReceiver.getDefaultInstance())
            .build(),
        answer -> {
          destinations.endProbe(group, answer.hasReceiver());
          leadership.getContext().turns().requestTurn();
        });
  }

  private int getDestinationGroup(String runId) {
    return 1 + router.getPartitionIndex(runId);
  }

  private void recordAnswers(
      RunHandle run, Delivery delivery, Map<String, CommandResult> answersByRunId, Job job) {
    boolean needsRetry = answersByRunId.values().removeIf(answer -> !isFinal(answer));
    if (answersByRunId.isEmpty()) {
      job.complete(run, false);
    } else {
      leadership.submit(
          delivery.createCompletion(run.getRunId(), answersByRunId),
          result -> job.complete(run, !needsRetry && !Results.isRetryable(result)));
    }
  }

  /**
   * Unless a key gives it, a denial concerns this node's token, which differs between nodes while
   * it is replaced.
   */
  private static boolean isFinal(CommandResult answer) {
    return !Results.isRetryable(answer)
        && answer.getCode() != ResultCode.RESULT_CODE_UNAUTHENTICATED
        && (answer.getCode() != ResultCode.RESULT_CODE_PERMISSION_DENIED || answer.hasKey());
  }
}
