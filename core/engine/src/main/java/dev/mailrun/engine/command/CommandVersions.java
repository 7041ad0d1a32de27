package dev.mailrun.engine.command;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.GenericDescriptor;
import com.google.protobuf.Message;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.MarkerKind;
import dev.mailrun.protocol.SendEvent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;

/**
 * The state machine version that each command needs. A replica of an earlier release would ignore a
 * newer field, so the leader refuses such a command until every node supports its version. Fields
 * and enum values of version 4 are numbered from {@link #FIRST_VERSION_4_NUMBER}.
 */
public final class CommandVersions {
  private static final int FIRST_VERSION_4_NUMBER = 300;
  private static final Map<String, Set<Integer>> VERSION_2_NUMBERS_BY_TYPE = loadVersion2Schema();

  private CommandVersions() {}

  /** Returns whether a partition at {@code version} may log {@code command}. */
  public static boolean isSupported(Command command, int version) {
    return version >= PartitionEngine.STATE_MACHINE_VERSION
        || version >= getRequiredVersion(command);
  }

  /** Returns {@code command} without the details of a task failure that {@code version} lacks. */
  public static Command removeUnsupportedDetails(Command command, int version) {
    if (version >= 3 || !command.hasFailTask()) {
      return command;
    }
    Command.Builder reduced = command.toBuilder();
    reduced
        .getFailTaskBuilder()
        .clearDecodingFailed()
        .clearDecodeFailureBuild()
        .clearCrashedBuildId();
    return reduced.build();
  }

  private static int getRequiredVersion(Command command) {
    if (!allNumbersMatch(command, (type, number) -> number < FIRST_VERSION_4_NUMBER)) {
      return 4;
    }
    SendEvent send = command.getSend();
    boolean isStampedForward = send.getRemainingForwardCount() > 0 && send.getDeliveryStamp() != 0;
    if (isStampedForward || !allNumbersMatch(command, CommandVersions::isListed)) {
      return 3;
    }
    return switch (command.getKindCase()) {
      case START -> command.getStart().getInstanceId() == 0 ? 1 : 2;
      case SEND -> send.hasTargetGeneration() || send.getStart().getInstanceId() != 0 ? 2 : 1;
      case CANCEL, TERMINATE, RESUME, ACKNOWLEDGE_DEAD_LETTER -> 1;
      case COMMIT -> usesVersion2(command.getCommit()) ? 2 : 1;
      case FAIL_TASK -> 1;
      case EXPIRE, PURGE, COMPLETE_DELIVERY, RESTORE -> 1;
      default -> 2;
    };
  }

  private static boolean allNumbersMatch(
      Object value, BiPredicate<GenericDescriptor, Integer> predicate) {
    return switch (value) {
      case List<?> elements ->
          elements.stream().allMatch(element -> allNumbersMatch(element, predicate));
      case EnumValueDescriptor constant -> predicate.test(constant.getType(), constant.getNumber());
      case Message message ->
          message.getUnknownFields().isEmpty()
              && message.getAllFields().entrySet().stream()
                  .allMatch(
                      field ->
                          predicate.test(message.getDescriptorForType(), field.getKey().getNumber())
                              && allNumbersMatch(field.getValue(), predicate));
      default -> true;
    };
  }

  private static boolean isListed(GenericDescriptor type, int number) {
    return VERSION_2_NUMBERS_BY_TYPE.getOrDefault(type.getName(), Set.of()).contains(number);
  }

  private static Map<String, Set<Integer>> loadVersion2Schema() {
    var schema = new Properties();
    try (var input = CommandVersions.class.getResourceAsStream("version-2-schema.properties")) {
      schema.load(input);
    } catch (IOException e) {
      throw new UncheckedIOException("version-2-schema.properties is unreadable", e);
    }
    return schema.stringPropertyNames().stream()
        .collect(
            toMap(
                type -> type,
                type ->
                    Pattern.compile("\\d+")
                        .matcher(schema.getProperty(type))
                        .results()
                        .map(number -> Integer.valueOf(number.group()))
                        .collect(toSet())));
  }

  public static boolean usesVersion2(CommitTask commit) {
    for (int index = 0; index < commit.getEntriesCount(); index++) {
      if (usesVersion2(commit.getEntries(index))) {
        return true;
      }
    }
    return commit.getKeySchemeValue() != 0;
  }

  private static boolean usesVersion2(HistoryEntry entry) {
    return entry.getMarker().getKindValue() > MarkerKind.MARKER_KIND_VERSION_VALUE
        || entry.getMarker().getRetired()
        || entry.getMarker().hasScope()
        || entry.getStartChild().getFollowingCount() > 0
        || entry.getWait().getShielded();
  }
}
