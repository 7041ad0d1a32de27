package dev.mailrun.verification.workload;

import dev.mailrun.sdk.ErrorCode;
import dev.mailrun.sdk.HistoryItem;
import dev.mailrun.sdk.IfUnclaimed;
import dev.mailrun.sdk.KeySendResult;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.OutcomeUnknownException;
import dev.mailrun.sdk.ReferenceId;
import dev.mailrun.sdk.RequestRefusedException;
import dev.mailrun.sdk.ResendOptions;
import dev.mailrun.sdk.RunInfo;
import dev.mailrun.sdk.RunState;
import dev.mailrun.sdk.SendResult;
import dev.mailrun.sdk.StartResult;
import dev.mailrun.verification.trace.Answer;
import dev.mailrun.verification.trace.Conventions;
import dev.mailrun.verification.trace.Event;
import dev.mailrun.verification.trace.KeySend;
import dev.mailrun.verification.trace.RunView;
import dev.mailrun.verification.trace.Script;
import dev.mailrun.verification.trace.Send;
import dev.mailrun.verification.trace.Status;
import dev.mailrun.verification.trace.TraceRecord;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Performs requests through the SDK. */
record SdkEndpoint(MailrunClient client) implements Endpoint {
  @Override
  public Answer sendEvent(TraceRecord.Builder record, byte[] payload) {
    Event event = record.getSend().getEvent();
    String runId = record.getRunId();
    var key = Events.createKey(event.getName());
    return classifyFailures(
        () ->
            convertResult(
                Conventions.isAnonymous(event.getName())
                    ? client.send(runId, key, payload)
                    : client.send(runId, key, payload, ReferenceId.of(event.getReferenceId())),
                record.getSendBuilder()));
  }

  CompletableFuture<Answer> sendEventAsync(TraceRecord.Builder record, byte[] payload) {
    Event event = record.getSend().getEvent();
    return client
        .sendAsync(
            record.getRunId(),
            Events.createKey(event.getName()),
            payload,
            ReferenceId.of(event.getReferenceId()))
        .handle(
            (result, _) ->
                result == null
                    ? Answer.ANSWER_UNKNOWN
                    : convertResult(result, record.getSendBuilder()));
  }

  Answer sendWithStart(TraceRecord.Builder record, byte[] payload, Script script) {
    Event event = record.getSend().getEvent();
    return classifyFailures(
        () ->
            convertResult(
                client.sendWithStart(
                    record.getRunId(),
                    Events.createKey(event.getName()),
                    payload,
                    ReferenceId.of(event.getReferenceId()),
                    RecordingWorkflows.getName(script),
                    script.toByteArray()),
                record.getSendBuilder()));
  }

  Answer startRun(String runId, Script script) {
    return startRun(runId, RecordingWorkflows.getName(script), script.toByteArray());
  }

  Answer startRun(String runId, String workflow, byte[] input) {
    return classifyFailures(
        () ->
            client.start(runId, workflow, input) == StartResult.STARTED
                ? Answer.ANSWER_ACCEPTED
                : Answer.ANSWER_DUPLICATE);
  }

  @Override
  public Answer sendToKey(TraceRecord.Builder record) {
    KeySend.Builder send = record.getKeySendBuilder();
    return classifyFailures(
        () ->
            switch (client.sendToKey(
                record.getRunId(),
                Events.createKey(send.getName()),
                send.getReferenceIdBytes().toByteArray(),
                ReferenceId.of(send.getReferenceId()),
                send.getBuffer() ? IfUnclaimed.BUFFER : IfUnclaimed.REFUSE)) {
              case KeySendResult.Accepted accepted -> {
                send.setRunId(accepted.runId()).setSequence(accepted.sequence());
                yield Answer.ANSWER_ACCEPTED;
              }
              case KeySendResult.Queued queued -> {
                send.setSubscriberCount(queued.subscriberCount());
                yield Answer.ANSWER_QUEUED;
              }
              case KeySendResult.Duplicate duplicate -> {
                send.setRunId(duplicate.runId().orElse(""))
                    .setSequence(duplicate.sequence())
                    .setConflict(duplicate.conflict());
                yield Answer.ANSWER_DUPLICATE;
              }
              case KeySendResult.Refused refused -> convertCode(refused.code());
            });
  }

  @Override
  public Answer readRun(TraceRecord.Builder record) {
    return classifyFailures(
        () -> {
          Optional<RunInfo> run = client.describe(record.getRunId());
          run.map(SdkEndpoint::convertRun).ifPresent(record::setRead);
          return run.isPresent() ? Answer.ANSWER_ACCEPTED : Answer.ANSWER_RUN_NOT_FOUND;
        });
  }

  @Override
  public Answer stopRun(String runId, boolean terminate) {
    return classifyFailures(
        () -> {
          if (terminate) {
            client.terminate(runId, "verification");
          } else {
            client.cancel(runId, "verification");
          }
          return Answer.ANSWER_ACCEPTED;
        });
  }

  Answer acknowledgeDeadLetter(String runId, long sequence) {
    return classifyFailures(
        () -> {
          client.acknowledgeDeadLetter(runId, sequence);
          return Answer.ANSWER_ACCEPTED;
        });
  }

  Answer resendDeadLetter(String runId, long sequence, String name) {
    ResendOptions options =
        ResendOptions.to(runId + "/" + name)
            .withEventName(name)
            .withStartWorkflow(RecordingWorkflows.FOLLOW_UP);
    return classifyFailures(
        () -> convertResult(client.resendDeadLetter(runId, sequence, options), Send.newBuilder()));
  }

  static RunView convertRun(RunInfo run) {
    RunView.Builder view =
        RunView.newBuilder()
            .setStatus(convertState(run.state()))
            .setEventCount(run.eventCount())
            .setHistoryLength(run.historyLength())
            .setHasFailure(run.failure().isPresent())
            .setHasOpenWait(run.openWait().isPresent())
            .setOpenDeadlineMillis(toMillis(run.openWait().flatMap(HistoryItem.Wait::deadline)))
            .setClosedMillis(toMillis(run.closedAt()));
    run.result().map(result -> result.decode(Long.class)).ifPresent(view::setResult);
    return view.build();
  }

  /** Returns 0 for an absent time. */
  static long toMillis(Optional<Instant> time) {
    return time.map(Instant::toEpochMilli).orElse(0L);
  }

  private static Answer convertResult(SendResult result, Send.Builder send) {
    return switch (result) {
      case SendResult.Accepted accepted -> {
        send.getEventBuilder().setSequence(accepted.sequence());
        yield Answer.ANSWER_ACCEPTED;
      }
      case SendResult.Duplicate duplicate -> {
        send.getEventBuilder().setSequence(duplicate.sequence());
        send.setConflict(duplicate.conflict()).setRunStatus(convertState(duplicate.runState()));
        yield Answer.ANSWER_DUPLICATE;
      }
      case SendResult.Refused refused -> convertCode(refused.code());
    };
  }

  private static Answer classifyFailures(Supplier<Answer> request) {
    try {
      return request.get();
    } catch (OutcomeUnknownException e) {
      return Answer.ANSWER_UNKNOWN;
    } catch (RequestRefusedException e) {
      return convertCode(e.getCode());
    }
  }

  private static Answer convertCode(ErrorCode code) {
    return switch (code) {
      case RUN_NOT_FOUND -> Answer.ANSWER_RUN_NOT_FOUND;
      case RUN_CLOSED -> Answer.ANSWER_RUN_CLOSED;
      case KEY_NOT_FOUND -> Answer.ANSWER_KEY_NOT_FOUND;
      case EVENT_CLOSED -> Answer.ANSWER_EVENT_CLOSED;
      case PAYLOAD_TOO_LARGE -> Answer.ANSWER_PAYLOAD_TOO_LARGE;
      default -> code.isRetryable() ? Answer.ANSWER_RETRY_LATER : Answer.ANSWER_UNEXPECTED;
    };
  }

  private static Status convertState(RunState state) {
    return Status.valueOf("STATUS_" + state.name());
  }
}
