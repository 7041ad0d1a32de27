package dev.mailrun.simulator.key;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DUPLICATE;

import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.IfUnclaimed;
import dev.mailrun.sdk.workflow.KeyInUseException;
import dev.mailrun.sdk.workflow.SendRefusedException;
import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.verification.key.KeyHistory;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** The runs that use keys. They report their calls to a {@link KeyLedger}. */
public final class KeyWorkflows {
  static final String MEMBER = "key-member";
  static final String SENDER = "key-sender";
  static final String SCAN = "scan";
  static final String PAYMENT = "payment";
  static final String NOTE_PREFIX = "note/";

  private static final int NOTES_PER_SENDER = 8;

  /**
   * A run that tries to get a key {@code roundCount} times, and keeps it for a while.
   *
   * @param releasesLast false if the end of the run ends the last round
   * @param closesPayments whether it closes that name first, so that it refuses such events
   */
  record Member(
      String key,
      boolean subscribes,
      int roundCount,
      int durationMillis,
      boolean releasesLast,
      boolean closesPayments) {}

  record Sender(String key, boolean buffer) {}

  private final KeyLedger ledger;

  private KeyWorkflows(KeyLedger ledger) {
    this.ledger = ledger;
  }

  public static List<WorkflowDefinition<?>> createDefinitions(KeyLedger ledger) {
    var workflows = new KeyWorkflows(ledger);
    return List.of(
        WorkflowDefinition.of(MEMBER, Member.class, workflows::useKey),
        WorkflowDefinition.of(SENDER, Sender.class, workflows::sendNotes));
  }

  private boolean useKey(WorkflowContext context, Member member) {
    if (member.closesPayments()) {
      context.waitFor(
          EventKey.of(PAYMENT, byte[].class), WaitOptions.timeout(Duration.ZERO).closeOnTimeout());
    }
    Duration halfDuration = Duration.ofMillis(member.durationMillis() / 2);
    for (int round = 1; round <= member.roundCount(); round++) {
      KeyHistory.Tenure tenure =
          ledger.history.tenures.computeIfAbsent(
              context.runId() + "/" + round,
              _ -> new KeyHistory.Tenure(context.runId(), member.key(), member.subscribes()));
      if (joinKey(context, member, tenure)) {
        context.sleep(halfDuration);
        context.waitForBatch(
            List.of(EventKey.of(SCAN, byte[].class)), 100, WaitOptions.timeout(halfDuration));
        tenure.leavingAt = Math.min(tenure.leavingAt, ledger.getNow());
        if (round == member.roundCount() && !member.releasesLast()) {
          return true;
        }
        context.releaseKey(member.key());
        tenure.releasedAt = Math.min(tenure.releasedAt, ledger.getNow());
      }
      context.sleep(halfDuration);
    }
    return true;
  }

  private boolean joinKey(WorkflowContext context, Member member, KeyHistory.Tenure tenure) {
    tenure.calledAt = Math.min(tenure.calledAt, ledger.getHandlerCallTime());
    try {
      if (member.subscribes()) {
        context.subscribe(member.key());
      } else {
        context.claimKey(member.key());
      }
      tenure.joinedAt = Math.min(tenure.joinedAt, ledger.getNow());
      return true;
    } catch (KeyInUseException _) {
      tenure.refusedAt = Math.min(tenure.refusedAt, ledger.getNow());
      return false;
    }
  }

  private boolean sendNotes(WorkflowContext context, Sender sender) {
    for (int index = 0; index < NOTES_PER_SENDER; index++) {
      var event = new KeyHistory.EventId(sender.key(), NOTE_PREFIX + context.runId() + "/" + index);
      List<KeyHistory.Attempt> attempts = ledger.history.listAttempts(event);
      if (attempts.isEmpty()) {
        attempts.add(new KeyHistory.Attempt(ledger.getHandlerCallTime(), sender.buffer()));
      }
      ResultCode code = RESULT_CODE_DUPLICATE;
      try {
        context.sendToKey(
            sender.key(),
            EventKey.of(event.referenceId(), Integer.class),
            index,
            sender.buffer() ? IfUnclaimed.BUFFER : IfUnclaimed.REFUSE);
      } catch (SendRefusedException e) {
        code = ResultCode.valueOf("RESULT_CODE_" + e.code().toUpperCase(Locale.ROOT));
      }
      // The call tells only that the event is stored somewhere, as the answer to a duplicate does.
      ledger.recordAnswer(event, attempts.getFirst(), Results.create(code, ""));
      context.sleep(Duration.ofMillis(300));
    }
    return true;
  }
}
