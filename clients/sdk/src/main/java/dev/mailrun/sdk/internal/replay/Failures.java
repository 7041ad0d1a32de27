package dev.mailrun.sdk.internal.replay;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.Keys;
import dev.mailrun.sdk.internal.foreign.ForeignFailure;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Builds {@link Failure} records of bounded size. */
final class Failures {
  private static final int MAX_MESSAGE_CHARS = 2048;
  private static final int MAX_STACK_TRACE_CHARS = 4096;

  private Failures() {}

  static Failure create(String type, String message) {
    return Failure.newBuilder()
        .setType(type)
        .setMessage(truncate(message, MAX_MESSAGE_CHARS))
        .build();
  }

  static Failure summarize(Throwable cause) {
    return cause instanceof ForeignFailure foreign
        ? create(foreign.getDetails().type(), foreign.getDetails().message())
        : create(cause.getClass().getName(), readText(cause::getMessage));
  }

  static Failure captureWithStackTrace(Throwable cause) {
    return summarize(cause).toBuilder()
        .setStackTrace(truncate(readText(() -> formatStackTrace(cause)), MAX_STACK_TRACE_CHARS))
        .build();
  }

  /** Returns {@code cause.toString()}, or a substitute if that throws. */
  static String describeThrowable(Throwable cause) {
    return cause instanceof ForeignFailure foreign
        ? foreign.getDetails().type() + ": " + foreign.getDetails().message()
        : readText(cause::toString);
  }

  private static String formatStackTrace(Throwable cause) {
    if (cause instanceof ForeignFailure foreign) {
      return foreign.getDetails().stackTrace();
    }
    var stackTrace = new StringWriter();
    cause.printStackTrace(new PrintWriter(stackTrace));
    return stackTrace.toString();
  }

  /** An application's exception computes its text with code that may itself fail. */
  private static String readText(Supplier<@Nullable String> source) {
    try {
      return Objects.requireNonNullElse(source.get(), "");
    } catch (Throwable error) {
      return "(formatting the exception threw " + error.getClass().getName() + ")";
    }
  }

  static Failure createDivergence(
      String runId, int position, HistoryEntry recorded, String attempted) {
    return createDivergence(runId, position, describeCall(recorded), attempted);
  }

  static Failure createDivergence(String runId, int position, String recorded, String attempted) {
    String remedy = "discard the rest of it with 'mailrun reset --position %d'".formatted(position);
    return createDivergence(runId, position, recorded, attempted, remedy);
  }

  /** A reset discards the marker of a branch only if it names the version that replaces it. */
  static Failure createVersionDivergence(
      String runId, int position, HistoryEntry marker, String attempted, int nextVersion) {
    String remedy =
        "leave that branch, if its steps have had no effect, with 'mailrun reset --choose-version %s:%d'"
            .formatted(marker.getMarker().getName(), nextVersion);
    return createDivergence(runId, position, describeCall(marker), attempted, remedy);
  }

  private static Failure createDivergence(
      String runId, int position, String recorded, String attempted, String remedy) {
    return create(
        "Divergence",
        "run \"%s\" departs from its history at position %d: recorded %s, attempted %s"
                .formatted(runId, position, recorded, attempted)
            + ". Deploy code that matches the history, or "
            + remedy);
  }

  static String describeCall(HistoryEntry entry) {
    return switch (entry.getKindCase()) {
      case WAIT ->
          entry.getWait().getNamesCount() == 0
              ? "sleep"
              : "wait for " + entry.getWait().getNamesList();
      case STEP -> describeStep(entry.getStep().getName(), entry.getStep().getBranchIndex());
      case MARKER -> {
        String kind = entry.getMarker().getKind().name().replace("MARKER_KIND_", "");
        String marker = kind.toLowerCase(Locale.ROOT) + " marker";
        String name = entry.getMarker().getName();
        if (entry.getMarker().hasScope()) {
          yield "the record of %s \"%s\"".formatted(kind.toLowerCase(Locale.ROOT), name);
        }
        yield name.isEmpty()
            ? marker
            : "%s \"%s\" = %d".formatted(marker, name, entry.getMarker().getValue());
      }
      case CLOSE_MAILBOX -> "closeMailbox";
      case START_CHILD ->
          "start of child \"%s\" of workflow \"%s\""
              .formatted(entry.getStartChild().getRunId(), entry.getStartChild().getWorkflow());
      case SEND_EVENT ->
          entry.getSendEvent().getKey().isEmpty()
              ? "send of \"%s\" to run \"%s\""
                  .formatted(entry.getSendEvent().getName(), entry.getSendEvent().getRunId())
              : "send of \"%s\" to key \"%s\""
                  .formatted(entry.getSendEvent().getName(), entry.getSendEvent().getKey());
      case KEY ->
          "%s with key \"%s\""
              .formatted(
                  Keys.formatOperation(entry.getKey().getOperation()), entry.getKey().getKey());
      case BLOCK, KIND_NOT_SET -> "an entry that this SDK version does not know";
    };
  }

  static String describeStep(String name, int branchIndex) {
    return "step \"" + name + "\"" + (branchIndex == 0 ? "" : " in branch " + branchIndex);
  }

  /** Replaces unpaired surrogates as serialization does, so that replays see the same text. */
  private static String truncate(String text, int maxChars) {
    String prefix = text.length() <= maxChars ? text : text.substring(0, maxChars) + "...";
    return ByteString.copyFromUtf8(prefix).toStringUtf8();
  }
}
