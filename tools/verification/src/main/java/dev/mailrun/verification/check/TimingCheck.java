package dev.mailrun.verification.check;

import dev.mailrun.verification.promise.Promise;
import dev.mailrun.verification.trace.Answer;
import dev.mailrun.verification.trace.Event;
import dev.mailrun.verification.trace.Fault;
import dev.mailrun.verification.trace.Outcome;
import dev.mailrun.verification.trace.RunView;
import dev.mailrun.verification.trace.TraceRecord;
import dev.mailrun.verification.trace.TraceRecord.KindCase;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Measures the delays of a run, and compares them with their limits. */
final class TimingCheck extends RunCheck {
  private final DelayTable delays;
  private final @Nullable FaultSchedule schedule;

  /** Without a {@code schedule}, delays are only measured. */
  TimingCheck(
      RunTrace run, Findings findings, DelayTable delays, @Nullable FaultSchedule schedule) {
    super(run, findings);
    this.delays = delays;
    this.schedule = schedule;
  }

  @Override
  void checkRun() {
    for (TraceRecord send : run.getRecords(KindCase.SEND)) {
      checkRefusal(send);
      long delayMicros = send.getSend().getDelayMicros();
      if (delayMicros > 0) {
        checkDelay(Delay.SEND, send.getTimeMicros() - delayMicros, send.getTimeMicros());
      }
    }
    for (Event event : run.getEvents()) {
      long invokedMicros = RunTrace.findFirstInvocation(run.getSends(event));
      checkDelay(Delay.CLOCK_LAG, event.getAcceptedMillis() * 1_000, invokedMicros);
    }
    for (int index = 0; index < run.getHistory().size(); index++) {
      if (run.getHistory().get(index).getKind() == Outcome.Kind.KIND_TIMEOUT) {
        checkTimeout(index, run.getHistory().get(index));
      }
    }
    long finishedMicros = run.getFirstObservationMicros(run.getScript().getOperationsCount());
    if (run.getRecords(KindCase.STOP).isEmpty() && !run.getScript().getInStorm()) {
      checkDelay(Delay.COMPLETION, finishedMicros, run.getFinalView().getClosedMillis() * 1_000);
    }
  }

  /** A request through HTTP may have gone to a node of the zone, which has yet to find leaders. */
  private void checkRefusal(TraceRecord send) {
    long startMillis = send.getInvokedMicros() / 1_000;
    if (schedule != null
        && !send.hasHttpNode()
        && schedule.isActiveAt(Fault.Scope.RETURN, startMillis)) {
      findings.expect(
          Promise.ZONE_RETURN,
          send.getAnswer() != Answer.ANSWER_RETRY_LATER,
          run.getRunId(),
          () -> "a send of " + Instant.ofEpochMilli(startMillis) + " was refused");
    }
  }

  /**
   * A storm's outcomes are written at a pace, long after every read sees them, so only the runs
   * that were read at the deadline measure its decision.
   */
  private void checkTimeout(int index, Outcome outcome) {
    long dueMicros = Math.max(outcome.getDeadlineMillis(), outcome.getOpenedMillis()) * 1_000;
    long handledMicros = run.getFirstObservationMicros(index);
    long readMicros =
        RunTrace.findFirstTime(run.getRecords(KindCase.READ), read -> showsOutcome(read, index));
    if (run.getScript().getInStorm()) {
      checkDelay(Delay.STORM_HANDLER, dueMicros, handledMicros);
      if (readMicros != RunTrace.NEVER) {
        checkDelay(Delay.DECISION, dueMicros, Math.min(readMicros, handledMicros));
      }
    } else {
      checkDelay(Delay.HANDLER, dueMicros, handledMicros);
      checkDelay(Delay.DECISION, dueMicros, outcome.getRecordedMillis() * 1_000);
    }
  }

  private static boolean showsOutcome(TraceRecord read, int index) {
    RunView view = read.getRead();
    return view.getHistoryLength() - (view.getHasOpenWait() ? 1 : 0) > index;
  }

  private void checkDelay(Delay delay, long startMicros, long endMicros) {
    if (startMicros == RunTrace.NEVER || endMicros == RunTrace.NEVER) {
      return;
    }
    long startMillis = startMicros / 1_000;
    long endMillis = endMicros / 1_000;
    delays.addSample(delay, startMillis, endMillis, run.getRunId());
    if (schedule == null || delay == Delay.STORM_HANDLER) {
      return;
    }
    long limitMillis = schedule.getLimitMillis(delay, startMillis);
    boolean healthy = schedule.findFault(startMillis, endMillis) == FaultSchedule.NO_FAULT;
    Promise promise =
        switch (delay) {
          case SEND -> Promise.FAILOVER;
          case COMPLETION -> Promise.PROGRESS;
          case DECISION, CLOCK_LAG -> healthy ? Promise.TIMER_LATENESS : Promise.P7;
          case HANDLER, STORM_HANDLER -> Promise.P7;
        };
    if (endMillis > limitMillis) {
      delays.addViolation(startMillis, endMillis);
    }
    findings.expect(
        promise,
        endMillis <= limitMillis,
        run.getRunId(),
        () ->
            "%s took %d ms from %s; the limit is %d ms"
                .formatted(
                    delay.getLabel(),
                    endMillis - startMillis,
                    Instant.ofEpochMilli(startMillis),
                    limitMillis - startMillis));
  }
}
