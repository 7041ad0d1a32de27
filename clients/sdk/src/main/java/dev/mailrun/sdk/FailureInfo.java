package dev.mailrun.sdk;

import dev.mailrun.protocol.Failure;
import java.util.Optional;

/** A recorded exception, or the reason for a cancellation. */
public record FailureInfo(String type, String message, String stackTrace) {
  static Optional<FailureInfo> fromProto(boolean present, Failure failure) {
    return present
        ? Optional.of(
            new FailureInfo(failure.getType(), failure.getMessage(), failure.getStackTrace()))
        : Optional.empty();
  }
}
