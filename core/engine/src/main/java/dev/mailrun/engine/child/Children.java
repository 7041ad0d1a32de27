package dev.mailrun.engine.child;

import static dev.mailrun.protocol.EventState.EVENT_STATE_UNREAD;

import dev.mailrun.engine.format.StoredEvent;
import dev.mailrun.engine.mailbox.Mailbox;
import dev.mailrun.engine.record.Identifiers;
import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.SendEvent;

/**
 * The identities of a run's children, and the outcomes that no handler can await any more: those of
 * children that an earlier generation started.
 */
public final class Children {
  private static final int MAX_SCANNED_EVENTS = 1000;

  private Children() {}

  /**
   * Returns the instance ID of the next child with {@code childRunId}. It depends on neither the
   * time nor the order of starts, so a parent that is restored from a backup repeats it.
   *
   * <p>The children with one run ID are numbered from 1. A child is deleted only after the parent
   * has its outcome, so the next number is the lowest whose outcome the mailbox lacks.
   */
  public static long computeNextInstanceId(Run parent, String childRunId) {
    long usedNumber = 0;
    long unusedNumber = 1;
    while (hasOutcome(parent, childRunId, unusedNumber)) {
      usedNumber = unusedNumber;
      unusedNumber *= 2;
    }
    while (unusedNumber - usedNumber > 1) {
      long number = (usedNumber + unusedNumber) / 2;
      if (hasOutcome(parent, childRunId, number)) {
        usedNumber = number;
      } else {
        unusedNumber = number;
      }
    }
    return Identifiers.deriveInstanceId(parent.record.getInstanceId(), childRunId, unusedNumber);
  }

  /** Returns whether {@code send} is the outcome of a child that an earlier generation started. */
  public static boolean isObsoleteOutcome(Run parent, SendEvent send) {
    return send.hasTargetGeneration()
        && send.getTargetGeneration() != parent.record.getGeneration();
  }

  /** Makes all unread outcomes obsolete. In a long mailbox, purges discard them. */
  public static void recordContinueAsNew(Run parent) {
    if (parent.record.getUnreadChildOutcomeCount() > 0) {
      parent.record.setGenerationStartSequence(parent.mailbox.getEventCount());
      if (!parent.mailbox.hasSpilled()) {
        discardObsoleteOutcomes(parent);
      }
    }
  }

  /** Returns whether {@link #discardObsoleteOutcomes} has events left to examine. */
  public static boolean hasObsoleteOutcomes(Run parent) {
    return !parent.isClosed()
        && getScannedSequence(parent) < parent.record.getGenerationStartSequence();
  }

  /** Discards the obsolete outcomes among a bounded number of events. */
  public static void discardObsoleteOutcomes(Run parent) {
    for (int count = 0; count < MAX_SCANNED_EVENTS && hasObsoleteOutcomes(parent); count++) {
      long sequence = getScannedSequence(parent) + 1;
      StoredEvent event = parent.mailbox.getEvent(sequence);
      if (event.getState() == EVENT_STATE_UNREAD && Mailbox.isChildOutcomeName(event.getName())) {
        parent.mailbox.discardHead(sequence, event);
      }
      parent.record.setOutcomeScanSequence(sequence);
    }
  }

  private static long getScannedSequence(Run parent) {
    return Math.max(parent.record.getOutcomeScanSequence(), parent.record.getReadPrefixLength());
  }

  public static boolean hasOutcome(Run parent, String childRunId, long number) {
    return hasOutcome(
        parent, Identifiers.deriveInstanceId(parent.record.getInstanceId(), childRunId, number));
  }

  /** Returns whether the child has closed with an outcome that no reset can undo. */
  static boolean hasFinalOutcome(Run parent, long instanceId) {
    long sequence = parent.mailbox.findSequence(Identifiers.formatOutcomeReferenceId(instanceId));
    return sequence != 0 && !parent.mailbox.getEvent(sequence).getIsChildFailure();
  }

  public static boolean hasOutcome(Run parent, long instanceId) {
    return parent.mailbox.findSequence(Identifiers.formatOutcomeReferenceId(instanceId)) != 0;
  }
}
