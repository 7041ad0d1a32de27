package dev.mailrun.verification.check;

import dev.mailrun.verification.trace.Answer;
import dev.mailrun.verification.trace.KeyObservation.Point;
import dev.mailrun.verification.trace.KeyReadBack;
import dev.mailrun.verification.trace.TraceRecord;

/**
 * The trace of a correct key, which tests damage. Event "a" is buffered for the first holder, which
 * also accepts "b". A repeat of "b" arrives while the second holder has the key.
 */
final class SampleKeyTrace {
  private final SampleTrace trace;
  private final String key;

  final TraceRecord.Builder repeat;
  final TraceRecord.Builder secondJoin;
  final KeyReadBack.Mailbox.Builder firstMailbox;
  final KeyReadBack.Mailbox.Builder secondMailbox;

  SampleKeyTrace(SampleTrace trace, String key) {
    this.trace = trace;
    this.key = key;
    addSend(100, Answer.ANSWER_QUEUED, "a").getKeySendBuilder().setBuffer(true);
    addObservation(200, "first", Point.POINT_CALLED);
    addObservation(210, "first", Point.POINT_JOINED);
    TraceRecord.Builder sendB = addSend(300, Answer.ANSWER_ACCEPTED, "b");
    sendB.getKeySendBuilder().setRunId("first").setSequence(2);
    addObservation(400, "first", Point.POINT_LEAVING);
    addObservation(350, "second", Point.POINT_CALLED);
    secondJoin = addObservation(500, "second", Point.POINT_JOINED);
    repeat = addSend(600, Answer.ANSWER_DUPLICATE, "b");
    repeat.getKeySendBuilder().setRunId("first").setSequence(2);
    addObservation(700, "second", Point.POINT_LEAVING);
    KeyReadBack.Builder readBack =
        trace.addRequest(900, 910, Answer.ANSWER_ACCEPTED).setRunId(key).getKeyReadBackBuilder();
    firstMailbox =
        readBack.addMailboxesBuilder().setRunId("first").addReferenceIds("a").addReferenceIds("b");
    secondMailbox = readBack.addMailboxesBuilder().setRunId("second");
  }

  TraceRecord.Builder addSend(long invokedMillis, Answer answer, String referenceId) {
    TraceRecord.Builder send = trace.addRequest(invokedMillis, invokedMillis + 5, answer);
    send.setRunId(key).getKeySendBuilder().setReferenceId(referenceId);
    return send;
  }

  TraceRecord.Builder addObservation(long millis, String runId, Point point) {
    TraceRecord.Builder record = trace.addRequest(0, millis, Answer.ANSWER_UNKNOWN).setRunId(key);
    record.getKeyObservationBuilder().setRunId(runId).setPoint(point);
    return record;
  }
}
