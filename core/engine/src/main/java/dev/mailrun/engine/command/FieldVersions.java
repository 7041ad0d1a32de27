package dev.mailrun.engine.command;

import static dev.mailrun.protocol.Queries.FIRST_VERSION_4_NUMBER;

import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.HeaderMaps;
import dev.mailrun.protocol.Headers;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.Payload;
import java.util.List;

/**
 * The state machine version that the fields of a command need. A replica of an earlier release
 * would ignore a newer field, so the leader refuses such a command until every node supports its
 * version.
 */
public final class FieldVersions {
  private static final int FIRST_VERSION_5_NUMBER = 800;

  /**
   * Version 3 ignores the mark, like 0.3.0, and version 4 assumes it for all that version 3 stored.
   * So a node sets it without knowing the version at which the command will be applied.
   */
  private static final FieldDescriptor CODEC_MARK =
      Payload.getDescriptor().findFieldByNumber(Payload.CODEC_UNKNOWN_FIELD_NUMBER);

  private static final FieldDescriptor HEADERS =
      Payload.getDescriptor().findFieldByNumber(Payload.HEADERS_FIELD_NUMBER);

  private FieldVersions() {}

  /** A partition has a version below any result only briefly, after a full-stop upgrade. */
  public static int getFirstVersion(Command command) {
    if (hasNumberFrom(FIRST_VERSION_5_NUMBER, command)) {
      return 5;
    }
    return hasNumberFrom(FIRST_VERSION_4_NUMBER, command) ? 4 : Limits.MIN_SUPPORTED_VERSION;
  }

  /** Proxies and agents add a trace context by themselves, so it must not cause a refusal. */
  private static boolean mayBeIgnored(FieldDescriptor field, Object value) {
    return field.equals(CODEC_MARK)
        || (field.equals(HEADERS) && HeaderMaps.hasOnlyTraceContext((Headers) value));
  }

  private static boolean hasNumberFrom(int firstNumber, Object value) {
    return switch (value) {
      case List<?> elements ->
          elements.stream().anyMatch(element -> hasNumberFrom(firstNumber, element));
      case EnumValueDescriptor constant -> constant.getNumber() >= firstNumber;
      case Message message ->
          !message.getUnknownFields().isEmpty()
              || message.getAllFields().entrySet().stream()
                  .anyMatch(
                      field ->
                          (field.getKey().getNumber() >= firstNumber
                                  && !mayBeIgnored(field.getKey(), field.getValue()))
                              || hasNumberFrom(firstNumber, field.getValue()));
      default -> false;
    };
  }
}
