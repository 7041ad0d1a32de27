package dev.mailrun.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.DeadLetterDetail;
import dev.mailrun.protocol.EventState;
import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.LabelTexts;
import dev.mailrun.protocol.LimitStatus;
import dev.mailrun.protocol.LoopState;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.PrintableText;
import dev.mailrun.protocol.ResetDescription;
import dev.mailrun.protocol.RetryingStep;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.RunKey;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.StepLimit;
import dev.mailrun.protocol.WaitEntry;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/** The JSON form of runs and events. Each method writes fields into the current object. */
final class RunJson {
  static final String STATUS_PREFIX = "RUN_STATUS_";

  private static final int MAX_SUMMARY_TEXT_LENGTH = 500;

  private RunJson() {}

  /** Returns only the fields that {@link #writeSummary} reads. */
  static RunDescription selectSummary(RunDescription run) {
    RunDescription.Builder summary =
        RunDescription.newBuilder()
            .setRunId(run.getRunId())
            .setWorkflow(run.getWorkflow())
            .setStatus(run.getStatus())
            .setInstanceId(run.getInstanceId())
            .setStartedAt(run.getStartedAt())
            .setClosedAt(run.getClosedAt())
            .addAllLabels(run.getLabelsList())
            .setNoWorker(run.getNoWorker());
    if (run.hasFailure()) {
      summary
          .getFailureBuilder()
          .setType(PrintableText.truncate(run.getFailure().getType(), MAX_SUMMARY_TEXT_LENGTH))
          .setMessage(
              PrintableText.truncate(run.getFailure().getMessage(), MAX_SUMMARY_TEXT_LENGTH));
    }
    return (run.hasRetryingStep() ? summary.setRetryingStep(run.getRetryingStep()) : summary)
        .build();
  }

  static void writeSummary(JsonGenerator json, RunDescription run) throws IOException {
    writeCommonFields(json, run);
    json.writeBooleanField("noWorker", run.getNoWorker());
    if (run.hasRetryingStep()) {
      writeRetryingStep(json, run.getRetryingStep());
    }
    if (run.hasFailure()) {
      writeFailure(json, run.getFailure());
    }
  }

  /** Writes the fields that a page of history has too. */
  static void writeCommonFields(JsonGenerator json, RunDescription run) throws IOException {
    json.writeStringField("runId", run.getRunId());
    json.writeStringField("instanceId", HexFormat.of().toHexDigits(run.getInstanceId()));
    json.writeStringField("workflow", run.getWorkflow());
    writeStatus(json, "status", run.getStatus());
    json.writeNumberField("startedAt", run.getStartedAt());
    writeTime(json, "closedAt", run.getClosedAt() != 0, run.getClosedAt());
    writeLabels(json, run.getLabelsList());
  }

  static void writeLabels(JsonGenerator json, List<String> labels) throws IOException {
    json.writeObjectFieldStart("labels");
    for (String label : labels) {
      json.writeStringField(LabelTexts.getName(label), LabelTexts.getValue(label));
    }
    json.writeEndObject();
  }

  private static void writeRetryingStep(JsonGenerator json, RetryingStep step) throws IOException {
    json.writeObjectFieldStart("retryingStep");
    json.writeStringField("name", step.getName());
    if (step.hasLastFailure()) {
      writeFailure(json, step.getLastFailure());
      json.writeNumberField("failedAt", step.getFailedAt());
    }
    writeTime(json, "nextAttemptAt", step.getNextAttemptAt() != 0, step.getNextAttemptAt());
    json.writeEndObject();
  }

  static void writeDescription(JsonGenerator json, RunDescription run) throws IOException {
    writeSummary(json, run);
    Payloads.writePayload(json, "input", run.getInput());
    EventHeaders.writeHeaders(json, run.getInput());
    Payloads.writePayload(json, "result", run.getResult());
    Payloads.writePayload(json, "statusValue", run.getCustomStatus());
    Json.writeList(json, "loops", run.getLoopsList(), RunJson::writeLoop);
    if (run.hasOpenWait()) {
      json.writeObjectFieldStart("openWait");
      writeWaitRequest(json, run.getOpenWait());
      json.writeEndObject();
    } else {
      json.writeNullField("openWait");
    }
    if (run.hasPermitRequest()) {
      writePermitRequest(json, run);
    }
    Json.writeList(json, "keys", run.getKeysList(), RunJson::writeKey);
    json.writeBooleanField("cancelRequested", run.getCancelRequested());
    json.writeBooleanField("timeoutsHeld", run.getTimeoutsHeld());
    json.writeBooleanField("clusterTimeoutsHeld", run.getClusterTimeoutsHeld());
    json.writeBooleanField("terminated", run.getTerminated());
    json.writeNumberField("generation", run.getGeneration());
    json.writeNumberField("resetCount", run.getResetCount());
    Json.writeList(json, "resets", run.getResetsList(), RunJson::writeReset);
    json.writeNumberField("historyLength", run.getHistoryLength());
    json.writeBooleanField("historyPurged", run.getHistoryPurged());
    writeTime(json, "erasedAt", run.getErasedAt() != 0, run.getErasedAt());
    json.writeNumberField("eventCount", run.getEventCount());
    json.writeNumberField("unreadCount", run.getUnreadCount());
    json.writeNumberField("deadLetterCount", run.getDeadLetterCount());
    if (!run.getParentRunId().isEmpty()) {
      json.writeStringField("parentRunId", run.getParentRunId());
    }
    if (!run.getFollowUpRunId().isEmpty()) {
      json.writeStringField("followUpRunId", run.getFollowUpRunId());
    }
  }

  private static void writeReset(JsonGenerator json, ResetDescription reset) throws IOException {
    json.writeNumberField("number", reset.getNumber());
    json.writeNumberField("resetAt", reset.getResetAt());
    json.writeNumberField("position", reset.getPosition());
    json.writeNumberField("discardedCount", reset.getDiscardedCount());
    json.writeBooleanField("forced", reset.getForced());
    json.writeBooleanField("newIdempotencyKeys", reset.getNewIdempotencyKeys());
    writeFailure(json, reset.getFailure());
  }

  private static void writeKey(JsonGenerator json, RunKey key) throws IOException {
    json.writeStringField("key", key.getKey());
    json.writeBooleanField("subscription", key.getIsSubscription());
  }

  private static void writeLoop(JsonGenerator json, LoopState loop) throws IOException {
    json.writeStringField("name", loop.getName());
    json.writeNumberField("iterationCount", loop.getIterationCount());
    json.writeBooleanField("ended", loop.getEnded());
    json.writeNumberField("recordedAt", loop.getRecordedAt());
    Payloads.writePayload(json, "state", loop.getState());
  }

  static void writeWaitRequest(JsonGenerator json, WaitEntry wait) throws IOException {
    json.writeArrayFieldStart("names");
    for (String name : wait.getNamesList()) {
      json.writeString(name);
    }
    json.writeEndArray();
    writeTime(json, "deadline", wait.hasDeadline(), wait.getDeadline());
    if (wait.getPostponedMs() > 0) {
      json.writeNumberField("postponedMs", wait.getPostponedMs());
    }
    json.writeNumberField("openedAt", wait.getOpenedAt());
    json.writeBooleanField("closeOnTimeout", wait.getCloseOnTimeout());
    if (!wait.getRetriedStep().isEmpty()) {
      json.writeStringField("retriedStep", wait.getRetriedStep());
    }
  }

  static void writeEvent(JsonGenerator json, MailboxEvent event) throws IOException {
    json.writeNumberField("sequence", event.getSequence());
    json.writeStringField("name", event.getName());
    json.writeStringField("referenceId", event.getReferenceId());
    if (!event.getKey().isEmpty()) {
      json.writeStringField("key", event.getKey());
    }
    json.writeNumberField("acceptedAt", event.getAcceptedAt());
    if (event.getState() != EventState.EVENT_STATE_UNSPECIFIED) {
      Json.writeEnum(json, "state", event.getState(), "EVENT_STATE_");
    }
    if (event.getAcknowledged()) {
      json.writeBooleanField("acknowledged", true);
    }
    if (event.hasDeadLetter()) {
      writeDeadLetter(json, event.getDeadLetter());
    }
    if (event.hasPayload()) {
      Payloads.writePayload(json, "payload", event.getPayload());
      EventHeaders.writeHeaders(json, event.getPayload());
    }
  }

  private static void writeDeadLetter(JsonGenerator json, DeadLetterDetail letter)
      throws IOException {
    Json.writeEnum(json, "cause", letter.getCause(), "DEAD_LETTER_CAUSE_");
    if (!letter.getDecodeError().isEmpty()) {
      json.writeStringField("decodeError", letter.getDecodeError());
    }
    json.writeNumberField("completedStepCount", letter.getCompletedSteps().getCount());
    json.writeArrayFieldStart("completedSteps");
    for (String name : letter.getCompletedSteps().getNamesList()) {
      json.writeString(name);
    }
    json.writeEndArray();
    if (!letter.getRefusedByRunId().isEmpty()) {
      json.writeStringField("refusedByRunId", letter.getRefusedByRunId());
    }
    if (!letter.getResentToRunId().isEmpty()) {
      json.writeStringField("resentToRunId", letter.getResentToRunId());
    }
    if (letter.getResentSequence() != 0) {
      json.writeNumberField("resentSequence", letter.getResentSequence());
    }
  }

  static void writeFailure(JsonGenerator json, Failure failure) throws IOException {
    json.writeObjectFieldStart("failure");
    json.writeStringField("type", failure.getType());
    json.writeStringField("message", failure.getMessage());
    if (!failure.getStackTrace().isEmpty()) {
      json.writeStringField("stackTrace", failure.getStackTrace());
    }
    json.writeEndObject();
  }

  static void writeStatus(JsonGenerator json, String field, RunStatus status) throws IOException {
    Json.writeEnum(json, field, status, STATUS_PREFIX);
  }

  static void writeConflict(JsonGenerator json, CommandResult result) throws IOException {
    json.writeBooleanField("conflict", result.getConflict());
    if (result.getConflictUnknown()) {
      json.writeBooleanField("conflictUnknown", true);
    }
  }

  static void writeTime(JsonGenerator json, String field, boolean present, long epochMillis)
      throws IOException {
    if (present) {
      json.writeNumberField(field, epochMillis);
    } else {
      json.writeNullField(field);
    }
  }

  private static void writePermitRequest(JsonGenerator json, RunDescription run)
      throws IOException {
    json.writeObjectFieldStart("permitRequest");
    json.writeStringField("step", run.getPermitRequest().getStepName());
    json.writeNumberField("requestedAt", run.getPermitRequest().getRequestedAt());
    json.writeArrayFieldStart("limits");
    for (StepLimit requested : run.getPermitRequest().getLimitsList()) {
      Optional<LimitStatus> status =
          run.getLimitStatusesList().stream()
              .filter(known -> known.getLimit().hasCount() == requested.hasCount())
              .findAny();
      StepLimit limit = status.map(LimitStatus::getLimit).orElse(requested);
      json.writeStartObject();
      json.writeStringField("name", limit.getName());
      if (limit.hasCount()) {
        json.writeNumberField("count", limit.getCount());
      } else {
        json.writeNumberField("perSecond", limit.getPerSecond());
      }
      if (status.isPresent()) {
        json.writeNumberField("usedCount", status.get().getUsedCount());
        json.writeNumberField("waitingCount", status.get().getWaitingCount());
      }
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeEndObject();
  }
}
