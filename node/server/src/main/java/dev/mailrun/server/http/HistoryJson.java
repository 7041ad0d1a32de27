package dev.mailrun.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.MarkerEntry;
import dev.mailrun.protocol.MarkerKind;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.ScopeRecord;
import dev.mailrun.protocol.SendEventEntry;
import dev.mailrun.protocol.StartChildEntry;
import dev.mailrun.protocol.StepEntry;
import dev.mailrun.protocol.WaitEntry;
import java.io.IOException;

/** The JSON form of history entries. An open entry has a null outcome and a null recordedAt. */
final class HistoryJson {
  private static final int EXPORT_VERSION = 1;

  private HistoryJson() {}

  /** With {@code export}, it adds the protobuf form, from which a replay gets the exact bytes. */
  static void writePage(JsonGenerator json, QueryResult page, int firstPosition, boolean export)
      throws IOException {
    RunJson.writeCommonFields(json, page.getRun());
    json.writeNumberField("generation", page.getRun().getGeneration());
    json.writeNumberField("resetCount", page.getRun().getResetCount());
    json.writeBooleanField("historyPurged", page.getRun().getHistoryPurged());
    if (export) {
      json.writeNumberField("exportVersion", EXPORT_VERSION);
      json.writeBinaryField("encodedRun", page.getRun().toByteArray());
    }
    json.writeArrayFieldStart("entries");
    for (int index = 0; index < page.getHistoryCount(); index++) {
      json.writeStartObject();
      json.writeNumberField("position", firstPosition + index);
      writeEntry(json, page.getHistory(index));
      if (export) {
        json.writeBinaryField("encoded", page.getHistory(index).toByteArray());
      }
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static void writeEntry(JsonGenerator json, HistoryEntry entry) throws IOException {
    boolean isScope = entry.getMarker().hasScope();
    if (isScope) {
      Json.writeEnum(json, "type", entry.getMarker().getKind(), "MARKER_KIND_");
    } else {
      Json.writeEnum(json, "type", entry.getKindCase(), "");
    }
    RunJson.writeTime(json, "recordedAt", entry.getRecordedAt() != 0, entry.getRecordedAt());
    switch (entry.getKindCase()) {
      case WAIT -> writeWait(json, entry.getWait());
      case STEP -> writeStep(json, entry.getStep());
      case MARKER -> {
        if (isScope) {
          writeScope(json, entry.getMarker());
        } else {
          writeMarker(json, entry.getMarker());
        }
      }
      case CLOSE_MAILBOX ->
          Json.writeList(
              json, "events", entry.getCloseMailbox().getEventsList(), RunJson::writeEvent);
      case START_CHILD -> writeStartChild(json, entry.getStartChild());
      case SEND_EVENT -> writeSendEvent(json, entry.getSendEvent());
      case KEY -> {
        json.writeStringField("operation", Keys.formatOperation(entry.getKey().getOperation()));
        json.writeStringField("key", entry.getKey().getKey());
        writeDeliveryOutcome(json, entry.getKey().getResult());
      }
      case BLOCK, KIND_NOT_SET -> {}
    }
  }

  private static void writeWait(JsonGenerator json, WaitEntry wait) throws IOException {
    RunJson.writeWaitRequest(json, wait);
    json.writeStringField(
        "outcome",
        switch (wait.getResolution()) {
          case WAIT_RESOLUTION_EVENTS -> "event";
          case WAIT_RESOLUTION_TIMEOUT -> "timeout";
          case WAIT_RESOLUTION_CANCELLED -> "cancelled";
          case WAIT_RESOLUTION_OPEN, UNRECOGNIZED -> null;
        });
    Json.writeList(json, "events", wait.getEventsList(), RunJson::writeEvent);
  }

  private static void writeStep(JsonGenerator json, StepEntry step) throws IOException {
    json.writeStringField("name", step.getName());
    json.writeStringField("outcome", step.hasFailure() ? "failed" : "completed");
    if (step.hasFailure()) {
      RunJson.writeFailure(json, step.getFailure());
      json.writeBooleanField("willRetry", step.getWillRetry());
    } else if (!step.getResult().getData().isEmpty()) {
      Payloads.writePayload(json, "result", step.getResult());
    }
  }

  private static void writeMarker(JsonGenerator json, MarkerEntry marker) throws IOException {
    Json.writeEnum(json, "kind", marker.getKind(), "MARKER_KIND_");
    json.writeStringField("name", marker.getName());
    json.writeNumberField("value", marker.getValue());
  }

  private static void writeScope(JsonGenerator json, MarkerEntry marker) throws IOException {
    ScopeRecord scope = marker.getScope();
    boolean isLoop = marker.getKind() == MarkerKind.MARKER_KIND_LOOP;
    json.writeStringField("name", marker.getName());
    json.writeNumberField("startPosition", scope.getStartPosition());
    if (isLoop) {
      json.writeNumberField("iterationCount", marker.getValue());
    }
    if (marker.hasFailure()) {
      json.writeStringField("outcome", "failed");
      RunJson.writeFailure(json, marker.getFailure());
    } else {
      json.writeStringField("outcome", scope.getEnded() ? "completed" : "continued");
    }
    if (scope.hasValue()) {
      Payloads.writePayload(json, isLoop ? "state" : "result", scope.getValue());
    }
  }

  private static void writeStartChild(JsonGenerator json, StartChildEntry child)
      throws IOException {
    json.writeStringField("runId", child.getRunId());
    json.writeStringField("workflow", child.getWorkflow());
    Json.writeEnum(json, "parentClosePolicy", child.getParentClosePolicy(), "PARENT_CLOSE_POLICY_");
    writeDeliveryOutcome(json, child.getResult());
    if (child.hasInput()) {
      Payloads.writePayload(json, "input", child.getInput());
    }
  }

  private static void writeSendEvent(JsonGenerator json, SendEventEntry send) throws IOException {
    if (!send.getKey().isEmpty()) {
      json.writeStringField("key", send.getKey());
    }
    if (!send.getRunId().isEmpty()) {
      json.writeStringField("runId", send.getRunId());
    }
    json.writeStringField("name", send.getName());
    writeDeliveryOutcome(json, send.getResult());
    if (send.getSequence() != 0) {
      json.writeNumberField("sequence", send.getSequence());
    }
    if (send.hasPayload()) {
      Payloads.writePayload(json, "payload", send.getPayload());
    }
  }

  private static void writeDeliveryOutcome(JsonGenerator json, ResultCode result)
      throws IOException {
    if (result == ResultCode.RESULT_CODE_UNSPECIFIED) {
      json.writeNullField("outcome");
    } else {
      Json.writeEnum(json, "outcome", result, "RESULT_CODE_");
    }
  }
}
