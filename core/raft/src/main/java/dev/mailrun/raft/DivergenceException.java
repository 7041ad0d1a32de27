package dev.mailrun.raft;

/** Reports that two replicas disagree about a committed entry. The host must halt. */
public final class DivergenceException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  DivergenceException(long index, long localTerm, long leaderTerm) {
    super(
        "committed entry at index %d has term %d locally and term %d on the leader"
            .formatted(index, localTerm, leaderTerm));
  }
}
