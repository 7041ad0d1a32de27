package dev.mailrun.server.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Signs statements that clients carry between nodes. A signature is an HMAC under the token that
 * the nodes share, so no client can forge one, and another cluster does not accept it. An instance
 * is not thread-safe.
 */
final class NodeSigner {
  private static final String MAC_ALGORITHM = "HmacSHA256";

  private final String clusterId;
  private final Mac mac;

  NodeSigner(String clusterId, String nodeToken) {
    this.clusterId = clusterId;
    // The cluster ID keeps the key from being empty in a cluster without credentials.
    String key = clusterId + " " + nodeToken;
    try {
      mac = Mac.getInstance(MAC_ALGORITHM);
      mac.init(new SecretKeySpec(key.getBytes(UTF_8), MAC_ALGORITHM));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("The JDK lacks " + MAC_ALGORITHM, e);
    }
  }

  String getClusterId() {
    return clusterId;
  }

  ByteString signStatement(String statement) {
    return ByteString.copyFrom(mac.doFinal(statement.getBytes(UTF_8)));
  }

  boolean isValidSignature(String statement, ByteString signature) {
    return MessageDigest.isEqual(signStatement(statement).toByteArray(), signature.toByteArray());
  }
}
