package dev.mailrun.sdk;

import dev.mailrun.protocol.ListRuns;
import java.time.Instant;

/**
 * Selects runs for {@link MailrunClient#listRuns}. It is immutable, and its conditions all apply.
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

  ListRuns.Builder toProto() {
    return conditions.toBuilder();
  }
}
