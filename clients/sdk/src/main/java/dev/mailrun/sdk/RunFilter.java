package dev.mailrun.sdk;

import dev.mailrun.protocol.ListRuns;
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

  ListRuns.Builder toProto() {
    return conditions.toBuilder();
  }
}
