package dev.mailrun.sdk;

import dev.mailrun.protocol.NamedNumber;
import dev.mailrun.protocol.ResetRun;
import java.time.Instant;

/** The immutable options of {@link MailrunClient#reset}. */
public final class ResetOptions {
  /** Resets a run to its failed step, unless that could repeat an effect. */
  public static final ResetOptions DEFAULT = new ResetOptions(ResetRun.getDefaultInstance());

  private final ResetRun request;

  private ResetOptions(ResetRun request) {
    this.request = request;
  }

  /** Discards the history from {@code position} on. A run without a failed step needs it. */
  public ResetOptions withPosition(int position) {
    return new ResetOptions(request.toBuilder().setPosition(position).build());
  }

  /** Resets the run even if that can repeat an effect, such as a completed step. */
  public ResetOptions withForce() {
    return new ResetOptions(request.toBuilder().setForce(true).build());
  }

  /** Holds the timeouts of the run, until its refused senders have sent their events again. */
  public ResetOptions withTimeoutsHeld() {
    return new ResetOptions(request.toBuilder().setHoldTimeouts(true).build());
  }

  /** Gives all further steps new idempotency keys, for a service that stores its refusals. */
  public ResetOptions withNewIdempotencyKeys() {
    return new ResetOptions(request.toBuilder().setNewIdempotencyKeys(true).build());
  }

  /**
   * Makes the run record {@code version} for the change, and discards its marker if it has one. The
   * run may then execute another branch than the one that has failed.
   */
  public ResetOptions withChosenVersion(String changeId, int version) {
    var choice = NamedNumber.newBuilder().setName(changeId).setNumber(version);
    return new ResetOptions(request.toBuilder().setChosenVersion(choice).build());
  }

  /** Refuses the reset unless the run still has the failure that closed it at {@code closedAt}. */
  public ResetOptions withClosedAt(Instant closedAt) {
    return new ResetOptions(request.toBuilder().setClosedAt(closedAt.toEpochMilli()).build());
  }

  ResetRun.Builder createRequest() {
    return request.toBuilder();
  }
}
