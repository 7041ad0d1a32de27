package dev.mailrun.simulator.accounting;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.AcknowledgeDeadLetter;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.DeadLetter;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.ResendDeadLetter;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.Slots;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.protocol.TerminateRun;
import dev.mailrun.sdk.internal.codec.Payloads;
import dev.mailrun.simulator.accounting.AccountingWorkflows.OrderPlan;
import dev.mailrun.simulator.accounting.Ledger.Location;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Pays orders that complete, fail or are terminated, while operators list runs, and re-send and
 * acknowledge the same dead letters at the same time.
 */
public final class PaymentWorkload {
  public static final int DURATION_MILLIS = 4_000;

  /** They share a slot, so that their order in a listing could depend on their statuses. */
  private static final List<String> ORDER_IDS =
      IntStream.iterate(0, index -> index + 1)
          .mapToObj(index -> "order-" + index)
          .filter(runId -> Slots.computeSlot(runId) == 0)
          .limit(8)
          .toList();

  private static final List<String> WORKFLOWS =
      List.of(
          AccountingWorkflows.ORDER,
          AccountingWorkflows.FORWARDING_ORDER,
          AccountingWorkflows.COLLECTING_ORDER);

  private final Ledger ledger;
  private final Requests requests;
  private final SplittableRandom random;
  private final List<String> startedRunIds = new ArrayList<>();
  private long paymentCount;

  public PaymentWorkload(Ledger ledger, Requests requests, SplittableRandom random) {
    this.ledger = ledger;
    this.requests = requests;
    this.random = random;
  }

  public void planRequests() {
    ledger.closeListener =
        runId -> requests.planAfter(random.nextInt(20), () -> payFollowUp(runId));
    for (String runId : ORDER_IDS) {
      requests.planAfter(random.nextInt(DURATION_MILLIS / 2), () -> startOrder(runId));
      requests.planAfter(random.nextInt(DURATION_MILLIS), this::checkRunListing);
      requests.planAfter(
          random.nextInt(DURATION_MILLIS),
          () -> requests.listDeadLetters(letters -> letters.forEach(this::resolveDeadLetter)));
    }
  }

  static Command.Builder createStart(String workflow, Record plan) {
    return Command.newBuilder()
        .setStart(StartRun.newBuilder().setWorkflow(workflow).setInput(Payloads.encode(plan)));
  }

  static Command.Builder createPayment(String referenceId, String json) {
    return Command.newBuilder()
        .setSend(
            SendEvent.newBuilder()
                .setName(AccountingWorkflows.PAYMENT.name())
                .setReferenceId(referenceId)
                .setPayload(Payload.newBuilder().setData(ByteString.copyFromUtf8(json))));
  }

  private void startOrder(String runId) {
    var plan =
        new OrderPlan(
            random.nextInt(1, 4),
            random.nextInt(1, 4),
            random.nextBoolean(),
            random.nextInt(3) == 0,
            random.nextInt(3) == 0);
    String workflow = WORKFLOWS.get(random.nextInt(WORKFLOWS.size()));
    requests.submit(
        runId,
        createStart(workflow, plan),
        _ -> {
          startedRunIds.add(runId);
          planPayments(runId, plan.drains() && random.nextInt(16) == 0);
          requests.planAfter(random.nextInt(2_000), () -> repeatStart(runId, workflow, plan));
          // A termination accounts only for the events of the last wait.
          if (random.nextInt(4) == 0 && !workflow.equals(AccountingWorkflows.COLLECTING_ORDER)) {
            var terminate = Command.newBuilder().setTerminate(TerminateRun.getDefaultInstance());
            requests.planAfter(
                random.nextInt(1_200), () -> requests.submit(runId, terminate, _ -> {}));
          }
        });
  }

  private void repeatStart(String runId, String workflow, OrderPlan plan) {
    boolean differs = random.nextBoolean();
    requests.submit(
        runId,
        createStart(workflow, differs ? plan.skipBatch() : plan),
        result ->
            LedgerAudit.check(
                result.getConflict() == differs, "a start of %s got %s", runId, result));
  }

  /** With {@code fillsPage}, one payment is so large that it ends a page of closeMailbox. */
  private void planPayments(String runId, boolean fillsPage) {
    for (int number = random.nextInt(3, 10); number > 0; number--) {
      String referenceId = "installment-" + number;
      int paddingBytes = fillsPage && number == 3 ? Limits.PAGE_BYTES - 20 : 0;
      requests.planAfter(
          random.nextInt(50 * number), () -> sendPayment(runId, referenceId, paddingBytes));
    }
  }

  private void sendPayment(String runId, String referenceId, int paddingBytes) {
    long paymentId = ++paymentCount;
    String json = (random.nextInt(8) == 0 ? "{\"id\":[%d]}" : "{\"id\":%d}").formatted(paymentId);
    requests.submit(
        runId,
        createPayment(referenceId, json + " ".repeat(paddingBytes)),
        result -> {
          if (result.getSequence() > 0 && !result.getConflict()) {
            ledger.acceptedPayments.put(paymentId, new Location(runId, result.getSequence()));
          }
        });
  }

  /** Races the last forwarded event with another payment under the same reference ID. */
  private void payFollowUp(String runId) {
    requests.listEvents(
        runId,
        events ->
            requests.describeRun(
                runId,
                run -> {
                  if (!run.getFollowUpRunId().isEmpty() && !events.isEmpty()) {
                    payIfStarted(run.getFollowUpRunId(), events.getLast().getReferenceId());
                  }
                }));
  }

  /** A refusal by an absent run would not hold for an earlier attempt that is still in flight. */
  private void payIfStarted(String runId, String referenceId) {
    requests.describeRun(
        runId,
        run -> {
          if (run.getInstanceId() != 0) {
            sendPayment(runId, referenceId, 0);
          }
        });
  }

  private void checkRunListing() {
    List<String> expectedIds = List.copyOf(startedRunIds);
    requests.listRuns(
        2,
        runs -> {
          List<String> runIds = runs.stream().map(RunDescription::getRunId).toList();
          LedgerAudit.check(
              runIds.containsAll(expectedIds) && Set.copyOf(runIds).size() == runIds.size(),
              "the listing %s repeats a run, or omits one of %s",
              runIds,
              expectedIds);
        });
  }

  private void resolveDeadLetter(DeadLetter letter) {
    var source = new Location(letter.getRunId(), letter.getEvent().getSequence());
    for (int count = random.nextInt(3); count > 0; count--) {
      Runnable action =
          random.nextInt(5) == 0
              ? () -> acknowledgeDeadLetter(source)
              : () -> resendDeadLetter(source);
      requests.planAfter(random.nextInt(50), action);
    }
  }

  private void acknowledgeDeadLetter(Location source) {
    var request = AcknowledgeDeadLetter.newBuilder().setSequence(source.sequence());
    requests.submit(
        source.runId(),
        Command.newBuilder().setAcknowledgeDeadLetter(request),
        result -> {
          if (result.getCode() == ResultCode.RESULT_CODE_OK) {
            ledger.acknowledgedLetters.add(source);
          }
        });
    ledger.attemptedAcknowledgements.add(source);
  }

  private void resendDeadLetter(Location source) {
    String targetRunId =
        random.nextBoolean()
            ? ORDER_IDS.get(random.nextInt(ORDER_IDS.size()))
            : "refund-" + random.nextInt(6);
    var request =
        ResendDeadLetter.newBuilder()
            .setSequence(source.sequence())
            .setTargetRunId(targetRunId)
            .setRequestToken(random.nextLong() | 1)
            .setForce(random.nextBoolean());
    if (!ORDER_IDS.contains(targetRunId) && random.nextBoolean()) {
      request.setStartWorkflow(AccountingWorkflows.FORWARDING_ORDER);
    }
    if (request.getForce()) {
      ledger.forcedLetters.add(source);
    }
    requests.submit(
        source.runId(),
        Command.newBuilder().setResendDeadLetter(request),
        result -> {
          var target = new Location(targetRunId, result.getSequence());
          Location earlier =
              result.getSequence() == 0 ? null : ledger.resentLetters.put(source, target);
          LedgerAudit.check(
              earlier == null || earlier.equals(target),
              "%s went to %s and %s",
              source,
              earlier,
              target);
        });
  }
}
