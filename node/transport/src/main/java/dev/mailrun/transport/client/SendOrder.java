package dev.mailrun.transport.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one client's sends from overtaking a pipelined send that has failed retryably.
 *
 * <p>The client cannot know when the caller of a pipelined send has looked at its result. So the
 * failure blocks the run until a call shows that: a repetition of the failed send, or of one that
 * was refused behind it. Time alone never ends the block. A blocking send needs none, because its
 * caller has the result before its next call.
 *
 * <p>Each send is registered on its caller's thread, and started later on the client's loop, in the
 * same order. See journal/ordered-sends.md.
 */
public final class SendOrder {
  /** The oldest failure, or refusal behind one, is forgotten above this count. */
  static final int MAX_ENTRY_COUNT = 100_000;

  /**
   * A pipeline that contains a reference ID twice looks like a repetition. So a failed send can be
   * skipped only when its caller has had the result for this long.
   */
  static final long MIN_SKIP_DELAY_NANOS = MILLISECONDS.toNanos(100);

  /** The position of one send among the calls of the client. */
  public static final class Ticket {
    private final String runId;
    private final String referenceId;
    private final long callNumber;
    private final boolean isPipelined;
    private @Nullable CommandResult refusal;
    private volatile OptionalLong deliveryNanos = OptionalLong.empty();

    private Ticket(Command send, long callNumber, boolean isPipelined) {
      this.runId = send.getRunId();
      this.referenceId = send.getSend().getReferenceId();
      this.callNumber = callNumber;
      this.isPipelined = isPipelined;
    }

    /** Returns the result of a send whose run was blocked at its registration, or null. */
    public @Nullable CommandResult getRefusal() {
      return refusal;
    }

    /** Notes that the caller's callback has received the result. */
    public void recordDelivery(long nowNanos) {
      deliveryNanos = OptionalLong.of(nowNanos);
    }

    private boolean maySkip(long nowNanos) {
      OptionalLong delivery = deliveryNanos;
      return delivery.isPresent() && nowNanos - delivery.getAsLong() >= MIN_SKIP_DELAY_NANOS;
    }
  }

  /** The sends to the run that were registered after {@code ticket} and up to its failure. */
  private record Failure(Ticket ticket, long lastCallNumber, CommandResult refusalBehind) {
    boolean covers(Ticket other) {
      return ticket.callNumber < other.callNumber && other.callNumber <= lastCallNumber;
    }
  }

  private record RefusedSend(long failedCallNumber, String referenceId) {}

  // Guarded by this.
  private final SequencedMap<String, Failure> blocksByRunId = new LinkedHashMap<>();
  private final SequencedSet<RefusedSend> refusedSends = new LinkedHashSet<>();
  private long lastCallNumber;

  /** Confined to the loop. A failure stays, also without its block, until its sends are started. */
  private final SequencedMap<String, Failure> recentFailuresByRunId = new LinkedHashMap<>();

  /**
   * Numbers a call, on any thread.
   *
   * @param isPipelined whether the caller may send again without having seen the result
   */
  public synchronized Ticket registerSend(Command send, boolean isPipelined, long nowNanos) {
    var ticket = new Ticket(send, ++lastCallNumber, isPipelined);
    Failure block = blocksByRunId.get(ticket.runId);
    if (block == null) {
      return ticket;
    }
    Ticket failed = block.ticket();
    if (failed.referenceId.equals(ticket.referenceId)
        || (failed.maySkip(nowNanos)
            && refusedSends.contains(new RefusedSend(failed.callNumber, ticket.referenceId)))) {
      blocksByRunId.remove(ticket.runId);
    } else {
      recordRefusalBehind(ticket);
      ticket.refusal = block.refusalBehind();
    }
    return ticket;
  }

  /** Records, on any thread, the retryable refusal of the send that was registered last. */
  public void recordImmediateFailure(Ticket ticket, CommandResult result) {
    if (ticket.isPipelined) {
      blockRun(ticket, result);
    }
  }

  /** Returns, on the loop, the refusal of a send that is behind a failed one, or null. */
  @Nullable CommandResult checkStart(Ticket ticket) {
    while (!recentFailuresByRunId.isEmpty()
        && recentFailuresByRunId.firstEntry().getValue().lastCallNumber() < ticket.callNumber) {
      recentFailuresByRunId.pollFirstEntry();
    }
    Failure failure = findFailureBefore(ticket);
    if (failure == null) {
      return ticket.refusal;
    }
    recordRefusalBehind(ticket);
    return failure.refusalBehind();
  }

  /** Records, on the loop, the result of a send that has passed {@link #checkStart}. */
  void recordResult(Ticket ticket, CommandResult result) {
    if (!Results.isRetryable(result)) {
      return;
    }
    if (ticket.isPipelined && findFailureBefore(ticket) == null) {
      recentFailuresByRunId.putLast(ticket.runId, blockRun(ticket, result));
    } else {
      recordRefusalBehind(ticket);
    }
  }

  private @Nullable Failure findFailureBefore(Ticket ticket) {
    Failure failure = recentFailuresByRunId.get(ticket.runId);
    return failure != null && failure.covers(ticket) ? failure : null;
  }

  /** The earliest call holds the block, since the caller repeats from there. */
  private synchronized Failure blockRun(Ticket ticket, CommandResult result) {
    String reason = "The earlier send \"" + ticket.referenceId + "\" failed; repeat it first. ";
    var failure = new Failure(ticket, lastCallNumber, createRefusal(result, reason));
    Failure block = blocksByRunId.get(ticket.runId);
    if (block == null || ticket.callNumber < block.ticket().callNumber) {
      blocksByRunId.putLast(ticket.runId, failure);
      if (blocksByRunId.size() > MAX_ENTRY_COUNT) {
        blocksByRunId.pollFirstEntry();
      }
    }
    return failure;
  }

  private synchronized void recordRefusalBehind(Ticket ticket) {
    Failure block = blocksByRunId.get(ticket.runId);
    if (block != null && block.ticket().callNumber < ticket.callNumber) {
      refusedSends.addLast(new RefusedSend(block.ticket().callNumber, ticket.referenceId));
      if (refusedSends.size() > MAX_ENTRY_COUNT) {
        refusedSends.removeFirst();
      }
    }
  }

  static CommandResult createRefusalBehind(CommandResult failure) {
    return createRefusal(failure, "An earlier send to the run failed. ");
  }

  private static CommandResult createRefusal(CommandResult failure, String reason) {
    boolean isKnown = failure.getCode() != ResultCode.RESULT_CODE_UNKNOWN;
    return Results.create(
        isKnown ? failure.getCode() : ResultCode.RESULT_CODE_UNAVAILABLE,
        reason + failure.getMessage());
  }
}
