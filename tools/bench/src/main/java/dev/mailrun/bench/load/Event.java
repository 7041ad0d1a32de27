package dev.mailrun.bench.load;

import dev.mailrun.bench.model.Findings;
import dev.mailrun.bench.model.Workload;
import dev.mailrun.sdk.ErrorCode;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.SendResult;
import org.jspecify.annotations.Nullable;

/**
 * One event across all the sends that carry its reference ID. It checks that their answers agree,
 * and tells its owner exactly once whether the event is stored.
 */
public final class Event {
  /** The ledger that the event belongs to. */
  interface Owner {
    void onStored(Event event, long sequence);

    /** Every send was refused. {@code code} is a final refusal, if there was one. */
    void onRefused(Event event, ErrorCode code);
  }

  /** What is sent. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  public record Content(
      String runId,
      EventKey<byte[]> key,
      String referenceId,
      byte[] payload,
      @Nullable KeyTarget target) {
    /** Describes a send by run ID. */
    public Content(String runId, EventKey<byte[]> key, String referenceId, byte[] payload) {
      this(runId, key, referenceId, payload, null);
    }

    Content withTarget(KeyTarget newTarget) {
      return new Content(runId, key, referenceId, payload, newTarget);
    }

    static Content generate(Workload workload, String runId, EventKey<byte[]> key, int eventIndex) {
      long eventSeed = workload.computeEventSeed(runId, eventIndex);
      return new Content(
          runId,
          key,
          Workload.formatReferenceId(eventSeed),
          workload.payloads().generatePayload(eventSeed));
    }
  }

  final Content content;
  final int sendTick;
  private final Owner owner;
  private final Findings findings;
  private int openSendCount;
  private long sequence;
  private boolean accepted;
  private boolean inDoubt;
  private boolean abandoned;
  private @Nullable ErrorCode finalRefusal;

  Event(Content content, int sendTick, Owner owner, Findings findings) {
    this.content = content;
    this.sendTick = sendTick;
    this.owner = owner;
    this.findings = findings;
  }

  boolean isStored() {
    return sequence != 0;
  }

  /** Returns whether the owner was told of a refusal. The event must not be sent again. */
  boolean isAbandoned() {
    return abandoned;
  }

  void beginSend() {
    openSendCount++;
  }

  /**
   * Takes the answer to a send, which is null if the outcome is unknown. Returns false if that send
   * is still open and must be repeated.
   *
   * @param storedBefore whether the event was known to be stored when the send began
   */
  boolean recordAnswer(@Nullable SendResult answer, boolean storedBefore) {
    switch (answer) {
      case null -> inDoubt = true;
      case SendResult.Accepted result -> {
        if (accepted || storedBefore) {
          reportWrongAnswer("was accepted again, as sequence " + result.sequence());
        }
        accepted = true;
        recordSequence(result.sequence());
      }
      case SendResult.Duplicate result -> {
        if (result.conflict()) {
          reportWrongAnswer("was reported as a conflict with identical content");
        }
        recordSequence(result.sequence());
      }
      case SendResult.Refused result -> recordRefusal(result.code());
    }
    if (answer == null || (inDoubt && !isStored() && finalRefusal == null)) {
      return false;
    }
    if (--openSendCount == 0 && !isStored() && answer instanceof SendResult.Refused refused) {
      abandoned = true;
      owner.onRefused(this, finalRefusal != null ? finalRefusal : refused.code());
    }
    return true;
  }

  private void recordSequence(long answeredSequence) {
    if (finalRefusal != null) {
      reportWrongAnswer("is stored, but was refused with " + finalRefusal);
    }
    if (answeredSequence < 1 || (isStored() && answeredSequence != sequence)) {
      reportWrongAnswer("has sequence " + answeredSequence + " after sequence " + sequence);
    } else if (!isStored()) {
      sequence = answeredSequence;
      owner.onStored(this, sequence);
    }
  }

  private void recordRefusal(ErrorCode code) {
    if (code.isRetryable() || code == ErrorCode.QUOTA_EXCEEDED) {
      return;
    }
    finalRefusal = code;
    if (isStored()) {
      reportWrongAnswer("is stored, but was refused with " + code);
    }
  }

  void reportWrongAnswer(String description) {
    findings.addWrongAnswer(
        content.runId(), content.key().name() + " " + content.referenceId() + " " + description);
  }
}
