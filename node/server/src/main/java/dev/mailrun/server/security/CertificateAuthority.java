package dev.mailrun.server.security;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A cluster's private CA, which issues the one certificate that all nodes share. */
final class CertificateAuthority {
  private static final Duration CA_VALIDITY = Duration.ofDays(20 * 365);

  /** Certificates are valid from before their creation, for nodes whose clocks are behind. */
  private static final Duration BACKDATING = Duration.ofDays(7);

  /** A certificate and its private key, in PEM form. */
  record Pem(String certificate, String key) {}

  private final X509CertificateHolder certificate;
  private final PrivateKey key;

  private CertificateAuthority(X509CertificateHolder certificate, PrivateKey key) {
    this.certificate = certificate;
    this.key = key;
  }

  static CertificateAuthority generate() throws IOException, GeneralSecurityException {
    KeyPair keys = generateKeyPair();
    var name = new X500Name("CN=Mailrun cluster CA " + generateSerialNumber().toString(36));
    X509v3CertificateBuilder builder =
        createBuilder(name, name, keys, CA_VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(
                Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
    return new CertificateAuthority(sign(builder, keys.getPrivate()), keys.getPrivate());
  }

  static CertificateAuthority load(Path certificateFile, Path keyFile) throws IOException {
    return new CertificateAuthority(
        readPem(certificateFile, X509CertificateHolder.class),
        new JcaPEMKeyConverter().getPrivateKey(readPem(keyFile, PrivateKeyInfo.class)));
  }

  Pem toPem() throws IOException {
    return formatPem(certificate, key);
  }

  Pem issueNodeCertificate(Collection<String> hosts, Duration validity)
      throws IOException, GeneralSecurityException {
    KeyPair keys = generateKeyPair();
    var names =
        new GeneralNames(
            hosts.stream().map(CertificateAuthority::toGeneralName).toArray(GeneralName[]::new));
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    X509v3CertificateBuilder builder =
        createBuilder(certificate.getSubject(), new X500Name("CN=Mailrun node"), keys, validity)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, names)
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo()));
    return formatPem(sign(builder, key), keys.getPrivate());
  }

  private static GeneralName toGeneralName(String host) {
    boolean address = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    if (!address && !host.matches("(\\*\\.)?[A-Za-z0-9_][A-Za-z0-9_.-]*")) {
      throw new IllegalArgumentException(
          "'" + host + "' is not a host name, a wildcard like *.example.com or an IP address");
    }
    return new GeneralName(address ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  @SuppressWarnings("JavaUtilDate") // Bouncy Castle takes no other type.
  private static X509v3CertificateBuilder createBuilder(
      X500Name issuer, X500Name subject, KeyPair keys, Duration validity)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            generateSerialNumber(),
            Date.from(now.minus(BACKDATING)),
            Date.from(now.plus(validity)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static X509CertificateHolder sign(X509v3CertificateBuilder builder, PrivateKey signingKey)
      throws GeneralSecurityException {
    try {
      return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signingKey));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException("The CA key must be an EC key", e);
    }
  }

  private static KeyPair generateKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static BigInteger generateSerialNumber() {
    return new BigInteger(127, new SecureRandom()).add(BigInteger.ONE);
  }

  private static Pem formatPem(X509CertificateHolder certificate, PrivateKey key)
      throws IOException {
    return new Pem(writePem(certificate), writePem(new JcaPKCS8Generator(key, null)));
  }

  private static String writePem(Object object) throws IOException {
    var text = new StringWriter();
    try (var writer = new JcaPEMWriter(text)) {
      writer.writeObject(object);
    }
    return text.toString();
  }

  private static <T> T readPem(Path file, Class<T> type) throws IOException {
    try (Reader reader = Files.newBufferedReader(file);
        var parser = new PEMParser(reader)) {
      Object object = parser.readObject();
      if (!type.isInstance(object)) {
        throw new IOException(file + " is not a PEM file that 'mailrun credentials' created");
      }
      return type.cast(object);
    }
  }
}
