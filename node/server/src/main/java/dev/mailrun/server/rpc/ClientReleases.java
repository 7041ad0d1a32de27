package dev.mailrun.server.rpc;

import dev.mailrun.protocol.ClientFrame;
import dev.mailrun.protocol.ClientHello;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;

/** Recognizes the clients, workers, gateways and forwarding nodes of 0.1.0 to 0.3.0. */
final class ClientReleases {
  /**
   * Those programs show the message when their timeout ends. A denial would fail them sooner, but a
   * gateway replaces its message. Senders also retry this code, and so lose nothing in an upgrade.
   */
  static final CommandResult REFUSAL =
      Results.create(
          ResultCode.RESULT_CODE_UNAVAILABLE,
          "This cluster refuses programs of Mailrun 0.1.0 to 0.3.0. Rebuild the application with"
              + " the SDK of 0.4.0 or later, and start gateways from the cluster's release");

  private ClientReleases() {}

  /**
   * A worker states its version in its own hello. A probe states none, but only pings, and must be
   * answered because it shows a recovery that this node is reachable.
   */
  static boolean isUnsupported(ClientHello hello, ClientFrame frame) {
    int version =
        frame.hasWorkerHello()
            ? frame.getWorkerHello().getProtocolVersion()
            : hello.getProtocolVersion();
    return version < Limits.MIN_SUPPORTED_VERSION
        && (frame.hasKnownMapVersion() || frame.hasWorkerHello() || frame.getRequestsCount() > 0);
  }
}
