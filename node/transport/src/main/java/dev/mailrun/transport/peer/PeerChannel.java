package dev.mailrun.transport.peer;

/** The components that share the connection between two nodes. */
public enum PeerChannel {
  REPLICATION(1),
  CLOCK(2),
  CONTROL(3),
  DISPATCH(4),
  BACKUP(5);

  private final int wireId;

  PeerChannel(int wireId) {
    this.wireId = wireId;
  }

  public int getWireId() {
    return wireId;
  }

  /** Returns whether one node may send to all others at once on this channel. */
  public boolean isBroadcast() {
    return this == CLOCK || this == BACKUP;
  }
}
