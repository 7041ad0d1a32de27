package dev.mailrun.sdk.internal.replay;

import dev.mailrun.protocol.PrintableText;
import org.jspecify.annotations.Nullable;
import org.slf4j.MDC;

/** Puts a run and its step into the MDC of the current thread, and restores the earlier values. */
record MdcScope(
    @Nullable String earlierRunId, @Nullable String earlierWorkflow, @Nullable String earlierStep)
    implements AutoCloseable {
  // The prefix avoids a duplicate of the key-value pair "runId" of ReplayLogger in JSON logs.
  private static final String RUN_ID_KEY = "mailrun.runId";
  private static final String WORKFLOW_KEY = "mailrun.workflow";
  private static final String STEP_KEY = "mailrun.step";

  static MdcScope open(String runId, String workflow, @Nullable String stepName) {
    var scope = new MdcScope(MDC.get(RUN_ID_KEY), MDC.get(WORKFLOW_KEY), MDC.get(STEP_KEY));
    setValue(RUN_ID_KEY, PrintableText.escape(runId));
    setValue(WORKFLOW_KEY, PrintableText.escape(workflow));
    setValue(STEP_KEY, stepName == null ? null : PrintableText.escape(stepName));
    return scope;
  }

  @Override
  public void close() {
    setValue(RUN_ID_KEY, earlierRunId);
    setValue(WORKFLOW_KEY, earlierWorkflow);
    setValue(STEP_KEY, earlierStep);
  }

  private static void setValue(String key, @Nullable String value) {
    if (value == null) {
      MDC.remove(key);
    } else {
      MDC.put(key, value);
    }
  }
}
