package dev.mailrun.sdk.workflow;

import static java.util.stream.Collectors.joining;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Some children of a {@link WorkflowContext#startChildren} call were not started. Runs in different
 * partitions cannot start atomically, so the others are running, and this exception has their
 * handles.
 */
public final class ChildStartException extends TerminalException {
  private static final long serialVersionUID = 1;
  private static final int MAX_LISTED_FAILURES = 10;

  private final transient List<? extends ChildRun<?>> startedChildren;
  private final transient Map<String, String> codesByRunId;

  /** Creates the exception from the recorded answers. */
  public ChildStartException(
      List<? extends ChildRun<?>> startedChildren, Map<String, String> codesByRunId) {
    super(formatMessage(startedChildren.size(), codesByRunId));
    this.startedChildren = List.copyOf(startedChildren);
    this.codesByRunId = Collections.unmodifiableMap(new LinkedHashMap<>(codesByRunId));
  }

  /**
   * Returns the children that did start, in the order of the requests.
   *
   * @param <R> the {@code resultType} of the call
   */
  @SuppressWarnings("unchecked") // An exception class cannot have a type parameter.
  public <R> List<ChildRun<R>> startedChildren() {
    return (List<ChildRun<R>>) startedChildren;
  }

  /**
   * Returns why each other child has no handle: a refusal such as {@code already_exists}, or {@code
   * unknown} if it may have started, closed and passed its retention.
   */
  public Map<String, String> codesByRunId() {
    return codesByRunId;
  }

  private static String formatMessage(int startedCount, Map<String, String> codesByRunId) {
    String failures =
        codesByRunId.entrySet().stream()
            .limit(MAX_LISTED_FAILURES)
            .map(entry -> formatFailure(entry.getKey(), entry.getValue()))
            .collect(joining("; "));
    int requestCount = startedCount + codesByRunId.size();
    return requestCount == 1
        ? failures
        : "%d of %d children were started; %s".formatted(startedCount, requestCount, failures);
  }

  private static String formatFailure(String runId, String code) {
    return code.equals("unknown")
        ? "child run \"" + runId + "\" may have started and closed before its retention ended"
        : "child run \"" + runId + "\" was not started: " + code;
  }
}
