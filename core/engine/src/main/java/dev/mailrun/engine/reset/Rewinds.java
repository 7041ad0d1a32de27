package dev.mailrun.engine.reset;

import static dev.mailrun.protocol.KeyScheme.KEY_SCHEME_POSITION;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.deadletter.LastReads;
import dev.mailrun.engine.deadletter.ReadSearches;
import dev.mailrun.engine.deadletter.Withdrawal;
import dev.mailrun.engine.format.ResetState;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.format.StoredReset;
import dev.mailrun.engine.history.DiscardedEntries;
import dev.mailrun.engine.keyscheme.KeySchemes;
import dev.mailrun.engine.random.DiscardedDraws;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.Scopes;
import dev.mailrun.engine.wait.EventDeadlines;
import dev.mailrun.protocol.CodecRecord;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.ResetRun;
import java.util.List;

/** Takes the history and the mailbox of an open run back to the position of a plan. */
final class Rewinds {
  /** The first version whose workers know {@code Task.reset_count}, and so keep the keys. */
  private static final int MIN_WORKER_PROTOCOL_VERSION = 4;

  private Rewinds() {}

  static void rewindRun(
      Run run, ResetPlan plan, ResetRun request, Failure failure, LogContext context) {
    RunRecord.Builder record = run.record;
    List<HistoryEntry> discarded = plan.getDiscarded();
    StepGroup group = plan.getRetainedGroup();
    // A replay passes the retained steps, so what preceded or accompanied them stands.
    int retainedCount = group == null ? 0 : group.endPosition() - plan.getPosition();
    ResetVersions.recordReset(run, plan, request, context);
    DiscardedDraws.recordReset(run, discarded, context);
    PriorStates.restoreLabels(run, record.getPriorState());
    record.clearPriorState();
    PriorStates.removeStatusValue(run, plan.getPosition() + retainedCount);
    for (HistoryEntry entry : discarded.subList(retainedCount, discarded.size()).reversed()) {
      PriorStates.restoreState(run, entry);
      Withdrawal.withdrawRead(run, entry);
    }
    if (plan.getPosition() == 0 && !discarded.isEmpty()) {
      // Only its entries have shown that a run of 0.1.0 has keys by position.
      KeySchemes.recordCommit(
          run, CommitTask.newBuilder().setKeyScheme(KEY_SCHEME_POSITION).build());
    }
    run.history.truncate(plan.getPosition());
    Scopes.truncateIndex(run, HistoryTail.MAX_ITEM_COUNT);
    if (group != null) {
      if (discarded.getFirst().getPriorState().hasLabels()) {
        record.getPriorStateBuilder().setLabels(discarded.getFirst().getPriorState().getLabels());
      }
      for (HistoryEntry entry : group.createFirstRound()) {
        run.history.append(entry.toBuilder(), List.of(), entry.getRecordedAt());
      }
    }
    if (record.hasCodec()) {
      limitPositions(record.getCodecBuilder(), run.history.getLength());
    }
    record
        .clearLastCommitId()
        .clearDecodeFailureBuilds()
        .setMinWorkerProtocolVersion(
            Math.max(record.getMinWorkerProtocolVersion(), MIN_WORKER_PROTOCOL_VERSION));
    // A hold keeps the names open that are reopened, or whose time has passed since the failure.
    EventDeadlines.recordPresentHold(run, context);
    recordReset(run, plan, request, failure, context);
    if (!LastReads.restoreInheritedRead(run, plan.getPosition())
        && context.rules().restoresWholeState()
        && discarded.stream().anyMatch(Withdrawal::isRead)) {
      ReadSearches.beginSearch(run, context);
    }
  }

  /** The entries from {@code length} on are written anew, by the latest rules. */
  private static void limitPositions(CodecRecord.Builder codec, int length) {
    codec
        .setFirstPosition(Math.min(codec.getFirstPosition(), length))
        .setEarlierLength(Math.min(codec.getEarlierLength(), length));
    if (codec.hasPrevious()) {
      limitPositions(codec.getPreviousBuilder(), length);
    }
  }

  private static void recordReset(
      Run run, ResetPlan plan, ResetRun request, Failure failure, LogContext context) {
    int number = run.getResetCount() + 1;
    ResetState.Builder state = run.record.getResetBuilder().setCount(number);
    if (request.getNewIdempotencyKeys()) {
      state.setKeyResetNumber(number);
    }
    StoredReset.Builder reset = StoredReset.newBuilder().setRequestToken(request.getRequestToken());
    reset
        .setFailure(
            run.payloads.replaceFailure(
                reset.getFailure(), failure.toBuilder().clearStackTrace().build()))
        .getDescriptionBuilder()
        .setNumber(number)
        .setResetAt(context.now())
        .setPosition(plan.getPosition())
        .setDiscardedCount(plan.getDiscarded().size())
        .setForced(request.getForce())
        .setNewIdempotencyKeys(request.getNewIdempotencyKeys());
    DiscardedEntries.addReset(run.record, run.payloads, reset, plan.getDiscarded());
  }
}
