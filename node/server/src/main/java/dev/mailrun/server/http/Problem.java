package dev.mailrun.server.http;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_PERMISSION_DENIED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_SLOT_MOVED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNAVAILABLE;
import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.CONFLICT;
import static io.netty.handler.codec.http.HttpResponseStatus.FORBIDDEN;
import static io.netty.handler.codec.http.HttpResponseStatus.GONE;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static io.netty.handler.codec.http.HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;
import static io.netty.handler.codec.http.HttpResponseStatus.TOO_MANY_REQUESTS;
import static io.netty.handler.codec.http.HttpResponseStatus.UNAUTHORIZED;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.mailrun.protocol.ResultCode;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * An error answer, rendered as an RFC 9457 problem document. Only the codes {@code
 * outcome_unknown}, {@code internal_error} and {@code partial_failure} leave open whether the
 * request took effect; every other code is a refusal. It has no stack trace, because refusals must
 * stay cheap under overload.
 */
public final class Problem extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient HttpResponseStatus status;
  private final String code;
  private final transient Map<String, String> members = new LinkedHashMap<>();
  private final transient Map<AsciiString, String> headers = new LinkedHashMap<>();

  public Problem(HttpResponseStatus status, String code, String detail) {
    super(detail, null, false, false);
    this.status = status;
    this.code = code;
  }

  public static Problem invalidArgument(String detail) {
    return fromResult(ResultCode.RESULT_CODE_INVALID_ARGUMENT, detail);
  }

  /** Translates the code of a command or query that did not succeed. */
  public static Problem fromResult(ResultCode result, String detail) {
    return switch (result) {
      case RESULT_CODE_INVALID_ARGUMENT -> new Problem(BAD_REQUEST, "invalid_argument", detail);
      case RESULT_CODE_PERMISSION_DENIED -> new Problem(FORBIDDEN, "permission_denied", detail);
      // The caller has passed AccessControl, so another node refused the token of this node.
      case RESULT_CODE_UNAUTHENTICATED ->
          new Problem(SERVICE_UNAVAILABLE, "unavailable", "The leader has another node token");
      case RESULT_CODE_RUN_NOT_FOUND -> new Problem(NOT_FOUND, "run_not_found", detail);
      case RESULT_CODE_KEY_NOT_FOUND -> new Problem(NOT_FOUND, "key_not_found", detail);
      case RESULT_CODE_EVENT_NOT_FOUND -> new Problem(NOT_FOUND, "event_not_found", detail);
      case RESULT_CODE_RUN_CLOSED -> new Problem(CONFLICT, "run_closed", detail);
      case RESULT_CODE_EVENT_CLOSED -> new Problem(CONFLICT, "event_closed", detail);
      case RESULT_CODE_DEAD_LETTER_RESOLVED ->
          new Problem(CONFLICT, "dead_letter_resolved", detail);
      case RESULT_CODE_ERASE_REFUSED -> new Problem(CONFLICT, "erase_refused", detail);
      case RESULT_CODE_RESET_REFUSED -> new Problem(CONFLICT, "reset_refused", detail);
      case RESULT_CODE_CURSOR_EXPIRED -> new Problem(GONE, "cursor_expired", detail);
      case RESULT_CODE_FORCE_REQUIRED -> new Problem(CONFLICT, "force_required", detail);
      case RESULT_CODE_PAYLOAD_TOO_LARGE ->
          new Problem(REQUEST_ENTITY_TOO_LARGE, "payload_too_large", detail);
      case RESULT_CODE_QUOTA_EXCEEDED ->
          new Problem(REQUEST_ENTITY_TOO_LARGE, "quota_exceeded", detail);
      case RESULT_CODE_OVERLOADED -> new Problem(TOO_MANY_REQUESTS, "overloaded", detail);
      case RESULT_CODE_DISK_FULL -> new Problem(SERVICE_UNAVAILABLE, "disk_full", detail);
      case RESULT_CODE_NOT_LEADER, RESULT_CODE_SLOT_MOVED, RESULT_CODE_UNAVAILABLE ->
          new Problem(SERVICE_UNAVAILABLE, "unavailable", detail);
      default ->
          new Problem(
              SERVICE_UNAVAILABLE,
              "outcome_unknown",
              "The request may or may not have taken effect. Retry it, a send with the same"
                  + " reference ID.");
    };
  }

  /** Adds an extension member to the document. */
  Problem withMember(String name, String value) {
    members.put(name, value);
    return this;
  }

  Problem withHeader(AsciiString name, String value) {
    headers.put(name, value);
    return this;
  }

  HttpResponseStatus getStatus() {
    return status;
  }

  String getCode() {
    return code;
  }

  void writeFields(JsonGenerator json) throws IOException {
    String message = getMessage();
    json.writeStringField("title", status.reasonPhrase());
    json.writeNumberField("status", status.code());
    json.writeStringField("code", code);
    json.writeStringField(
        "detail", message == null || message.isEmpty() ? code.replace('_', ' ') : message);
    for (Map.Entry<String, String> member : members.entrySet()) {
      json.writeStringField(member.getKey(), member.getValue());
    }
  }

  Response toResponse() {
    return toResponse(_ -> {});
  }

  Response toResponse(Json.FieldWriter moreFields) {
    byte[] body =
        Json.writeObject(
            json -> {
              writeFields(json);
              moreFields.write(json);
            });
    var response = new Response(status, "application/problem+json", body);
    headers.forEach(response::addHeader);
    if (status.equals(UNAUTHORIZED)) {
      response.addHeader(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    }
    return response;
  }
}
