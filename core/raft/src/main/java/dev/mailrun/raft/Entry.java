package dev.mailrun.raft;

import com.google.protobuf.ByteString;

/** One entry of a group's log. */
public record Entry(long index, long term, Type type, ByteString data) {
  private static final int OVERHEAD_BYTES = 32;

  /** Returns the size that counts toward batch and flow-control limits. It is never zero. */
  public int getSizeBytes() {
    return OVERHEAD_BYTES + data.size();
  }

  /** Determines who interprets {@code data}. */
  public enum Type {
    /** A command of the state machine. */
    COMMAND,
    /** An empty entry, appended by a new leader and for the recovery of a suspect replica. */
    NO_OP,
    /** An encoded {@link Membership}, which takes effect when it is appended. */
    MEMBERSHIP,
    /** An operation of the host, such as a split. The core treats it like a command. */
    HOST
  }
}
