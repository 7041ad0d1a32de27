package dev.mailrun.sdk;

import dev.mailrun.protocol.ListRuns;
import dev.mailrun.protocol.NamedNumber;
import java.time.Instant;

/**
 * Selects runs for {@link MailrunClient#listRuns} and {@link MailrunClient#countRuns}. It is
 * immutable, and its conditions all apply.
 */
public final class RunFilter {
  public static final RunFilter ALL = new RunFilter(ListRuns.newBuilder());

  private final ListRuns conditions;

  private RunFilter(ListRuns.Builder conditions) {
    this.conditions = conditions.build();
  }

  public RunFilter withState(RunState state) {
    return new RunFilter(toProto().setStatus(state.toProto()));
  }

  public RunFilter withWorkflow(String workflow) {
    return new RunFilter(toProto().setWorkflow(Names.requireValid("workflow", workflow)));
  }

  public RunFilter withStartAfter(Instant time) {
    return new RunFilter(toProto().setStartedAfter(time.toEpochMilli()));
  }

  public RunFilter withStartBefore(Instant time) {
    return new RunFilter(toProto().setStartedBefore(time.toEpochMilli()));
  }

  public RunFilter withCloseAfter(Instant time) {
    return new RunFilter(toProto().setClosedAfter(time.toEpochMilli()));
  }

  public RunFilter withCloseBefore(Instant time) {
    return new RunFilter(toProto().setClosedBefore(time.toEpochMilli()));
  }

  /** Adds one of up to 16 labels that a run must have. Only the runs with them are examined. */
  public RunFilter withLabel(String name, String value) {
    Names.requireLabelCount(conditions.getLabelsCount() + 1);
    return new RunFilter(toProto().addLabels(Names.encodeLabel(name, value)));
  }

  /** Selects the runs whose open wait has {@code eventName}. */
  public RunFilter withWaitFor(String eventName) {
    return new RunFilter(toProto().setWaitingFor(Names.requireValid("eventName", eventName)));
  }

  /** Selects the runs whose {@link RunInfo#failure} has {@code type}. */
  public RunFilter withFailureType(String type) {
    return new RunFilter(toProto().setFailureType(Names.requireValid("type", type)));
  }

  /** Selects the runs in which the step {@code stepName} has failed and has another attempt. */
  public RunFilter withRetryingStep(String stepName) {
    return new RunFilter(toProto().setRetryingStep(Names.requireValid("stepName", stepName)));
  }

  /** Selects the runs whose wait for an event or a child is still open after its deadline. */
  public RunFilter withOverdueWait() {
    return new RunFilter(toProto().setOverdue(true));
  }

  /**
   * Selects the open runs that have not recorded {@code version} or a later one for {@code
   * changeId}. Those that started before its rollout ended may need the old branch.
   */
  public RunFilter withLackedVersion(String changeId, int version) {
    if (version < 1) {
      throw new IllegalArgumentException("version must be at least 1, but is " + version);
    }
    var lacked =
        NamedNumber.newBuilder()
            .setName(Names.requireValid("changeId", changeId))
            .setNumber(version);
    return new RunFilter(toProto().setLacksVersion(lacked));
  }

  /** Selects the open runs that would park on code without a call for {@code changeId}. */
  public RunFilter withNeededVersionCall(String changeId) {
    return new RunFilter(toProto().setNeedsVersionCall(Names.requireValid("changeId", changeId)));
  }

  ListRuns.Builder toProto() {
    return conditions.toBuilder();
  }
}
