package dev.mailrun.simulator.accounting;

import dev.mailrun.protocol.OutboxReferenceIds;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.simulator.accounting.AccountingWorkflows.ParentPlan;
import java.util.Collection;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Parents reuse the run ID of a child after its retention, and leave outcomes unread. A sender
 * tries to take the reference IDs of those outcomes.
 */
public final class ChildWorkload {
  private static final int PARENT_COUNT = 6;
  private static final int CHILDREN_PER_PARENT = 3;

  private final Ledger ledger;
  private final Requests requests;

  public ChildWorkload(Ledger ledger, Requests requests) {
    this.ledger = ledger;
    this.requests = requests;
  }

  public void planStarts(SplittableRandom random) {
    ledger.closeListener = runId -> requests.describeRun(runId, this::sendAsChild);
    for (int index = 0; index < PARENT_COUNT; index++) {
      String runId = "parent-" + index;
      var start =
          PaymentWorkload.createStart(
              AccountingWorkflows.PARENT, new ParentPlan(false, random.nextBoolean()));
      requests.planAfter(random.nextInt(3_000), () -> requests.submit(runId, start, _ -> {}));
    }
  }

  public void checkParents() {
    var audit = new LedgerAudit(ledger, requests);
    String paymentName = AccountingWorkflows.PAYMENT.name();
    for (RunDescription run :
        audit.waitUntilAllRuns(
            run -> !isParent(run) || run.getOpenWait().getNamesList().contains(paymentName))) {
      if (isParent(run)) {
        // The outcome of the ignored child is unread for as long as a handler could await it.
        LedgerAudit.check(
            run.getEventCount() == CHILDREN_PER_PARENT
                && run.getUnreadCount() == 1 - run.getGeneration(),
            "wrong child outcomes in %s",
            run);
        requests.submit(run.getRunId(), PaymentWorkload.createPayment("last", "{}"), _ -> {});
      }
    }
    for (RunDescription run : audit.waitUntilAllRuns(run -> run.getClosedAt() != 0)) {
      if (isParent(run)) {
        requests.describeRun(run.getRunId(), ChildWorkload::checkResult);
      }
    }
    requests.waitUntilIdle();
    Collection<String> inputs = ledger.childInputsByKey.values();
    LedgerAudit.check(
        inputs.size() == PARENT_COUNT * CHILDREN_PER_PARENT
            && Set.copyOf(inputs).size() == inputs.size(),
        "not every child has one idempotency key of its own: %s",
        ledger.childInputsByKey);
  }

  private void sendAsChild(RunDescription child) {
    String referenceId = OutboxReferenceIds.formatPrefix(child.getInstanceId()) + "outcome";
    requests.submit(
        child.getParentRunId(), PaymentWorkload.createPayment(referenceId, "{}"), _ -> {});
  }

  private static void checkResult(RunDescription parent) {
    LedgerAudit.check(
        parent.getResult().getData().toStringUtf8().equals("true"),
        "a parent got the result of an earlier child: %s",
        parent);
  }

  private static boolean isParent(RunDescription run) {
    return run.getWorkflow().equals(AccountingWorkflows.PARENT);
  }
}
