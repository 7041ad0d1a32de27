package dev.mailrun.raft;

/**
 * Whether a replica still has the entries and votes that it acknowledged. One that is not {@link
 * #TRUSTED} is suspect, and counts only if all voters take part.
 */
public enum Trust {
  TRUSTED,

  /** Nothing shows that the state is current, and nothing that it is not. */
  UNVERIFIED,

  /** The state is missing, damaged or restored. A quorum of such voters has no leader. */
  LOST;

  public boolean isSuspect() {
    return this != TRUSTED;
  }
}
