package dev.mailrun.engine.deadletter;

import static dev.mailrun.protocol.DeadLetterCause.DEAD_LETTER_CAUSE_UNDECODABLE;
import static dev.mailrun.protocol.DeadLetterCause.DEAD_LETTER_CAUSE_UNFINISHED;
import static dev.mailrun.protocol.DeadLetterCause.DEAD_LETTER_CAUSE_UNREAD;
import static dev.mailrun.protocol.EventState.EVENT_STATE_DEAD_LETTER;
import static dev.mailrun.protocol.EventState.EVENT_STATE_READ;
import static dev.mailrun.protocol.MarkerKind.MARKER_KIND_DECODE_FAILURE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_EVENT_NOT_FOUND;

import dev.mailrun.engine.context.LogContext;
import dev.mailrun.engine.format.DecodeFailure;
import dev.mailrun.engine.format.LastReadOrBuilder;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.format.StoredEvent;
import dev.mailrun.engine.mailbox.Mailbox;
import dev.mailrun.engine.record.Identifiers;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.record.RunResults;
import dev.mailrun.engine.time.Millis;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.CompletedSteps;
import dev.mailrun.protocol.DeadLetterCause;
import dev.mailrun.protocol.DeadLetterDetail;
import dev.mailrun.protocol.MarkerEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counts, describes and acknowledges the dead letters of a run. {@link UnreadEvents#getState}
 * decides which events they are.
 *
 * <p>An undecodable event is the only dead letter that an open run can have, besides those of a
 * key. It counts as unread in the quota until it is acknowledged, because continue-as-new does not
 * delete its payload.
 */
public final class DeadLetters {
  private static final int MAX_DECODE_ERROR_CODE_POINTS = 300;

  private DeadLetters() {}

  /** Counts {@code letterCount} new dead letters, of which none precedes {@code firstSequence}. */
  public static void addToCount(Run run, long firstSequence, long letterCount) {
    run.record
        .setFirstDeadLetterSequence(Math.min(getFirstSequence(run), firstSequence))
        .setDeadLetterCount(run.record.getDeadLetterCount() + letterCount);
  }

  /** Returns a lower bound of the sequences of the unacknowledged dead letters. */
  public static long getFirstSequence(Run run) {
    long recorded = run.record.getFirstDeadLetterSequence();
    return Math.min(
        recorded == 0 ? Long.MAX_VALUE : recorded, run.record.getReadPrefixLength() + 1);
  }

  /** Sets {@code first_dead_letter_sequence} after a change, exactly if dead letters remain. */
  public static void updateFirstSequence(Run run, LogContext context) {
    if (context.rules().tracksFirstDeadLetter()) {
      run.record.setFirstDeadLetterSequence(
          run.record.getDeadLetterCount() == 0 ? 0 : getFirstSequence(run));
    }
  }

  /** Lets {@link #recordDecodeFailure} copy payloads without decoding a block for each. */
  public static void preloadUndecodablePayloads(Run run, CommitTask commit) {
    List<Long> sequences = listUndecodableSequences(commit);
    if (!sequences.isEmpty()) {
      run.mailbox.preloadSealedPayloads(sequences);
    }
  }

  static List<Long> listUndecodableSequences(CommitTask commit) {
    List<Long> sequences = new ArrayList<>();
    for (int index = 0; index < commit.getEntriesCount(); index++) {
      MarkerEntry marker = commit.getEntries(index).getMarker();
      if (marker.getKind() == MARKER_KIND_DECODE_FAILURE) {
        sequences.add(marker.getValue());
      }
    }
    return sequences;
  }

  /** Makes a dead letter of the event that {@code marker} reports, if it is a decoding failure. */
  public static void recordDecodeFailure(Run run, MarkerEntry marker, LogContext context) {
    long sequence = marker.getValue();
    if (marker.getKind() != MARKER_KIND_DECODE_FAILURE || !run.mailbox.hasEvent(sequence)) {
      return;
    }
    StoredEvent event = run.mailbox.getEvent(sequence);
    if (event.getState() != EVENT_STATE_READ
        || event.getPayload().getPurged()
        || Mailbox.isChildOutcomeName(event.getName())) {
      return;
    }
    var failure =
        DecodeFailure.newBuilder()
            .setMessage(
                Identifiers.truncateText(
                    marker.getFailure().getMessage(), MAX_DECODE_ERROR_CODE_POINTS))
            .setGeneration(run.record.getGeneration());
    if (marker.hasCompletedSteps()) {
      failure.setCompletedSteps(marker.getCompletedSteps());
    }
    if (context.rules().recordsStepsSequence()) {
      failure.setStepsSequence(LastReads.findStepsSequence(run, sequence, event));
    }
    run.mailbox.setEvent(
        sequence, event.toBuilder().setState(EVENT_STATE_DEAD_LETTER).setDecodeFailure(failure));
    LastReads.recordUndecodable(run, sequence, event);
    addToCount(run, sequence, 1);
    long quotaBytes = Mailbox.computeQuotaBytes(event);
    run.record
        .setUnreadBytes(run.record.getUnreadBytes() + quotaBytes)
        .setReadBytes(Math.max(run.record.getReadBytes() - quotaBytes, 0));
  }

  /** Returns the event with {@code sequence}, or null unless it is a dead letter. */
  static @Nullable StoredEvent findDeadLetter(Run run, long sequence) {
    StoredEvent event = run.mailbox.hasEvent(sequence) ? run.mailbox.getEvent(sequence) : null;
    return event != null && UnreadEvents.getState(run, sequence, event) == EVENT_STATE_DEAD_LETTER
        ? event
        : null;
  }

  public static boolean isUnacknowledged(Run run, long sequence, StoredEvent event) {
    return !event.getAcknowledged()
        && UnreadEvents.getState(run, sequence, event) == EVENT_STATE_DEAD_LETTER;
  }

  static DeadLetterCause getCause(Run run, StoredEvent letter) {
    if (letter.hasDecodeFailure()) {
      return DEAD_LETTER_CAUSE_UNDECODABLE;
    }
    // A termination stores DEAD_LETTER for an event that was read under state machine version 1.
    boolean received =
        letter.getState() == EVENT_STATE_READ
            ? !LastReads.getRead(run).getDrainIncomplete()
            : letter.getState() == EVENT_STATE_DEAD_LETTER && run.record.getTerminated();
    return received || letter.getUnfinished() || letter.getDeliveryUnknown()
        ? DEAD_LETTER_CAUSE_UNFINISHED
        : DEAD_LETTER_CAUSE_UNREAD;
  }

  public static DeadLetterDetail describeDeadLetter(Run run, long sequence, StoredEvent letter) {
    DeadLetterDetail.Builder detail =
        DeadLetterDetail.newBuilder()
            .setCause(getCause(run, letter))
            .setDecodeError(letter.getDecodeFailure().getMessage())
            .setRefusedByRunId(letter.getRefusedByRunId());
    LastReadOrBuilder read = LastReads.getRead(run);
    CompletedSteps steps =
        Mailbox.isInRead(read, sequence, letter)
            ? read.getCompletedSteps()
            : getStoredSteps(run, letter);
    if (steps.getCount() > 0) {
      detail.setCompletedSteps(steps);
    }
    if (Resends.isPending(letter) || Resends.isAccepted(letter)) {
      detail
          .setResentToRunId(letter.getResend().getTargetRunId())
          .setResentSequence(letter.getResend().getAnswer().getSequence());
    }
    return detail.build();
  }

  private static CompletedSteps getStoredSteps(Run run, StoredEvent letter) {
    long stepsSequence = letter.getDecodeFailure().getStepsSequence();
    StoredEvent source =
        run.mailbox.hasEvent(stepsSequence) ? run.mailbox.getEvent(stepsSequence) : letter;
    return source.getDecodeFailure().getCompletedSteps();
  }

  static CommandResult acknowledgeDeadLetter(Run run, long sequence, LogContext context) {
    StoredEvent letter = findDeadLetter(run, sequence);
    if (letter == null) {
      return createNotFound(run, sequence);
    }
    if (Resends.isPending(letter)) {
      return Resends.createAlreadyResent(run, letter, context);
    }
    if (!letter.getAcknowledged()) {
      markAcknowledged(run, sequence, letter.toBuilder(), context);
      if (context.rules().tracksAcknowledgements()) {
        run.record.setAcknowledgedAt(context.now());
      }
    }
    return RunResults.createSuccess(run);
  }

  static void markAcknowledged(
      Run run, long sequence, StoredEvent.Builder letter, LogContext context) {
    RunRecord.Builder record = run.record;
    if (letter.hasDecodeFailure()) {
      long quotaBytes = Mailbox.computeQuotaBytes(letter);
      record.setUnreadBytes(record.getUnreadBytes() - quotaBytes);
      if (letter.getDecodeFailure().getGeneration() == record.getGeneration()) {
        record.setReadBytes(record.getReadBytes() + quotaBytes);
      } else {
        letter.setPayload(run.payloads.purge(letter.getPayload()));
      }
    }
    if (run.isKey()) {
      record.setUnreadBytes(record.getUnreadBytes() - Mailbox.computeQuotaBytes(letter));
      record
          .getKeyRecordBuilder()
          .setKeptUntil(Millis.addSaturated(context.now(), context.policy().getRunRetentionMs()));
      letter.setPayload(run.payloads.purge(letter.getPayload()));
    }
    // The purge of the history has skipped this payload, and does not return to it.
    if (record.getHistoryPurged() && context.rules().tracksAcknowledgements()) {
      letter.setPayload(run.payloads.purge(letter.getPayload()));
    }
    run.mailbox.setEvent(sequence, letter.setAcknowledged(true));
    record.setDeadLetterCount(record.getDeadLetterCount() - 1);
  }

  static CommandResult createNotFound(Run run, long sequence) {
    return RunResults.createRefusal(
        RESULT_CODE_EVENT_NOT_FOUND, "The run has no dead letter with sequence " + sequence, run);
  }
}
