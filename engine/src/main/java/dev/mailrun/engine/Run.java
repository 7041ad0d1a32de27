package dev.mailrun.engine;

import static dev.mailrun.engine.format.Cancellation.CANCELLATION_NONE;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_CANCELLING;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_PARKED;
import static dev.mailrun.protocol.RunStatus.RUN_STATUS_RUNNING;

import com.google.protobuf.UnsafeByteOperations;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.protocol.RunStatus;
import java.io.IOException;

/** The decoded, mutable state of one run. The classes that implement commands operate on it. */
final class Run {
  static final int FORMAT_VERSION = 1;

  final String runId;
  final RunRecord.Builder record;
  final PayloadStore payloads;
  final Mailbox mailbox;
  final History history;

  private Run(String runId, RunRecord.Builder record, RunItems items, InlineLimits limits) {
    this.runId = runId;
    this.record = record;
    this.payloads = new PayloadStore(record, items, limits);
    this.mailbox = new Mailbox(record, items, payloads, limits);
    this.history = new History(record, items, payloads, mailbox, limits);
  }

  static Run createEmpty(String runId, RunItems items, InlineLimits limits) {
    return new Run(runId, RunRecord.newBuilder().setFormatVersion(FORMAT_VERSION), items, limits);
  }

  static Run decode(String runId, byte[] encoded, RunItems items, InlineLimits limits) {
    RunRecord.Builder record = RunRecord.newBuilder();
    try {
      record.mergeFrom(StoredMessages.openInput(UnsafeByteOperations.unsafeWrap(encoded)));
    } catch (IOException e) {
      throw new IllegalStateException("A run record of " + encoded.length + " bytes is corrupt", e);
    }
    if (record.getFormatVersion() != FORMAT_VERSION) {
      throw new IllegalStateException(
          "Run record format "
              + record.getFormatVersion()
              + " is not supported; expected "
              + FORMAT_VERSION);
    }
    return new Run(runId, record, items, limits);
  }

  byte[] encode() {
    return record.build().toByteArray();
  }

  /** Returns false once the retention has ended, even if keys remain to be deleted. */
  boolean isVisible() {
    return !record.getDeleting();
  }

  /** Returns whether an event, history entry or payload may be outside the record. */
  boolean hasExternalItems() {
    return record.getLastExternalId() > 0 || mailbox.hasSpilled() || history.hasSpilled();
  }

  /** Returns whether an event or history entry has, or ever had, a key of its own. */
  boolean hasSpilledItems() {
    return record.getEventsOrBuilder().getSpilledEnd() > 0
        || record.getHistoryOrBuilder().getSpilledEnd() > 0;
  }

  boolean isClosed() {
    return record.getFinalStatusValue() != 0;
  }

  RunStatus getStatus() {
    if (isClosed()) {
      return record.getFinalStatus();
    }
    if (record.getParked()) {
      return RUN_STATUS_PARKED;
    }
    return record.getCancellation() == CANCELLATION_NONE
        ? RUN_STATUS_RUNNING
        : RUN_STATUS_CANCELLING;
  }

  boolean hasHandlerWork() {
    return !isClosed() && !history.hasOpenEntry() && !record.getAwaitingForwards();
  }
}
