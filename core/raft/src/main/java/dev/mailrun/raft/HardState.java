package dev.mailrun.raft;

/**
 * The state that a replica must remember across restarts, besides its log.
 *
 * @param votedFor the node that received the vote in {@code term}, or 0
 */
public record HardState(long term, int votedFor, Trust trust) {
  public boolean suspect() {
    return trust.isSuspect();
  }

  public HardState withTrust(Trust newTrust) {
    return new HardState(term, votedFor, newTrust);
  }
}
