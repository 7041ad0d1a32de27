package dev.mailrun.protocol.feed;

import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import java.util.concurrent.CompletionException;

/** Ends the read of a page, with the code that its caller gets. */
public final class FeedRefusalException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ResultCode code;

  FeedRefusalException(ResultCode code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  /**
   * Returns the refusal that has failed a read of {@link FeedReader}, or throws any other cause.
   */
  public static CommandResult toResult(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof FeedRefusalException refusal) {
      return Results.create(refusal.code, String.valueOf(refusal.getMessage()));
    }
    throw new IllegalStateException("The read of the change feed failed", failure);
  }
}
