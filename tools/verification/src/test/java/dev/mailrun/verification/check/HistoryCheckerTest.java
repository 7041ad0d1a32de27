package dev.mailrun.verification.check;

import static dev.mailrun.verification.check.SampleTrace.WORKER_PID;
import static dev.mailrun.verification.check.SampleTrace.createEvent;
import static dev.mailrun.verification.check.SampleTrace.getEvent;
import static dev.mailrun.verification.check.SampleTrace.getOutcome;
import static dev.mailrun.verification.check.SampleTrace.setTimes;
import static dev.mailrun.verification.trace.Answer.ANSWER_ACCEPTED;
import static dev.mailrun.verification.trace.Answer.ANSWER_RETRY_LATER;
import static dev.mailrun.verification.trace.Answer.ANSWER_RUN_CLOSED;
import static dev.mailrun.verification.trace.Answer.ANSWER_RUN_NOT_FOUND;
import static dev.mailrun.verification.trace.Answer.ANSWER_UNEXPECTED;
import static dev.mailrun.verification.trace.Answer.ANSWER_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.verification.promise.Promise;
import dev.mailrun.verification.trace.Answer;
import dev.mailrun.verification.trace.BackupAttempt;
import dev.mailrun.verification.trace.Conventions;
import dev.mailrun.verification.trace.Event;
import dev.mailrun.verification.trace.Fault;
import dev.mailrun.verification.trace.Outcome;
import dev.mailrun.verification.trace.Status;
import dev.mailrun.verification.trace.TraceRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** Shows that a correct trace passes every check, and that each check fails on a damaged one. */
class HistoryCheckerTest {
  private static final int RUN_SLOT = Slots.computeSlot("run");

  @Test
  void correctTracePassesAndExercisesEveryPromise(@TempDir Path directory) throws IOException {
    var trace = new SampleTrace();
    trace.addParkedRead();
    trace.addContinuation();
    new SampleKeyTrace(trace, "key");
    addRecord(trace, "order").setOrder(new SampleOrderTrace().order);
    addBackup(trace).setIsTaken(true).setHasFile(true).setIsVerified(true);
    trace.addOversizedSend();
    trace.addFault(Fault.Scope.RETURN, 1_530, 1_530);
    trace.addWorkerFault(WORKER_PID, 1_061, 1_061).addRepeatedAttempt();

    Findings findings = trace.checkThroughFiles(directory);

    assertThat(findings.hasViolations()).isFalse();
    assertThat(Promise.values()).allMatch(promise -> findings.getCheckCount(promise) > 0);
  }

  @Test
  void emptyTraceFails(@TempDir Path directory) throws IOException {
    var trace = new SampleTrace();
    trace.records.clear();

    assertThat(trace.checkThroughFiles(directory).getViolationCount(Promise.PROGRESS)).isOne();
  }

  @TestFactory
  List<DynamicTest> damagedBackupsAndOrdersFail() {
    return List.of(
        expectViolation("BACKUPS", "a backup fails", t -> addBackup(t).setIsTaken(true)),
        expectViolation("BACKUPS", "no backup follows", t -> addBackup(t).setIsRequired(true)),
        expectViolation(
            "BACKUPS", "a failed backup has left a file", t -> addBackup(t).setHasFile(true)),
        expectViolation(
            "PROGRESS",
            "its client has not finished",
            t -> addRecord(t, "order").getOrderBuilder().addChangesBuilder()),
        expectViolation(
            "FEED",
            "the feed has",
            t -> {
              addRecord(t, "order").setOrder(new SampleOrderTrace().order);
              addRecord(t, "order").getOrderBuilder().addChangesBuilder().setKind("closed");
            }));
  }

  private static TraceRecord.Builder addRecord(SampleTrace trace, String runId) {
    return trace.addRequest(1, 1, Answer.ANSWER_UNKNOWN).setRunId(runId);
  }

  private static BackupAttempt.Builder addBackup(SampleTrace trace) {
    trace.checkedRunId = Conventions.BACKUPS_RUN_ID;
    return addRecord(trace, Conventions.BACKUPS_RUN_ID).getBackupBuilder();
  }

  @TestFactory
  List<DynamicTest> damagedSendsFail() {
    return List.of(
        expectViolation("P1", "acknowledged event is lost", t -> t.getFinalState().removeEvents(1)),
        expectViolation(
            "P1", "acknowledged event has changed", t -> getEvent(t.sendB).setSequence(3)),
        expectViolation(
            "P1", "acknowledged event has changed", t -> getEvent(t.sendA).setPayloadChecksum(0)),
        expectViolation("P1", "started run is lost", t -> t.getFinalState().clear()),
        expectViolation("P2", "reference ID stored twice", t -> t.addStoredEvent("a", 1_092)),
        expectViolation("P2", "reference ID accepted twice", t -> t.addCopy(t.sendA)),
        expectViolation(
            "P2", "duplicate has another sequence", t -> getEvent(t.duplicate).setSequence(2)),
        expectViolation(
            "P2", "wrong conflict", t -> t.duplicate.getSendBuilder().setConflict(true)),
        expectViolation("P2", "wrong conflict", t -> getEvent(t.duplicate).setPayloadChecksum(0)),
        expectViolation(
            "P3", "event was sent after the mailbox had closed", t -> t.addStoredEvent("d", 1_600)),
        expectViolation("P3", "run was open", t -> setTimes(t.sendAfterClose, 1_200, 1_210)),
        expectViolation("P8", "run exists", t -> t.sendAfterClose.setAnswer(ANSWER_RUN_NOT_FOUND)),
        expectViolation("P8", "sequence was already taken", t -> getEvent(t.sendB).setSequence(1)),
        expectViolation("P8", "stale run status", t -> setTimes(t.duplicate, 1_600, 1_610)),
        expectViolation(
            "ANSWERS",
            "refused reference ID is stored",
            t -> t.duplicate.setAnswer(ANSWER_RUN_CLOSED)),
        expectViolation(
            "ANSWERS", "stored event was refused", t -> t.sendB.setAnswer(ANSWER_RETRY_LATER)),
        expectViolation(
            "ANSWERS", "unexpected refusal", t -> t.sendAfterClose.setAnswer(ANSWER_UNEXPECTED)),
        expectViolation("ANSWERS", "start refused", t -> t.start.setAnswer(ANSWER_UNEXPECTED)),
        expectViolation("ANSWERS", "read refused", t -> t.read.setAnswer(ANSWER_UNEXPECTED)),
        expectViolation("SEQUENCES", "gap before event", t -> t.getStoredEvent(2).setSequence(3)),
        expectViolation(
            "SEQUENCES", "event was acknowledged before", t -> setTimes(t.sendB, 1_015, 1_020)),
        expectViolation(
            "CLUSTER_TIME",
            "event is stamped after",
            t -> t.getStoredEvent(2).setAcceptedMillis(1_081)));
  }

  @TestFactory
  List<DynamicTest> damagedWaitsFail() {
    return List.of(
        expectViolation(
            "P4",
            "handler saw another outcome",
            t -> getOutcome(t.addCopy(t.receipt)).clear().setKind(Outcome.Kind.KIND_TIMEOUT)),
        expectViolation(
            "P4",
            "handler saw another outcome",
            t -> getOutcome(t.receipt).setEvents(0, createEvent("b", 2))),
        expectViolation(
            "P4",
            "handler saw another outcome",
            t -> getOutcome(t.timeout).setDeadlineMillis(1_501)),
        expectViolation("P4", "outcome is not recorded", t -> t.getFinalState().removeHistory(2)),
        expectViolation("P4", "outcome never reached a handler", t -> t.removeRecord(t.timeout)),
        expectViolation(
            "P4", "history entry does not belong", t -> t.getFinalState().addHistoryBuilder()),
        expectViolation(
            "P4",
            "outcome has an event that the mailbox lacks",
            t -> t.getStoredEvent(1).setAcceptedMillis(1_036)),
        expectViolation(
            "P5",
            "wait did not read the oldest",
            t -> t.getHistoryEntry(0).setEvents(0, createEvent("a", 3))),
        expectViolation(
            "P5", "wait did not read the oldest", HistoryCheckerTest::readFirstEventAgain),
        expectViolation(
            "P5",
            "closeMailbox did not return",
            t -> t.start.getStartBuilder().getOperationsBuilder(2).getCloseMailboxBuilder()),
        expectViolation("P6", "timeout fired early", t -> setTimes(t.timeout, 0, 1_499)),
        expectViolation(
            "P6", "timeout fired early", t -> t.getHistoryEntry(2).setRecordedMillis(1_499)),
        expectViolation("P6", "wrong deadline", t -> t.getHistoryEntry(2).setDeadlineMillis(1_499)),
        expectViolation(
            "P6", "deadline is earlier", t -> t.getHistoryEntry(0).setDeadlineMillis(1_124)),
        expectViolation("P6", "deadline is earlier", t -> setTimes(t.entry, 0, 1_026)),
        expectViolation(
            "P6",
            "event won against an open wait",
            t -> t.getStoredEvent(1).setAcceptedMillis(1_125)),
        expectViolation("P6", "event lost although", t -> t.addStoredEvent("payment", 1_499)),
        expectViolation(
            "P6",
            "event lost although",
            t -> setTimes(t.addStoredEvent("payment", 1_500), 1_490, 1_499)),
        expectViolation(
            "CLOSE_ON_TIMEOUT", "event was accepted, but", t -> t.addStoredEvent("payment", 1_505)),
        expectViolation(
            "CLOSE_ON_TIMEOUT", "event_closed before", t -> setTimes(t.latePayment, 1_490, 1_499)),
        expectViolation(
            "CLOSE_ON_TIMEOUT",
            "event_closed before",
            t -> getEvent(t.latePayment).setName("other")));
  }

  @TestFactory
  List<DynamicTest> damagedStepsFail() {
    return List.of(
        expectViolation(
            "STEPS",
            "idempotency key changed",
            t ->
                t.addCopy(t.stepAttempt)
                    .getObservationBuilder()
                    .getStepAttemptBuilder()
                    .setIdempotencyKey("other")),
        expectViolation(
            "STEPS",
            "idempotency key changed, or belongs to another",
            t -> t.addCopy(t.stepAttempt).getObservationBuilder().setIndex(0)),
        expectViolation(
            "STEPS", "history before step is lost", t -> t.getFinalState().clearHistory()),
        expectViolation("STEPS", "no attempt gave", t -> t.removeRecord(t.stepAttempt)),
        expectViolation(
            "STEPS",
            "handler went on with",
            t -> t.timeout.getObservationBuilder().setStepDigest(8)),
        expectViolation(
            "STEPS", "the run has a result", t -> t.getFinalState().getRunBuilder().setResult(8)),
        expectViolation(
            "STEPS",
            "the parent saw a result",
            t -> t.addCopy(t.finish).getObservationBuilder().setChildResult(8)));
  }

  @TestFactory
  List<DynamicTest> repeatsWithoutACauseFail() {
    return Stream.<Consumer<SampleTrace>>of(
            t -> t.addRepeatedAttempt(),
            t -> t.addRepeatedAttempt().setFails(true),
            t -> t.addWorkerFault(WORKER_PID + 2, 1_061, 1_061).addRepeatedAttempt(),
            t -> t.addWorkerFault(WORKER_PID + 1, 1_062, 1_063).addRepeatedAttempt(),
            t -> t.addWorkerFault(WORKER_PID, 1_063, 1_063).addRepeatedAttempt(),
            t -> t.addWorkerFault(WORKER_PID, 10, 59).addRepeatedAttempt(),
            t -> t.addFault(Fault.Scope.CRASH, 1_061, 1_061).addRepeatedAttempt(),
            t -> t.addZoneCut(new SlotRange(0, RUN_SLOT)).addRepeatedAttempt(),
            t -> t.addFault(Fault.Scope.CLIENTS, 1_063, 2_000).addRepeatedAttempt())
        .map(damage -> expectViolation("STEP_REPEATS", "step was repeated without", damage))
        .toList();
  }

  @TestFactory
  List<DynamicTest> lostOrRepeatedResendsFail() {
    return Stream.<Consumer<SampleTrace>>of(
            t -> t.addResend("x", ANSWER_ACCEPTED),
            t -> t.addResend("x", ANSWER_UNEXPECTED).addResentCopy("x"),
            t -> t.addResend("x", ANSWER_ACCEPTED).addResentCopy("y"),
            t -> t.addResend("x", ANSWER_ACCEPTED).addResentCopy("x").addResentCopy("y"),
            t ->
                t.addResend("x", ANSWER_ACCEPTED)
                    .addResend("y", ANSWER_ACCEPTED)
                    .addResentCopy("x"))
        .map(damage -> expectViolation("UNREAD_EVENTS", "dead letter was not re-sent", damage))
        .toList();
  }

  @TestFactory
  List<DynamicTest> damagedOrdersBranchesAndTotalsFail() {
    return List.of(
        expectViolation(
            "SEND_ORDER", "a later call overtook", t -> t.sendA.getSendBuilder().setCallNumber(3)),
        expectViolation(
            "VERSIONS",
            "two branches",
            t -> t.addWorkerFault(WORKER_PID, 1_061, 1_061).addRepeatedAttempt().setBranch(1)),
        expectViolation(
            "P4", "running total is not", t -> t.timeout.getObservationBuilder().setEventTotal(0)));
  }

  @TestFactory
  List<DynamicTest> damagedRunsFail() {
    return List.of(
        expectViolation(
            "UNREAD_EVENTS",
            "wrong state",
            t -> t.getStoredEvent(2).setState(Event.State.STATE_UNREAD)),
        expectViolation(
            "UNREAD_EVENTS",
            "wrong state",
            t -> t.getStoredEvent(2).setState(Event.State.STATE_READ)),
        expectViolation(
            "UNREAD_EVENTS",
            "wrong state",
            t -> t.getStoredEvent(2).setState(Event.State.STATE_DISCARDED)),
        expectViolation(
            "UNREAD_EVENTS",
            "wrong state",
            t -> t.getStoredEvent(1).setState(Event.State.STATE_DEAD_LETTER)),
        expectViolation(
            "UNREAD_EVENTS", "the listing of dead letters", t -> t.removeRecord(t.deadLetter)),
        expectViolation(
            "UNREAD_EVENTS",
            "follow-up run did not",
            t -> t.getStoredEvent(2).setState(Event.State.STATE_FORWARDED)),
        expectViolation("LIFECYCLE", "run was started twice", t -> t.addCopy(t.start)),
        expectViolation(
            "LIFECYCLE", "no request or handler", t -> setFinalStatus(t, Status.STATUS_CANCELLED)),
        expectViolation(
            "LIFECYCLE", "no request or handler", t -> setFinalStatus(t, Status.STATUS_FAILED)),
        expectViolation(
            "LIFECYCLE",
            "no request or handler",
            t -> t.addRequest(1_200, 1_210, ANSWER_ACCEPTED).getStopBuilder().setTerminate(true)),
        expectViolation("PROGRESS", "not closed", t -> setFinalStatus(t, Status.STATUS_PARKED)),
        expectViolation("PROGRESS", "was not read back", t -> t.removeRecord(t.readBack)));
  }

  @TestFactory
  List<DynamicTest> damagedRecoveriesAndLimitsFail() {
    return List.of(
        expectViolation(
            "PARKING",
            "run is parked although",
            t -> t.read.getReadBuilder().setStatus(Status.STATUS_PARKED)),
        expectViolation(
            "PARKING", "parked run shows no cause", t -> t.addParkedRead().setHasFailure(false)),
        expectViolation(
            "CONTINUE_AS_NEW",
            "generation did not read",
            t -> t.addContinuation().setRemainingCount(0)),
        expectViolation(
            "CONTINUE_AS_NEW",
            "generation did not read",
            t -> t.addContinuation().getEventBuilder().setSequence(0)),
        expectViolation(
            "LIMITS", "wrong payload limit", t -> t.sendB.getSendBuilder().setOversized(true)),
        expectViolation(
            "LIMITS", "wrong payload limit", t -> t.addOversizedSend().setOversized(false)),
        expectViolation(
            "UNREAD_EVENTS",
            "the listing of dead letters",
            t -> t.addRequest(2_000, 2_010, ANSWER_ACCEPTED).setAcknowledgeDeadLetter(2)),
        expectViolation(
            "UNREAD_EVENTS",
            "dead letter could not",
            t -> t.addRequest(2_000, 2_010, ANSWER_UNEXPECTED).setAcknowledgeDeadLetter(2)));
  }

  @TestFactory
  List<DynamicTest> damagedReadsFail() {
    return List.of(
        expectViolation("READS", "read did not find", t -> t.read.setAnswer(ANSWER_RUN_NOT_FOUND)),
        expectViolation("READS", "stale read", t -> t.read.getReadBuilder().setEventCount(1)),
        expectViolation("READS", "stale read", t -> t.read.getReadBuilder().setHistoryLength(1)),
        expectViolation("READS", "stale read", t -> setTimes(t.read, 1_512, 1_513)),
        expectViolation("READS", "read shows a state", t -> setTimes(t.read, 1_061, 1_069)),
        expectViolation(
            "READS", "read shows a state", t -> t.read.getReadBuilder().setEventCount(3)),
        expectViolation(
            "READS",
            "read shows a state",
            t -> t.read.getReadBuilder().setOpenDeadlineMillis(1_400)),
        expectViolation(
            "READS", "read shows a state", t -> t.read.setRead(t.getFinalState().getRun())));
  }

  @TestFactory
  List<DynamicTest> longDelaysFail() {
    return List.of(
        expectViolation("P7", "handler took 5001 ms", t -> setTimes(t.timeout, 0, 6_501)),
        expectViolation("P7", "decision took 5001 ms", t -> delayDecisionAfterCrash(t, 5_001)),
        expectViolation(
            "TIMER_LATENESS",
            "decision took 1001 ms",
            t -> t.getHistoryEntry(2).setRecordedMillis(2_501)),
        expectViolation(
            "TIMER_LATENESS", "decision p99", t -> t.getHistoryEntry(2).setRecordedMillis(1_601)),
        expectViolation(
            "TIMER_LATENESS",
            "clock lag took 1001 ms",
            t -> t.getStoredEvent(2).setAcceptedMillis(69)),
        expectViolation(
            "FAILOVER",
            "send took 2001 ms",
            t ->
                t.sendAfterClose
                    .setTimeMicros(9_000_000)
                    .getSendBuilder()
                    .setDelayMicros(2_001_000)),
        expectViolation(
            "ZONE_RETURN",
            "send p99 while a zone returned is 101 ms",
            t ->
                t.addFault(Fault.Scope.RETURN, 1_530, 1_530)
                    .sendAfterClose
                    .setTimeMicros(1_631_000)
                    .getSendBuilder()
                    .setDelayMicros(101_000)),
        expectViolation(
            "ZONE_RETURN",
            "send p99 while a zone returned is 151 ms",
            t -> {
              t.hasRegions = true;
              t.addFault(Fault.Scope.RETURN, 1_530, 1_530)
                  .sendAfterClose
                  .setTimeMicros(1_681_000)
                  .getSendBuilder()
                  .setDelayMicros(151_000);
            }),
        expectViolation(
            "ZONE_RETURN",
            "a send of .* was refused",
            t ->
                t.addFault(Fault.Scope.RETURN, 1_530, 1_530)
                    .sendAfterClose
                    .setAnswer(ANSWER_RETRY_LATER)),
        expectViolation(
            "PROGRESS",
            "completion took 5001 ms",
            t -> t.getFinalState().getRunBuilder().setClosedMillis(6_512)));
  }

  @TestFactory
  List<DynamicTest> permittedVariationsPass() {
    return List.of(
        expectPass("an unknown send was stored", t -> t.sendB.setAnswer(ANSWER_UNKNOWN)),
        expectPass(
            "an unknown send was not stored", t -> t.sendAfterClose.setAnswer(ANSWER_UNKNOWN)),
        expectPass(
            "a step ran again after its worker was killed",
            t -> t.addWorkerFault(WORKER_PID, 1_061, 1_061).addRepeatedAttempt()),
        expectPass(
            "a frozen worker recorded its attempt late",
            t -> t.addWorkerFault(WORKER_PID + 1, 1_055, 1_061).addRepeatedAttempt()),
        expectPass(
            "a step ran again while workers were cut off",
            t -> t.addFault(Fault.Scope.CLIENTS, 1_061, 2_000).addRepeatedAttempt()),
        expectPass(
            "a step ran again while the zone of its leader was cut off",
            t -> t.addZoneCut(new SlotRange(RUN_SLOT, RUN_SLOT + 1)).addRepeatedAttempt()),
        expectPass(
            "a step ran again after a failed attempt",
            t -> {
              t.addRepeatedAttempt();
              t.stepAttempt.getObservationBuilder().getStepAttemptBuilder().setFails(true);
            }),
        expectPass(
            "one of two re-sends took the dead letter",
            t ->
                t.addResend("x", ANSWER_ACCEPTED)
                    .addResend("y", ANSWER_UNEXPECTED)
                    .addResentCopy("x")),
        expectPass(
            "a read overlapped a send",
            t -> setTimes(t.read, 1_079, 1_110).getReadBuilder().setEventCount(1)),
        expectPass("a crash delayed a decision", t -> delayDecisionAfterCrash(t, 5_000)));
  }

  @TestFactory
  List<DynamicTest> damagedKeysFail() {
    return List.of(
        expectKeyViolation(
            "LOSS",
            "was acknowledged, but is nowhere",
            k -> k.addSend(110, Answer.ANSWER_QUEUED, "c")),
        expectKeyViolation(
            "DUPLICATES", "has the copies", k -> k.secondMailbox.addReferenceIds("b")),
        expectKeyViolation(
            "DUPLICATES", "and then", k -> k.addSend(800, Answer.ANSWER_KEY_NOT_FOUND, "b")),
        expectKeyViolation("DUPLICATES", "was new twice", k -> k.repeat.setAnswer(ANSWER_ACCEPTED)),
        expectKeyViolation(
            "REFUSALS",
            "was refused, but has",
            k -> {
              k.addSend(450, Answer.ANSWER_KEY_NOT_FOUND, "c");
              k.secondMailbox.addReferenceIds("c");
            }),
        expectKeyViolation("CLAIMS", "had at the same time", k -> setTimes(k.secondJoin, 0, 390)),
        expectKeyViolation(
            "CLAIMS", "had the key", k -> k.addSend(310, Answer.ANSWER_KEY_NOT_FOUND, "c")),
        expectKeyViolation(
            "ORDER",
            "has a later event before",
            k -> k.firstMailbox.setReferenceIds(0, "b").setReferenceIds(1, "a")));
  }

  private static DynamicTest expectKeyViolation(
      String rule, String message, Consumer<SampleKeyTrace> damage) {
    return expectViolation(
        "KEY_" + rule,
        ".*" + message,
        trace -> {
          trace.records.clear();
          damage.accept(new SampleKeyTrace(trace, "run"));
        });
  }

  private static void readFirstEventAgain(SampleTrace trace) {
    trace.start.getStartBuilder().getOperationsBuilder(2).getWaitBuilder().setNames(0, "a");
    trace.getHistoryEntry(2).setKind(Outcome.Kind.KIND_EVENTS).addEvents(createEvent("a", 1));
  }

  private static void delayDecisionAfterCrash(SampleTrace trace, long delayMillis) {
    trace.addFault(Fault.Scope.CRASH, 1_400, 30_000);
    trace.getHistoryEntry(2).setRecordedMillis(1_500 + delayMillis);
  }

  private static void setFinalStatus(SampleTrace trace, Status status) {
    trace.getFinalState().getRunBuilder().setStatus(status);
  }

  private static DynamicTest expectViolation(
      String promise, String message, Consumer<SampleTrace> damage) {
    String pattern = "VIOLATION " + promise + " (run|all runs|backups): " + message;
    return dynamicTest(
        promise + ": " + message, () -> assertThat(checkVariant(damage)).containsPattern(pattern));
  }

  private static DynamicTest expectPass(String name, Consumer<SampleTrace> change) {
    return dynamicTest(name, () -> assertThat(checkVariant(change)).doesNotContain("VIOLATION"));
  }

  private static String checkVariant(Consumer<SampleTrace> change) {
    var trace = new SampleTrace();
    change.accept(trace);
    return trace.checkRecords();
  }
}
