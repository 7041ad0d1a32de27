package dev.mailrun.server.security;

import dev.mailrun.protocol.TextFiles;
import dev.mailrun.server.environment.Authorizer;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateFactory;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.Base64;
import java.util.Comparator;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a node protects its ports. The TLS contexts are all present or all null.
 *
 * @param serverTls for the HTTP and client ports
 * @param peerServerTls for the peer port; it requires a certificate from the cluster's CA
 * @param outboundTls for connections to other nodes
 * @param nodeToken the token with which this node forwards requests to other nodes
 * @param webhooks the signed webhooks by name
 */
public record NodeSecurity(
    @Nullable SslContext serverTls,
    @Nullable SslContext peerServerTls,
    @Nullable SslContext outboundTls,
    Authorizer authorizer,
    String nodeToken,
    Map<String, Webhook> webhooks,
    @Nullable Instant certificateExpiry) {
  private static final String[] TLS_VERSIONS = {"TLSv1.3", "TLSv1.2"};

  /** Plain connections on which everyone has every right. */
  public static final NodeSecurity NONE =
      new NodeSecurity(null, null, null, Authorizer.OPEN, "", Map.of(), null);

  /** Reads the node directory that {@link CredentialsDirectory} created. */
  @SuppressWarnings("JavaUtilDate") // X509Certificate returns no other type.
  public static NodeSecurity load(Path directory) throws IOException {
    File authority = requireFile(directory, CredentialsDirectory.CA_CERTIFICATE).toFile();
    X509Certificate[] chain =
        readCertificateChain(requireFile(directory, CredentialsDirectory.NODE_CERTIFICATE));
    PrivateKey key = readKey(requireFile(directory, CredentialsDirectory.NODE_KEY), chain[0]);
    String nodeToken =
        TextFiles.readText(requireFile(directory, CredentialsDirectory.NODE_TOKEN)).strip();
    return new NodeSecurity(
        SslContextBuilder.forServer(key, chain)
            .protocols(TLS_VERSIONS)
            // The default engines have finalizers, which lengthen the collections of short
            // connections.
            .sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL_REFCNT : null)
            .build(),
        SslContextBuilder.forServer(key, chain)
            .protocols(TLS_VERSIONS)
            .trustManager(authority)
            .clientAuth(ClientAuth.REQUIRE)
            .build(),
        SslContextBuilder.forClient()
            .protocols(TLS_VERSIONS)
            .keyManager(key, chain)
            .trustManager(authority)
            .endpointIdentificationAlgorithm("HTTPS")
            .build(),
        TokenTable.load(requireFile(directory, CredentialsDirectory.TOKEN_TABLE), nodeToken),
        nodeToken,
        Map.of(),
        Stream.of(chain)
            .map(X509Certificate::getNotAfter)
            .min(Comparator.naturalOrder())
            .orElseThrow()
            .toInstant());
  }

  public NodeSecurity withWebhooks(Map<String, Webhook> newWebhooks) {
    return new NodeSecurity(
        serverTls,
        peerServerTls,
        outboundTls,
        authorizer,
        nodeToken,
        newWebhooks,
        certificateExpiry);
  }

  /** Omits the token. */
  @Override
  public String toString() {
    return serverTls == null ? "NodeSecurity[plain]" : "NodeSecurity[TLS]";
  }

  /** Netty's reader would load and verify Bouncy Castle, which costs a second of start-up. */
  private static PrivateKey readKey(Path file, X509Certificate certificate) throws IOException {
    String base64 =
        TextFiles.readText(file).replaceAll("-----(BEGIN|END) PRIVATE KEY-----|\\s", "");
    try {
      PrivateKey key =
          KeyFactory.getInstance("EC")
              .generatePrivate(new PKCS8EncodedKeySpec(Base64.getDecoder().decode(base64)));
      if (!isKeyOf(key, certificate)) {
        throw new IOException(file + " is not the key of " + CredentialsDirectory.NODE_CERTIFICATE);
      }
      return key;
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException(file + " is not an EC key in PKCS #8 PEM form", e);
    }
  }

  private static boolean isKeyOf(PrivateKey key, X509Certificate certificate)
      throws GeneralSecurityException {
    Signature signature = Signature.getInstance("SHA256withECDSA");
    signature.initSign(key);
    byte[] signed = signature.sign();
    signature.initVerify(certificate.getPublicKey());
    return signature.verify(signed);
  }

  private static X509Certificate[] readCertificateChain(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      X509Certificate[] chain =
          CertificateFactory.getInstance("X.509")
              .generateCertificates(input)
              .toArray(X509Certificate[]::new);
      if (chain.length == 0) {
        throw new IOException(file + " has no certificate");
      }
      chain[0].checkValidity();
      return chain;
    } catch (CertificateExpiredException | CertificateNotYetValidException e) {
      throw new IOException(file + " has expired or is not yet valid (" + e.getMessage() + ")", e);
    } catch (CertificateException e) {
      throw new IOException(file + " is not a PEM certificate", e);
    }
  }

  private static Path requireFile(Path directory, String name) throws IOException {
    Path file = directory.resolve(name);
    if (!Files.isRegularFile(file)) {
      throw new NoSuchFileException(
          file.toString(),
          null,
          "expected in the 'node' directory that 'mailrun credentials' creates");
    }
    return file;
  }
}
