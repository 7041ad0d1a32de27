package dev.mailrun.sdk.workflow;

import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * When a wait times out. Times round up to milliseconds. An unread event wins even with a zero
 * timeout or a deadline in the past. A replay never changes the deadline of a recorded wait.
 *
 * @param timeout counts from the moment that the wait is first recorded, or null
 * @param deadline an absolute cluster time, or null
 * @param closesOnTimeout see {@link #closeOnTimeout}
 */
public record WaitOptions(
    @Nullable Duration timeout, @Nullable Instant deadline, boolean closesOnTimeout) {
  /** Waits indefinitely, but times out at once if every name is closed and none is unread. */
  public static final WaitOptions NO_TIMEOUT = new WaitOptions(null, null, false);

  /** Rejects a wait that has both a timeout and a deadline. */
  public WaitOptions {
    if (timeout != null && deadline != null) {
      throw new IllegalArgumentException("timeout and deadline are mutually exclusive");
    }
  }

  /** Times out after {@code timeout}. A negative value counts as zero. */
  public static WaitOptions timeout(Duration timeout) {
    return new WaitOptions(Objects.requireNonNull(timeout, "timeout"), null, false);
  }

  /** Times out at {@code deadline}. */
  public static WaitOptions deadline(Instant deadline) {
    return new WaitOptions(null, Objects.requireNonNull(deadline, "deadline"), false);
  }

  /**
   * Makes the timeout also close the wait's event names, atomically. Each such event is then either
   * read by this wait or refused to its sender.
   */
  public WaitOptions closeOnTimeout() {
    return new WaitOptions(timeout, deadline, true);
  }
}
