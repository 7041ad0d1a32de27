package dev.mailrun.verification.workload;

import dev.mailrun.protocol.Limits;
import dev.mailrun.verification.trace.Answer;
import dev.mailrun.verification.trace.Conventions;
import dev.mailrun.verification.trace.Event;
import dev.mailrun.verification.trace.KeyScript;
import dev.mailrun.verification.trace.KeySend;
import dev.mailrun.verification.trace.RunView;
import dev.mailrun.verification.trace.Script;
import dev.mailrun.verification.trace.Send;
import dev.mailrun.verification.trace.Status;
import dev.mailrun.verification.trace.Stop;
import dev.mailrun.verification.trace.TraceRecord;
import dev.mailrun.verification.trace.TraceWriter;
import dev.mailrun.verification.trace.TrueTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;

/**
 * Issues the requests of one run and records every attempt. As a webhook sender would, it repeats a
 * change until it has a definite answer. Repetitions go through the SDK. Thread-safe.
 */
record RunDriver(String runId, SdkEndpoint sdk, List<HttpEndpoint> nodes, TraceWriter trace) {
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(5);
  private static final long MAX_BACKOFF_MILLIS = 400;
  private static final Duration POLL_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration PARKING_TIMEOUT = Duration.ofMinutes(10);

  /** One call, which completes the record of its attempt. */
  private interface Attempt {
    Answer execute(Endpoint endpoint, TraceRecord.Builder record) throws InterruptedException;
  }

  /** Returns every way into the cluster. */
  List<Endpoint> getEndpoints() {
    var endpoints = new ArrayList<Endpoint>(nodes);
    endpoints.add(sdk);
    return endpoints;
  }

  /** Returns the HTTP port of a random node with probability {@code httpShare}, else the SDK. */
  Endpoint pickEndpoint(double httpShare) {
    var random = ThreadLocalRandom.current();
    return random.nextDouble() < httpShare ? nodes.get(random.nextInt(nodes.size())) : sdk;
  }

  void startRun(Script.Builder scriptBuilder) throws InterruptedException {
    Script script = scriptBuilder.build();
    repeatUntilDefinite(
        sdk, createRecord().setStart(script), (_, _) -> sdk.startRun(runId, script));
  }

  /** Sends with the payload of {@code variant}; two variants of one reference ID conflict. */
  Answer sendEvent(Endpoint firstEndpoint, String name, String referenceId, int variant)
      throws InterruptedException {
    return sendEvent(
        firstEndpoint, name, referenceId, Events.createPayload(runId, referenceId, variant));
  }

  Answer sendEvent(Endpoint firstEndpoint, String name, String referenceId, byte[] payload)
      throws InterruptedException {
    return repeatUntilDefinite(
        firstEndpoint,
        createSendRecord(name, referenceId, payload),
        (endpoint, record) -> endpoint.sendEvent(record, payload));
  }

  Answer sendEvent(Endpoint firstEndpoint, String name, String referenceId)
      throws InterruptedException {
    return sendEvent(firstEndpoint, name, referenceId, 0);
  }

  /**
   * Sends without a reference ID. Such a send is never repeated, because that would add an event.
   */
  void sendAnonymousEvent(Endpoint endpoint, int number) throws InterruptedException {
    String name = Conventions.ANONYMOUS_PREFIX + number;
    byte[] payload = Events.createPayload(runId, name, 0);
    TraceRecord.Builder record = createSendRecord(name, name, payload);
    executeAttempt(endpoint, record, (_, _) -> endpoint.sendEvent(record, payload));
    trace.append(record);
  }

  /** Makes one attempt through the SDK, and does not wait for its answer. */
  CompletableFuture<Answer> sendPipelinedEvent(String name, int callNumber) {
    String referenceId = "call-" + callNumber;
    byte[] payload = Events.createPayload(runId, referenceId, 0);
    TraceRecord.Builder record = createSendRecord(name, referenceId, payload);
    record.setInvokedMicros(TrueTime.getMicros()).getSendBuilder().setCallNumber(callNumber);
    return sdk.sendEventAsync(record, payload)
        .thenApply(
            answer -> {
              trace.append(record.setAnswer(answer));
              return answer;
            });
  }

  void sendWithStart(String name, String referenceId, Script script) throws InterruptedException {
    trace.append(createRecord().setStart(script).setInvokedMicros(TrueTime.getMicros()));
    byte[] payload = Events.createPayload(runId, referenceId, 0);
    repeatUntilDefinite(
        sdk,
        createSendRecord(name, referenceId, payload),
        (_, record) -> sdk.sendWithStart(record, payload, script));
  }

  /** Sends to the key that this driver has as its run ID. */
  void sendToKey(Endpoint firstEndpoint, KeySend send) throws InterruptedException {
    repeatUntilDefinite(firstEndpoint, createRecord().setKeySend(send), Endpoint::sendToKey);
  }

  /** The read-back of the key shows whether the run exists. */
  void startKeyMember(String memberRunId, KeyScript script) throws InterruptedException {
    repeatUntilDefinite(
        sdk,
        createRecord(),
        (_, _) -> sdk.startRun(memberRunId, KeyScenario.WORKFLOW, script.toByteArray()));
  }

  void stopRun(Endpoint firstEndpoint, boolean terminate) throws InterruptedException {
    repeatUntilDefinite(
        firstEndpoint,
        createRecord().setStop(Stop.newBuilder().setTerminate(terminate)),
        (endpoint, _) -> endpoint.stopRun(runId, terminate));
  }

  void acknowledgeDeadLetter(long sequence) throws InterruptedException {
    repeatUntilDefinite(
        sdk,
        createRecord().setAcknowledgeDeadLetter(sequence),
        (_, _) -> sdk.acknowledgeDeadLetter(runId, sequence));
  }

  /**
   * Re-sends a dead letter under {@code name}, to a new follow-up run whose ID ends in that name.
   */
  void resendDeadLetter(long sequence, String name) throws InterruptedException {
    repeatUntilDefinite(
        sdk,
        createRecord().setResend(Event.newBuilder().setSequence(sequence).setName(name)),
        (_, _) -> sdk.resendDeadLetter(runId, sequence, name));
  }

  /** Reads the run twice a second until it meets {@code condition}. Returns false on a timeout. */
  boolean waitUntil(Predicate<RunView> condition) throws InterruptedException {
    return waitUntil(condition, _ -> 500);
  }

  /** Sleeps before each read for the time that {@code getDelayMillis} returns for its index. */
  boolean waitUntil(Predicate<RunView> condition, IntToLongFunction getDelayMillis)
      throws InterruptedException {
    long deadlineMillis = TrueTime.getMillis() + POLL_TIMEOUT.toMillis();
    for (int index = 0; TrueTime.getMillis() < deadlineMillis; index++) {
      Thread.sleep(getDelayMillis.applyAsLong(index));
      if (condition.test(readRun(sdk))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Reads the run once a second until it has closed. Records only the reads that show it parked,
   * because the check of other reads expects a history without markers and scopes.
   */
  void watchForParking() throws InterruptedException {
    Status status = Status.STATUS_UNSPECIFIED;
    long deadlineMillis = TrueTime.getMillis() + PARKING_TIMEOUT.toMillis();
    while (!Conventions.isClosed(status) && TrueTime.getMillis() < deadlineMillis) {
      Thread.sleep(1_000);
      TraceRecord.Builder record = attemptRead(sdk);
      status = record.getRead().getStatus();
      if (status == Status.STATUS_PARKED) {
        trace.append(record);
        return;
      }
    }
  }

  /** Reads once. Returns an empty view if the run was not found or the read failed. */
  RunView readRun(Endpoint endpoint) throws InterruptedException {
    TraceRecord.Builder record = attemptRead(endpoint);
    trace.append(record);
    return record.getRead();
  }

  static boolean isDefinite(Answer answer) {
    return answer != Answer.ANSWER_UNKNOWN && answer != Answer.ANSWER_RETRY_LATER;
  }

  private TraceRecord.Builder attemptRead(Endpoint endpoint) throws InterruptedException {
    TraceRecord.Builder record = createRecord().setRead(RunView.getDefaultInstance());
    executeAttempt(endpoint, record, Endpoint::readRun);
    return record;
  }

  private Answer repeatUntilDefinite(
      Endpoint firstEndpoint, TraceRecord.Builder request, Attempt attempt)
      throws InterruptedException {
    long startMicros = TrueTime.getMicros();
    for (int attemptIndex = 0; ; attemptIndex++) {
      TraceRecord.Builder record = request.clone();
      Answer answer = executeAttempt(attemptIndex == 0 ? firstEndpoint : sdk, record, attempt);
      long elapsedMicros = record.getTimeMicros() - startMicros;
      boolean last = isDefinite(answer) || elapsedMicros / 1_000 > RETRY_TIMEOUT.toMillis();
      if (last && record.hasSend() && firstEndpoint instanceof SdkEndpoint) {
        record.getSendBuilder().setDelayMicros(elapsedMicros);
      }
      trace.append(record);
      if (last) {
        return answer;
      }
      Thread.sleep(Math.min(50L * (attemptIndex + 1), MAX_BACKOFF_MILLIS));
    }
  }

  private static Answer executeAttempt(
      Endpoint endpoint, TraceRecord.Builder record, Attempt attempt) throws InterruptedException {
    if (endpoint instanceof HttpEndpoint node) {
      record.setHttpNode(node.nodeIndex());
    }
    record.setInvokedMicros(TrueTime.getMicros());
    Answer answer = attempt.execute(endpoint, record);
    record.setTimeMicros(TrueTime.getMicros()).setAnswer(answer);
    return answer;
  }

  private TraceRecord.Builder createSendRecord(String name, String referenceId, byte[] payload) {
    return createRecord()
        .setSend(
            Send.newBuilder()
                .setEvent(Events.createEvent(name, referenceId, payload))
                .setOversized(payload.length > Limits.MAX_PAYLOAD_BYTES));
  }

  private TraceRecord.Builder createRecord() {
    return TraceRecord.newBuilder().setRunId(runId);
  }
}
