package dev.mailrun.engine.command;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_INVALID_ARGUMENT;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_PAYLOAD_TOO_LARGE;
import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.mailbox.Mailbox;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.HeaderMaps;
import dev.mailrun.protocol.Headers;
import dev.mailrun.protocol.KeyOperation;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.NamedNumber;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;

/**
 * The checks from which handlers compose their validation. Each throws {@link RefusalException}
 * with a message that names the field.
 */
public final class Checks {
  private static final int MAX_REASON_BYTES = 16 << 10;

  /** The refusal of an invalid command or query. */
  public static final class RefusalException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ResultCode code;

    private RefusalException(ResultCode code, String message) {
      super(message, null, false, false);
      this.code = code;
    }

    public CommandResult toResult() {
      return Results.create(code, requireNonNull(getMessage()));
    }
  }

  private Checks() {}

  public static void checkReason(String reason) {
    checkText("reason", reason, MAX_REASON_BYTES);
  }

  public static void checkName(String field, String value) {
    if (value.isEmpty()) {
      throw createInvalid(field + " must not be empty");
    }
    checkText(field, value, Limits.MAX_NAME_BYTES);
  }

  /** Also accepts the ID of a key's record. */
  public static void checkRunId(String runId) {
    checkName(Keys.isRecordId(runId) ? "key" : "runId", Keys.removePrefix(runId));
  }

  public static void checkKeyOperation(KeyOperation operation) {
    check(
        operation != KeyOperation.KEY_OPERATION_UNSPECIFIED
            && operation != KeyOperation.UNRECOGNIZED,
        "The operation on the key is unknown");
  }

  public static void checkChosenVersion(NamedNumber choice) {
    checkName("The change of chosenVersion", choice.getName());
    check(choice.getNumber() >= 0, "chosenVersion must not be negative");
  }

  /** An unpaired surrogate is refused because two different strings would share one UTF-8 key. */
  public static void checkText(String field, String value, int maxBytes) {
    long byteCount = value.length();
    for (int index = 0; index < value.length(); index++) {
      char character = value.charAt(index);
      if (character >= 0x80) {
        boolean isSurrogate = Character.isSurrogate(character);
        if (isSurrogate
            && Character.isBmpCodePoint(value.codePointAt(index))
            && Character.isBmpCodePoint(value.codePointBefore(index + 1))) {
          throw createInvalid(field + " has an unpaired surrogate at index " + index);
        }
        byteCount += character < 0x800 || isSurrogate ? 1 : 2;
      }
    }
    if (byteCount > maxBytes) {
      throw createInvalid(
          field + " has " + byteCount + " bytes of UTF-8; the limit is " + maxBytes);
    }
  }

  public static void checkSize(String field, int sizeBytes, int maxBytes) {
    if (sizeBytes > maxBytes) {
      throw new RefusalException(
          RESULT_CODE_PAYLOAD_TOO_LARGE,
          field + " has " + sizeBytes + " bytes; the limit is " + maxBytes);
    }
  }

  public static void checkCount(String field, int count, int maxCount) {
    if (count > maxCount) {
      throw createInvalid(field + " has " + count + " elements; the limit is " + maxCount);
    }
  }

  public static void check(boolean condition, String message) {
    if (!condition) {
      throw createInvalid(message);
    }
  }

  public static void checkPayload(String field, Payload payload) {
    checkSize(field, payload.getData().size(), Limits.MAX_PAYLOAD_BYTES);
    if (payload.hasHeaders()) {
      checkHeaders(payload.getHeaders());
    }
    String contentType = payload.getContentType();
    checkText("contentType", contentType, Limits.MAX_NAME_BYTES);
    for (int index = 0; index < contentType.length(); index++) {
      char character = contentType.charAt(index);
      check(
          (character >= ' ' && character <= '~') || character == '\t',
          "contentType must be printable ASCII");
    }
  }

  public static void checkHeaders(Headers headers) {
    check(headers.getUnknownFields().isEmpty(), "headers has an unknown field");
    String violation = HeaderMaps.findViolation(headers.getValuesMap());
    if (violation != null) {
      throw createInvalid(violation);
    }
  }

  public static void checkFailure(Failure failure) {
    checkSize("The failure", failure.getSerializedSize(), Limits.MAX_PAYLOAD_BYTES);
  }

  public static void checkSentName(String name) {
    checkName("The event name", name);
    check(
        !Mailbox.isChildOutcomeName(name),
        "Event names that start with " + Limits.CHILD_EVENT_PREFIX + " are reserved");
  }

  public static void checkAwaitedName(String name) {
    checkName(
        "The event name",
        Mailbox.isChildOutcomeName(name)
            ? name.substring(Limits.CHILD_EVENT_PREFIX.length())
            : name);
  }

  public static RefusalException createInvalid(String message) {
    return new RefusalException(RESULT_CODE_INVALID_ARGUMENT, message);
  }
}
