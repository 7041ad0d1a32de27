package dev.mailrun.sdk.workflow;

/**
 * What happens to a child that is still open when its parent completes, fails, or is cancelled or
 * terminated. {@link WorkflowContext#continueAsNew} does not close the parent.
 */
public enum ParentClosePolicy {
  /** The child continues. This is the default. */
  ABANDON,
  /** The child is cancelled, and may compensate. */
  CANCEL,
  /** The child is closed without its handler. */
  TERMINATE
}
