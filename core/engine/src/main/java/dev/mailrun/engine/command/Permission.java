package dev.mailrun.engine.command;

/** What an access token permits. */
public enum Permission {
  /** Starts runs and sends events. */
  SEND,
  /** Executes tasks, and reads the histories that they need. */
  WORKER,
  READ,
  /**
   * Cancels, terminates, resumes and resets runs, holds their timeouts, and resolves dead letters.
   */
  OPERATE,
  METRICS,
  /** Manages the cluster and its backups. */
  ADMIN,
  /** Delivers the commands of an outbox and the steps of a restore. Only nodes have it. */
  NODE
}
