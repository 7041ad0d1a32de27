package dev.mailrun.cluster.peer;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.mailrun.cluster.wire.Handshake;
import dev.mailrun.cluster.wire.Hello;
import dev.mailrun.transport.Connection;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@link HelloVerifier} to a node that connects to a client port, for forwarded requests
 * and outbox deliveries. A copy of a node has the cluster's ID and token, so those prove nothing.
 */
public final class ForwarderVerifier {
  private final ConnectionMessenger.Identity identity;
  private final PeerDirectory directory;
  private final SeedClient seedClient;

  public ForwarderVerifier(
      ConnectionMessenger.Identity identity, PeerDirectory directory, SeedClient seedClient) {
    this.identity = identity;
    this.directory = directory;
    this.seedClient = seedClient;
  }

  /** Returns this process's value of {@code ClientHello.node_hello}. */
  public ByteString createNodeHello() {
    return identity.newHello().build().toByteString();
  }

  /**
   * Calls {@code onResult} once, with the reason of a refusal or null. Returns the dial back, if
   * the result needs one; closing it abandons the verification.
   */
  public @Nullable Connection verifyNodeHello(
      ByteString nodeHello, Consumer<@Nullable String> onResult)
      throws InvalidProtocolBufferException {
    if (nodeHello.equals(createNodeHello())) {
      onResult.accept(null);
      return null;
    }
    Hello hello =
        Hello.parseFrom(nodeHello).toBuilder().setReceiverNodeId(identity.nodeId()).build();
    var verifier = new HelloVerifier(identity, directory, hello);
    Handshake refusal = verifier.checkHello();
    if (refusal != null) {
      onResult.accept(refusal.getRefusal());
      return null;
    }
    return verifier.dialBack(
        seedClient, result -> onResult.accept(result == null ? null : result.getRefusal()));
  }
}
