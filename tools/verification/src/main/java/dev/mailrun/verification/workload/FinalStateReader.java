package dev.mailrun.verification.workload;

import static dev.mailrun.verification.workload.SdkEndpoint.toMillis;
import static java.util.Objects.requireNonNull;

import dev.mailrun.sdk.EventInfo;
import dev.mailrun.sdk.HistoryItem;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.RunFilter;
import dev.mailrun.sdk.RunInfo;
import dev.mailrun.sdk.RunState;
import dev.mailrun.verification.trace.Answer;
import dev.mailrun.verification.trace.Event;
import dev.mailrun.verification.trace.KeyReadBack;
import dev.mailrun.verification.trace.Outcome;
import dev.mailrun.verification.trace.ReadBack;
import dev.mailrun.verification.trace.TraceRecord;
import dev.mailrun.verification.trace.TraceWriter;
import dev.mailrun.verification.trace.TrueTime;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Records the status, events and history of runs. Every run of the workload ends by itself, so one
 * that is still open or unreadable at the settle timeout is left for the checker to report.
 */
final class FinalStateReader {
  private static final int MAX_PAYLOAD_READS_PER_RUN = 4;

  private final MailrunClient client;
  private final TraceWriter trace;
  private final Poller poller;
  private final long settleDeadlineMillis;

  FinalStateReader(MailrunClient client, TraceWriter trace, Duration settleTimeout) {
    this.client = client;
    this.trace = trace;
    poller = new Poller(settleTimeout);
    settleDeadlineMillis = TrueTime.getMillis() + settleTimeout.toMillis();
  }

  void readRuns(Stream<String> runIds) throws InterruptedException {
    poller.pollAll(runIds, this::tryReadRun);
  }

  void readKeys(Stream<String> keys) throws InterruptedException {
    poller.pollAll(
        keys,
        key -> {
          KeyReadBack readBack = KeyScenario.readBack(client, key);
          if (readBack.getIsSettled()) {
            trace.append(TraceRecord.newBuilder().setRunId(key).setKeyReadBack(readBack));
          }
          return readBack.getIsSettled();
        });
  }

  void waitForFollowUpRuns() throws InterruptedException {
    RunFilter filter =
        RunFilter.ALL.withWorkflow(RecordingWorkflows.FOLLOW_UP).withState(RunState.RUNNING);
    poller.pollUntilDone(() -> client.listRuns(filter).findAny().isEmpty());
  }

  void readDeadLetters(String runIdPrefix) throws InterruptedException {
    poller.pollUntilDone(
        () -> {
          client
              .listDeadLetters()
              .filter(letter -> letter.runId().startsWith(runIdPrefix))
              .forEach(
                  letter ->
                      trace.append(
                          TraceRecord.newBuilder()
                              .setRunId(letter.runId())
                              .setListedDeadLetter(letter.event().sequence())));
          return true;
        });
  }

  private boolean tryReadRun(String runId) {
    TraceRecord.Builder record =
        TraceRecord.newBuilder().setRunId(runId).setInvokedMicros(TrueTime.getMicros());
    ReadBack.Builder readBack = record.getReadBackBuilder();
    Optional<RunInfo> run = client.describe(runId);
    boolean closed = run.isPresent() && run.get().state().isClosed();
    if (!closed && TrueTime.getMillis() < settleDeadlineMillis) {
      return false;
    }
    if (run.isPresent()) {
      readBack.setRun(SdkEndpoint.convertRun(run.get()));
      readHistory(runId, readBack);
      readEvents(runId, readBack);
    }
    trace.append(
        record.setAnswer(run.isPresent() ? Answer.ANSWER_ACCEPTED : Answer.ANSWER_RUN_NOT_FOUND));
    return true;
  }

  /** Handlers have recorded the payloads of read events, so this fetches only some others. */
  private void readEvents(String runId, ReadBack.Builder readBack) {
    int payloadReadCount = 0;
    for (EventInfo listed : client.listEvents(runId).toList()) {
      boolean readsPayload =
          listed.state() == EventInfo.State.DEAD_LETTER
              && payloadReadCount++ < MAX_PAYLOAD_READS_PER_RUN;
      readBack.addEvents(
          Events.convertEvent(readsPayload ? client.getEvent(runId, listed.sequence()) : listed)
              .setState(Event.State.valueOf("STATE_" + listed.state().name())));
    }
  }

  /**
   * Gives each operation one outcome. Closing a large mailbox takes several entries, which are
   * merged. Markers, ends of scopes, failed attempts of steps and their backoffs are omitted.
   */
  private void readHistory(String runId, ReadBack.Builder readBack) {
    boolean mailboxClosed = false;
    for (Iterator<HistoryItem> items = client.readHistory(runId).iterator(); items.hasNext(); ) {
      HistoryItem item = items.next();
      if (item.operation() instanceof HistoryItem.ScopeEnd
          || item.operation() instanceof HistoryItem.Marker) {
        continue;
      }
      if (item.operation() instanceof HistoryItem.StepAttempt step
          && step.failure().isPresent()
          && items.hasNext()) {
        items.next();
        continue;
      }
      Outcome outcome = convertItem(item).setRecordedMillis(toMillis(item.recordedAt())).build();
      boolean closesMailbox = item.operation() instanceof HistoryItem.MailboxClose;
      if (mailboxClosed && closesMailbox) {
        readBack.getHistoryBuilder(readBack.getHistoryCount() - 1).mergeFrom(outcome);
      } else {
        readBack.addHistory(outcome);
      }
      mailboxClosed = closesMailbox;
    }
  }

  private static Outcome.Builder convertItem(HistoryItem item) {
    return switch (item.operation()) {
      case HistoryItem.Wait wait ->
          createOutcome(convertState(wait.state()), wait.events())
              .setOpenedMillis(wait.openedAt().toEpochMilli())
              .setDeadlineMillis(toMillis(wait.deadline()));
      case HistoryItem.MailboxClose close ->
          createOutcome(Outcome.Kind.KIND_EVENTS, close.events());
      case HistoryItem.StepAttempt step ->
          createOutcome(Outcome.Kind.KIND_STEP, List.of())
              .setStepResult(
                  step.result()
                      .map(result -> requireNonNull(result.decode(Long.class)))
                      .orElse(0L));
      default -> createOutcome(Outcome.Kind.KIND_OTHER, List.of());
    };
  }

  private static Outcome.Builder createOutcome(Outcome.Kind kind, List<EventInfo> events) {
    Outcome.Builder outcome = Outcome.newBuilder().setKind(kind);
    events.forEach(event -> outcome.addEvents(Events.convertEvent(event)));
    return outcome;
  }

  private static Outcome.Kind convertState(HistoryItem.WaitState state) {
    return switch (state) {
      case OPEN -> Outcome.Kind.KIND_OPEN;
      case RECEIVED -> Outcome.Kind.KIND_EVENTS;
      case TIMED_OUT -> Outcome.Kind.KIND_TIMEOUT;
      case CANCELLED -> Outcome.Kind.KIND_CANCELLED;
    };
  }
}
