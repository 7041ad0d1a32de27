package dev.mailrun.sidecar;

import dev.mailrun.sdk.internal.foreign.ForeignAttempt;
import dev.mailrun.sdk.internal.foreign.ForeignFailure;
import dev.mailrun.sdk.internal.foreign.ForeignFailure.Details;
import dev.mailrun.sdk.workflow.RetryAfterException;
import dev.mailrun.sdk.workflow.RunCancelledException;
import dev.mailrun.sdk.workflow.TerminalException;
import java.time.Duration;

/** The throwables that stand for the host's exceptions. The SDK acts on their superclasses. */
@SuppressWarnings("serial") // They are never serialized.
final class HostFailures {
  private HostFailures() {}

  /** Returns an {@link Error} or a {@link RuntimeException} for a {@code throw} message. */
  static Throwable parseFailure(Message message, String runId) {
    String kind = message.getText("kind");
    Details details = parseDetails(message, kind.equals("incompatibleValue"));
    return switch (kind) {
      case "exception" -> new HostException(details);
      case "terminal" -> new HostTerminalException(details);
      case "retryAfter" -> new HostRetryAfterException(details, message.getDuration("delayMs"));
      case "cancelled" -> new RunCancelledException(runId);
      case "permitExpired" -> new ForeignAttempt.PermitExpiredException();
      case "fatal", "incompatibleValue" -> new HostError(details);
      default -> throw new IllegalArgumentException("kind \"" + kind + "\" is unknown");
    };
  }

  static Error parseParking(Message call) {
    return new HostError(parseDetails(call, true));
  }

  static RuntimeException createRejection(String message) {
    return new HostException(new Details("", message, "", false));
  }

  private static Details parseDetails(Message message, boolean parksRun) {
    return new Details(
        message.getText("failureType"),
        message.getText("message"),
        message.has("stackTrace") ? message.getText("stackTrace") : "",
        parksRun);
  }

  private static final class HostException extends RuntimeException implements ForeignFailure {
    private final Details details;

    HostException(Details details) {
      super(details.message());
      this.details = details;
    }

    @Override
    public Details getDetails() {
      return details;
    }
  }

  private static final class HostTerminalException extends TerminalException
      implements ForeignFailure {
    private final Details details;

    HostTerminalException(Details details) {
      super(details.message());
      this.details = details;
    }

    @Override
    public Details getDetails() {
      return details;
    }
  }

  private static final class HostRetryAfterException extends RetryAfterException
      implements ForeignFailure {
    private final Details details;

    HostRetryAfterException(Details details, Duration delay) {
      super(delay);
      this.details = details;
    }

    @Override
    public Details getDetails() {
      return details;
    }
  }

  /** Every suspension ends with one, so it has no Java stack trace. */
  private static final class HostError extends Error implements ForeignFailure {
    private final Details details;

    HostError(Details details) {
      super(details.message(), null, false, false);
      this.details = details;
    }

    @Override
    public Details getDetails() {
      return details;
    }
  }
}
