package dev.mailrun.protocol;

import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.MessageOrBuilder;
import java.util.List;

/**
 * The state machine version that the fields of a request need. A node of an earlier release drops
 * the fields that it does not know, so both the client and the leader refuse a request with such a
 * field until every node supports its version.
 */
public final class FieldVersions {
  /** The state machine version of this release, which knows every field. */
  public static final int LATEST_VERSION = 5;

  public static final CommandResult UPGRADE_IN_PROGRESS =
      Results.create(
          ResultCode.RESULT_CODE_UNAVAILABLE,
          "The request needs a newer state machine version; upgrade every node first");

  private static final int FIRST_VERSION_5_NUMBER = 800;

  private FieldVersions() {}

  /** A cluster is below the supported versions only briefly, after a full-stop upgrade. */
  public static boolean isSupported(MessageOrBuilder request, int version) {
    return version >= LATEST_VERSION
        || (version >= Limits.MIN_SUPPORTED_VERSION && !hasVersion5Number(request));
  }

  private static boolean hasVersion5Number(Object value) {
    return switch (value) {
      case List<?> elements -> elements.stream().anyMatch(FieldVersions::hasVersion5Number);
      case EnumValueDescriptor constant -> constant.getNumber() >= FIRST_VERSION_5_NUMBER;
      case MessageOrBuilder message ->
          !message.getUnknownFields().isEmpty()
              || message.getAllFields().entrySet().stream()
                  .anyMatch(
                      field ->
                          field.getKey().getNumber() >= FIRST_VERSION_5_NUMBER
                              || hasVersion5Number(field.getValue()));
      default -> false;
    };
  }
}
