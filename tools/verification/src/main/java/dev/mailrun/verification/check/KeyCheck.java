package dev.mailrun.verification.check;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_EVENT_CLOSED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_INVALID_ARGUMENT;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_KEY_NOT_FOUND;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_QUEUED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAVAILABLE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNKNOWN;

import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.KeyAnswer;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.verification.key.KeyChecker;
import dev.mailrun.verification.key.KeyHistory;
import dev.mailrun.verification.promise.Promise;
import dev.mailrun.verification.trace.KeyObservation;
import dev.mailrun.verification.trace.KeyReadBack;
import dev.mailrun.verification.trace.KeySend;
import dev.mailrun.verification.trace.TraceRecord;
import dev.mailrun.verification.trace.TraceRecord.KindCase;
import java.util.Comparator;
import java.util.List;

/** Checks the records of one key with {@link KeyChecker}. The trace's run ID is the key. */
final class KeyCheck extends RunCheck {
  private final KeyHistory history = new KeyHistory();

  KeyCheck(RunTrace run, Findings findings) {
    super(run, findings);
  }

  @Override
  void checkRun() {
    List<TraceRecord> readBacks = run.getRecords(KindCase.KEY_READ_BACK);
    if (!expect(Promise.PROGRESS, !readBacks.isEmpty(), "has an open run or a queued event")) {
      return;
    }
    run.getRecords(KindCase.KEY_SEND).stream()
        .sorted(Comparator.comparingLong(TraceRecord::getInvokedMicros))
        .forEach(this::addAttempt);
    run.getRecords(KindCase.KEY_OBSERVATION).forEach(this::addObservation);
    KeyReadBack readBack = readBacks.getLast().getKeyReadBack();
    for (KeyReadBack.Mailbox mailbox : readBack.getMailboxesList()) {
      history.mailboxes.put(
          mailbox.getRunId(),
          mailbox.getReferenceIdsList().stream().map(this::identifyEvent).toList());
    }
    readBack
        .getDeadLettersList()
        .forEach(
            letter ->
                history.addDeadLetter(
                    identifyEvent(letter.getReferenceId()), letter.getRefusedByRunId()));
    KeyChecker.checkHistory(
        history,
        (rule, holds, violation) ->
            findings.expect(Promise.valueOf("KEY_" + rule), holds, run.getRunId(), violation));
  }

  private KeyHistory.EventId identifyEvent(String referenceId) {
    return new KeyHistory.EventId(run.getRunId(), referenceId);
  }

  private void addAttempt(TraceRecord record) {
    KeySend send = record.getKeySend();
    ResultCode code =
        switch (record.getAnswer()) {
          case ANSWER_ACCEPTED -> RESULT_CODE_ACCEPTED;
          case ANSWER_QUEUED -> RESULT_CODE_QUEUED;
          case ANSWER_DUPLICATE -> RESULT_CODE_DUPLICATE;
          case ANSWER_KEY_NOT_FOUND -> RESULT_CODE_KEY_NOT_FOUND;
          case ANSWER_EVENT_CLOSED -> RESULT_CODE_EVENT_CLOSED;
          case ANSWER_RETRY_LATER -> RESULT_CODE_UNAVAILABLE;
          case ANSWER_UNKNOWN -> RESULT_CODE_UNKNOWN;
          default -> RESULT_CODE_INVALID_ARGUMENT;
        };
    expect(
        Promise.KEY_REFUSALS,
        code != RESULT_CODE_INVALID_ARGUMENT,
        "got an unexpected answer",
        record);
    var attempt = new KeyHistory.Attempt(record.getInvokedMicros(), send.getBuffer());
    attempt.answeredAt = record.getTimeMicros();
    attempt.result =
        CommandResult.newBuilder()
            .setCode(code)
            .setSequence(send.getSequence())
            .setConflict(send.getConflict())
            .setKey(
                KeyAnswer.newBuilder()
                    .setRunId(send.getRunId())
                    .setSubscriberCount(send.getSubscriberCount()))
            .build();
    history.listAttempts(identifyEvent(send.getReferenceId())).add(attempt);
  }

  private void addObservation(TraceRecord record) {
    KeyObservation observation = record.getKeyObservation();
    if (!observation.getSubscribes()) {
      history.claimantIds.add(observation.getRunId());
    }
    KeyHistory.Tenure tenure =
        history.tenures.computeIfAbsent(
            observation.getRunId() + "/" + observation.getTryNumber(),
            _ ->
                new KeyHistory.Tenure(
                    observation.getRunId(), run.getRunId(), observation.getSubscribes()));
    long time = record.getTimeMicros();
    switch (observation.getPoint()) {
      case POINT_CALLED -> tenure.calledAt = Math.min(tenure.calledAt, time);
      case POINT_JOINED -> tenure.joinedAt = Math.min(tenure.joinedAt, time);
      case POINT_REFUSED -> tenure.refusedAt = Math.min(tenure.refusedAt, time);
      case POINT_LEAVING -> tenure.leavingAt = Math.min(tenure.leavingAt, time);
      case POINT_RELEASED -> tenure.releasedAt = Math.min(tenure.releasedAt, time);
      case UNRECOGNIZED -> throw new IllegalArgumentException("The trace is of a later release");
    }
  }
}
