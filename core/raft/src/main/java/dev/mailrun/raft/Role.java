package dev.mailrun.raft;

/** The role of a replica in its current term. Learners are followers. */
public enum Role {
  FOLLOWER,
  PRE_CANDIDATE,
  CANDIDATE,
  LEADER
}
