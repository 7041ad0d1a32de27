package dev.mailrun.transport.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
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
 * <p>There are two kinds of block. One applies to all threads, because a caller may move between
 * them. Another caller's retry can end it, so each thread also has its own first failure.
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

  private static final long ALL_THREADS = -1;

  /** The position of one send among the calls of the client. */
  public static final class Ticket {
    private final String runId;
    private final String referenceId;
    private final long callNumber;
    private final long threadId;
    private final boolean isPipelined;
    private @Nullable CommandResult refusal;
    private volatile OptionalLong deliveryNanos = OptionalLong.empty();

    private Ticket(Command send, long callNumber, long threadId, boolean isPipelined) {
      this.runId = send.getRunId();
      this.referenceId = send.getSend().getReferenceId();
      this.callNumber = callNumber;
      this.threadId = threadId;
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

  private record BlockKey(String runId, long threadId) {}

  private record SendKey(String runId, String referenceId) {}

  private record RefusedSend(long failedCallNumber, String referenceId) {}

  // Guarded by this.
  private final SequencedMap<BlockKey, Failure> blocks = new LinkedHashMap<>();
  private final SequencedMap<SendKey, Failure> threadBlocksBySend = new LinkedHashMap<>();
  private final SequencedSet<RefusedSend> refusedSends = new LinkedHashSet<>();
  private final SequencedMap<SendKey, Long> firstCallNumbers = new LinkedHashMap<>();
  private long lastCallNumber;

  /** Confined to the loop. A failure stays, also without its block, until its sends are started. */
  private final SequencedMap<String, Failure> recentFailuresByRunId = new LinkedHashMap<>();

  /**
   * Numbers a call, on any thread.
   *
   * @param isPipelined whether the caller may send again without having seen the result
   */
  public synchronized Ticket registerSend(Command send, boolean isPipelined, long nowNanos) {
    var ticket = new Ticket(send, ++lastCallNumber, Thread.currentThread().threadId(), isPipelined);
    if (blocks.isEmpty()) {
      return ticket;
    }
    List<BlockKey> keys = listBlockKeys(ticket);
    Failure repeated = threadBlocksBySend.remove(new SendKey(ticket.runId, ticket.referenceId));
    if (repeated != null) {
      blocks.remove(new BlockKey(ticket.runId, repeated.ticket().threadId), repeated);
    }
    Failure threadBlock = blocks.get(keys.getLast());
    if (threadBlock != null
        && getFirstCallNumber(ticket) < getFirstCallNumber(threadBlock.ticket())) {
      // The caller has moved to this thread, and has yet to reach the send that blocks it.
      keys = List.of(keys.getFirst());
    }
    for (BlockKey key : keys) {
      Failure block = blocks.get(key);
      if (block != null && !endsBlock(ticket, block.ticket(), nowNanos)) {
        ticket.refusal = block.refusalBehind();
        if (isPipelined) {
          // The caller's next send may come from another thread.
          addBlock(new BlockKey(ticket.runId, ALL_THREADS), block);
        }
        recordRefusalBehind(ticket, block.refusalBehind());
        return ticket;
      }
    }
    keys.forEach(blocks::remove);
    return ticket;
  }

  /**
   * Returns the number of the first call of this send that has failed, or else that of this call.
   */
  private long getFirstCallNumber(Ticket ticket) {
    return firstCallNumbers.getOrDefault(
        new SendKey(ticket.runId, ticket.referenceId), ticket.callNumber);
  }

  private void recordFirstCall(Ticket ticket) {
    firstCallNumbers.putIfAbsent(new SendKey(ticket.runId, ticket.referenceId), ticket.callNumber);
    limitSize(firstCallNumbers.sequencedKeySet());
  }

  private static List<BlockKey> listBlockKeys(Ticket ticket) {
    return List.of(
        new BlockKey(ticket.runId, ALL_THREADS), new BlockKey(ticket.runId, ticket.threadId));
  }

  private boolean endsBlock(Ticket ticket, Ticket failed, long nowNanos) {
    return failed.referenceId.equals(ticket.referenceId)
        || (failed.maySkip(nowNanos)
            && refusedSends.contains(new RefusedSend(failed.callNumber, ticket.referenceId)));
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
    recordRefusalBehind(ticket, failure.refusalBehind());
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
      recordRefusalBehind(ticket, result);
    }
  }

  private @Nullable Failure findFailureBefore(Ticket ticket) {
    Failure failure = recentFailuresByRunId.get(ticket.runId);
    return failure != null && failure.covers(ticket) ? failure : null;
  }

  private synchronized Failure blockRun(Ticket ticket, CommandResult result) {
    recordFirstCall(ticket);
    Failure failure = createFailure(ticket, result);
    listBlockKeys(ticket).forEach(key -> addBlock(key, failure));
    return failure;
  }

  private Failure createFailure(Ticket ticket, CommandResult result) {
    String reason = "The earlier send \"" + ticket.referenceId + "\" failed; repeat it first. ";
    return new Failure(ticket, lastCallNumber, createRefusal(result, reason));
  }

  /** The earliest call holds the block, since the caller repeats from there. */
  private void addBlock(BlockKey key, Failure failure) {
    Ticket ticket = failure.ticket();
    Failure block = blocks.get(key);
    if (block == null || ticket.callNumber < block.ticket().callNumber) {
      blocks.putLast(key, failure);
      limitSize(blocks.sequencedKeySet());
      if (key.threadId() != ALL_THREADS) {
        threadBlocksBySend.putLast(new SendKey(ticket.runId, ticket.referenceId), failure);
        limitSize(threadBlocksBySend.sequencedKeySet());
      }
    }
  }

  private synchronized void recordRefusalBehind(Ticket ticket, CommandResult refusal) {
    recordFirstCall(ticket);
    boolean isBlocked = false;
    for (BlockKey key : listBlockKeys(ticket)) {
      Failure block = blocks.get(key);
      if (block != null && block.ticket().callNumber < ticket.callNumber) {
        isBlocked = true;
        refusedSends.addLast(new RefusedSend(block.ticket().callNumber, ticket.referenceId));
        limitSize(refusedSends);
      }
    }
    if (ticket.isPipelined && (isBlocked || isBehindAnotherThread(ticket))) {
      var cause = Results.create(refusal.getCode(), "");
      addBlock(new BlockKey(ticket.runId, ticket.threadId), createFailure(ticket, cause));
    }
  }

  /** Is called on the loop. That failure may already have lost its block to a repetition. */
  private boolean isBehindAnotherThread(Ticket ticket) {
    Failure failure = findFailureBefore(ticket);
    return failure != null && failure.ticket().threadId != ticket.threadId;
  }

  private static void limitSize(SequencedSet<?> entries) {
    if (entries.size() > MAX_ENTRY_COUNT) {
      entries.removeFirst();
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
