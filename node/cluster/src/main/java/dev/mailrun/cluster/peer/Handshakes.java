package dev.mailrun.cluster.peer;

import dev.mailrun.cluster.wire.Handshake;
import dev.mailrun.protocol.Limits;

/** Builds the first frame of a connection. */
final class Handshakes {
  static final int PROTOCOL_VERSION = 1;

  private Handshakes() {}

  static Handshake.Builder newHandshake() {
    return Handshake.newBuilder()
        .setProtocolVersion(PROTOCOL_VERSION)
        .setMinSupportedVersion(Limits.MIN_SUPPORTED_VERSION);
  }

  /** The other side closes the connection after it has read {@code reason}. */
  static Handshake createRefusal(String reason) {
    return newHandshake().setRefusal(reason).build();
  }
}
