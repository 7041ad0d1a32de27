package dev.mailrun.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.ResultCode;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/**
 * The HTTP form of a send's result, as a response or as an element of a batch's response.
 *
 * @param generated whether the node chose {@code referenceId}
 */
record SendAnswer(CommandResult result, String referenceId, boolean generated) {
  private static final Response.Head ACCEPTED_HEAD =
      new Response.Head(HttpResponseStatus.ACCEPTED, HttpHeaderValues.APPLICATION_JSON);

  Response toResponse() {
    if (result.getCode() == ResultCode.RESULT_CODE_ACCEPTED && !generated && !result.hasKey()) {
      String body = "{\"outcome\":\"accepted\",\"sequence\":" + result.getSequence() + "}";
      return new Response(ACCEPTED_HEAD, body.getBytes(StandardCharsets.US_ASCII));
    }
    return isStored() ? describeStoredEvent(_ -> {}) : createProblem().toResponse();
  }

  Response describeStoredEvent(Json.FieldWriter moreFields) {
    return Response.json(
        getStatus(),
        json -> {
          writeStoredEvent(json);
          moreFields.write(json);
        });
  }

  /** Writes the numeric status and the fields of the response. */
  void writeBatchResult(JsonGenerator json) throws IOException {
    if (isStored()) {
      json.writeNumberField("status", getStatus().code());
      writeStoredEvent(json);
    } else {
      createProblem().writeFields(json);
    }
  }

  HttpResponseStatus getStatus() {
    if (!isStored()) {
      return createProblem().getStatus();
    }
    return isDuplicate() ? HttpResponseStatus.OK : HttpResponseStatus.ACCEPTED;
  }

  boolean isStored() {
    return switch (result.getCode()) {
      case RESULT_CODE_ACCEPTED, RESULT_CODE_QUEUED, RESULT_CODE_DUPLICATE -> true;
      default -> false;
    };
  }

  /** The duplicate of a generated ID is the node's own retry, so the sender sees "accepted". */
  private boolean isDuplicate() {
    return result.getCode() == ResultCode.RESULT_CODE_DUPLICATE && !generated;
  }

  Problem createProblem() {
    Problem problem =
        Problem.fromResult(result.getCode(), result.getMessage())
            .withMember("referenceId", referenceId);
    return result.hasKey() ? problem.withMember("runId", result.getKey().getRunId()) : problem;
  }

  /** Writes the outcome of a send whose event is in a mailbox, or else at its key. */
  private void writeStoredEvent(JsonGenerator json) throws IOException {
    if (isDuplicate()) {
      json.writeStringField("outcome", "duplicate");
      writeLocation(json);
      RunJson.writeConflict(json, result);
      if (result.getRunStatusValue() != 0) {
        RunJson.writeStatus(json, "runStatus", result.getRunStatus());
      }
    } else if (result.getSequence() == 0) {
      json.writeStringField("outcome", "queued");
      json.writeNumberField("subscriberCount", result.getKey().getSubscriberCount());
    } else {
      json.writeStringField("outcome", "accepted");
      writeLocation(json);
    }
    if (generated) {
      json.writeStringField("referenceId", referenceId);
    }
  }

  private void writeLocation(JsonGenerator json) throws IOException {
    if (!result.getKey().getRunId().isEmpty()) {
      json.writeStringField("runId", result.getKey().getRunId());
    }
    if (result.getSequence() != 0) {
      json.writeNumberField("sequence", result.getSequence());
    }
  }
}
