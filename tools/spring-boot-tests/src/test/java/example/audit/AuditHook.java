package example.audit;

import dev.mailrun.sdk.workflow.WorkflowContext;

/** May call {@code getVersion}, although no handler refers to it. Only a scan finds it. */
public final class AuditHook {
  private AuditHook() {}

  public static int selectVersion(WorkflowContext context) {
    return context.getVersion("audit", 1);
  }
}
