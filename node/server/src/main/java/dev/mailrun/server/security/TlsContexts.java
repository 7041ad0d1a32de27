package dev.mailrun.server.security;

import dev.mailrun.protocol.TextFiles;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateFactory;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.Base64;
import java.util.Comparator;
import java.util.stream.Stream;

/** The contexts of one node certificate, which {@link NodeSecurity} describes. */
record TlsContexts(SslContext server, SslContext peerServer, SslContext outbound, Instant expiry) {
  private static final String[] TLS_VERSIONS = {"TLSv1.3", "TLSv1.2"};

  @SuppressWarnings("JavaUtilDate") // X509Certificate returns no other type.
  static TlsContexts load(Path authorityFile, Path certificateFile, Path keyFile)
      throws IOException {
    File authority = authorityFile.toFile();
    X509Certificate[] chain = readCertificateChain(certificateFile);
    PrivateKey key = readKey(keyFile, chain[0]);
    SslContext peerServer =
        SslContextBuilder.forServer(key, chain)
            .protocols(TLS_VERSIONS)
            .trustManager(authority)
            .clientAuth(ClientAuth.REQUIRE)
            .build();
    checkIssuer(chain, authorityFile);
    SslContext outbound =
        SslContextBuilder.forClient()
            .protocols(TLS_VERSIONS)
            .keyManager(key, chain)
            .trustManager(authority)
            .endpointIdentificationAlgorithm("HTTPS")
            .build();
    // The default engines have finalizers, which lengthen the collections of short connections.
    // This context is never released, since another thread may be using it: a renewal costs its
    // size.
    SslContext server =
        SslContextBuilder.forServer(key, chain)
            .protocols(TLS_VERSIONS)
            .sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL_REFCNT : null)
            .build();
    Instant expiry =
        Stream.of(chain)
            .map(X509Certificate::getNotAfter)
            .min(Comparator.naturalOrder())
            .orElseThrow()
            .toInstant();
    return new TlsContexts(server, peerServer, outbound, expiry);
  }

  /** With a certificate that its own CA file does not trust, no two nodes could connect. */
  private static void checkIssuer(X509Certificate[] chain, Path authorityFile) throws IOException {
    try (InputStream input = Files.newInputStream(authorityFile)) {
      for (Certificate authority :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        if (Stream.of(chain)
            .anyMatch(link -> link.equals(authority) || isSignedBy(link, authority))) {
          return;
        }
      }
    } catch (CertificateException e) {
      throw new IOException(authorityFile + " is not a PEM certificate", e);
    }
    throw new IOException(
        authorityFile + " lacks the issuer of " + CredentialsDirectory.NODE_CERTIFICATE);
  }

  private static boolean isSignedBy(X509Certificate certificate, Certificate authority) {
    try {
      certificate.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException e) {
      return false;
    }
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
}
