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

  /** Selects the runs whose wait for an event or a child is still open after its deadline. */
  public RunFilter withOverdueWait() {
    return new RunFilter(toProto().setOverdue(true));
  }

  ListRuns.Builder toProto() {
    return conditions.toBuilder();
  }
}
