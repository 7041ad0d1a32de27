package dev.mailrun.transport.client;

import dev.mailrun.protocol.ClientHello;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.NodeFrame;
import dev.mailrun.protocol.NodeProbe;

/** Executes one {@link NodeProbe} on a connection of its own, which ends with the first answer. */
record ProbeListener(NodeConnection requester) implements NodeConnection.Listener {
  static void startProbe(
      NodeProbe probe, NodeConnection requester, NodeConnection.Context context, String token) {
    ClientHello hello =
        ClientHello.newBuilder()
            .setAccessToken(token)
            .setClusterId(probe.getClusterId())
            .setBanProof(probe.getBanProof())
            .build();
    new NodeConnection(probe.getAddress(), context, hello, new ProbeListener(requester)).flush();
  }

  @Override
  public void onFrame(NodeConnection connection, NodeFrame frame) {
    if (connection.isReady()) {
      requester.editNextFrame().addReachedAddresses(connection.getAddress());
    }
    connection.close();
  }

  @Override
  public void onClose(NodeConnection connection, CommandResult reason) {
    // The requester counts only answers.
  }
}
