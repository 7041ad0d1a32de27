package dev.mailrun.verification.workload;

import dev.mailrun.verification.trace.Conventions;
import dev.mailrun.verification.trace.Operation;
import dev.mailrun.verification.trace.Relay;
import dev.mailrun.verification.trace.Script;
import dev.mailrun.verification.trace.Step;
import dev.mailrun.verification.trace.Wait;
import java.time.Duration;
import java.util.List;

/** Short forms for the parts of a {@link Script}. */
final class Scripts {
  private static final Operation.Unit UNIT = Operation.Unit.getDefaultInstance();

  static final Operation STEP = Operation.newBuilder().setStep(Step.newBuilder()).build();
  static final Operation RETRIED_STEP =
      Operation.newBuilder().setStep(Step.newBuilder().setFailsOnce(true)).build();
  static final Operation CLOSE_MAILBOX = Operation.newBuilder().setCloseMailbox(UNIT).build();
  static final Operation AWAIT_CHILD = Operation.newBuilder().setAwaitChild(UNIT).build();

  private Scripts() {}

  static Script.Builder createScript(Operation... operations) {
    return Script.newBuilder().addAllOperations(List.of(operations));
  }

  static Operation toOperation(Wait.Builder wait) {
    return Operation.newBuilder().setWait(wait).build();
  }

  static Wait.Builder createWait(Duration timeout, String... names) {
    return Wait.newBuilder().addAllNames(List.of(names)).setTimeout(timeout.toString());
  }

  static Operation waitFor(Duration timeout, String... names) {
    return toOperation(createWait(timeout, names));
  }

  static Operation waitForever(String name) {
    return toOperation(Wait.newBuilder().addNames(name));
  }

  static Operation waitUntil(long deadlineMillis, String name, boolean closeOnTimeout) {
    return toOperation(
        Wait.newBuilder()
            .addNames(name)
            .setDeadlineMillis(deadlineMillis)
            .setCloseOnTimeout(closeOnTimeout));
  }

  static Operation relayEvent(String runId, int number) {
    return Operation.newBuilder()
        .setRelay(Relay.newBuilder().setRunId(runId).setName(getRelayName(number)))
        .build();
  }

  static String getRelayName(int number) {
    return Conventions.RELAY_PREFIX + number;
  }

  static String getChildId(String parentId) {
    return parentId + "/child";
  }
}
