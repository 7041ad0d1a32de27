package dev.mailrun.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.engine.command.Permission;
import dev.mailrun.server.environment.Authorizer;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsDirectoryTest {
  @TempDir Path parent;
  private Path root;
  private CredentialsDirectory credentials;

  @BeforeEach
  void generateCredentials() throws Exception {
    root = parent.resolve("credentials");
    credentials = new CredentialsDirectory(root);
    credentials.generate(List.of("*.cluster.test"), CredentialsDirectory.DEFAULT_VALIDITY);
  }

  @Test
  void eachTokenHasItsOwnPermissions() throws Exception {
    credentials.addToken("billing", Set.of(Permission.SEND, Permission.READ), null);
    NodeSecurity security = NodeSecurity.load(credentials.getNodeDirectory());
    Authorizer authorizer = security.authorizer();
    assertThat(authorizer.getGrant(readToken("send")).permissions()).containsOnly(Permission.SEND);
    assertThat(authorizer.getGrant(readToken("worker")).permissions())
        .containsOnly(Permission.WORKER);
    assertThat(authorizer.getGrant(readToken("read")).permissions())
        .containsOnly(Permission.READ, Permission.METRICS);
    assertThat(authorizer.getGrant(readToken("billing")).permissions())
        .containsOnly(Permission.SEND, Permission.READ, Permission.METRICS);
    assertThat(authorizer.getGrant(readToken("admin")).permissions())
        .containsOnly(
            Permission.SEND,
            Permission.WORKER,
            Permission.READ,
            Permission.OPERATE,
            Permission.METRICS,
            Permission.ADMIN);
    assertThat(authorizer.getGrant(security.nodeToken()).permissions())
        .containsOnly(Permission.values());
    assertThat(authorizer.getGrant("").permissions()).isEmpty();
    assertThat(authorizer.getGrant(readToken("admin") + "x").permissions()).isEmpty();
  }

  @Test
  void nodesHoldNoAccessTokenAndNoCaKeyAndOnlyTheOwnerCanRead() throws Exception {
    try (Stream<Path> files = Files.list(credentials.getNodeDirectory())) {
      assertThat(files.toList())
          .hasSize(5)
          .allSatisfy(
              file ->
                  assertThat(Files.readString(file))
                      .doesNotContain(
                          readToken("admin"), Files.readString(root.resolve("ca.key"))));
    }
    try (Stream<Path> files = Files.walk(root)) {
      assertThat(files.toList())
          .allSatisfy(
              file ->
                  assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                      .endsWith("------"));
    }
  }

  @Test
  void existingCredentialsAreNeverOverwritten() throws Exception {
    String token = readToken("admin");
    assertThatThrownBy(() -> credentials.generate(List.of(), CredentialsDirectory.DEFAULT_VALIDITY))
        .hasMessageContaining("not empty");
    assertThatThrownBy(() -> credentials.addToken("admin", Set.of(Permission.READ), null))
        .hasMessageContaining("already has a token");
    assertThatThrownBy(() -> credentials.addToken("../ca", Set.of(Permission.READ), null))
        .hasMessageContaining("token name");
    assertThat(readToken("admin")).isEqualTo(token);
  }

  @Test
  void aRenewedCertificateHasTheSameIssuer() throws Exception {
    credentials.renewCertificate(List.of("192.0.2.7"), CredentialsDirectory.DEFAULT_VALIDITY);
    X509Certificate node = readCertificate(credentials.getNodeDirectory().resolve("node.crt"));
    node.verify(readCertificate(credentials.getCaFile()).getPublicKey());
    assertThat(node.getSubjectAlternativeNames().stream().map(name -> name.get(1).toString()))
        .contains("mailrun", "localhost", "192.0.2.7")
        .doesNotContain("*.cluster.test");
  }

  @Test
  void aDamagedNodeDirectoryIsRefused() throws Exception {
    Path node = credentials.getNodeDirectory();
    assertThatThrownBy(() -> NodeSecurity.load(root)).hasMessageContaining("'node' directory");
    Files.writeString(node.resolve("tokens.conf"), "a = sha256:" + "0".repeat(64) + " node");
    assertThatThrownBy(() -> NodeSecurity.load(node)).hasMessageContaining("line 1: Unknown right");
    Files.writeString(node.resolve("node.token"), "");
    assertThatThrownBy(() -> NodeSecurity.load(node)).hasMessageContaining("node.token");
  }

  @Test
  void theKeyOfAnotherCertificateAndAnExpiredCertificateAreRefused() throws Exception {
    Path node = credentials.getNodeDirectory();
    CertificateAuthority.Pem expired =
        CertificateAuthority.generate().issueNodeCertificate(List.of("a"), Duration.ofDays(-1));

    Files.writeString(node.resolve("node.key"), expired.key());
    assertThatThrownBy(() -> NodeSecurity.load(node))
        .hasMessageContaining("node.key is not the key of node.crt");
    Files.writeString(node.resolve("node.crt"), expired.certificate());
    assertThatThrownBy(() -> NodeSecurity.load(node)).hasMessageContaining("node.crt has expired");
  }

  @Test
  void theWholeChainIsPresented() throws Exception {
    Path node = credentials.getNodeDirectory();
    Files.writeString(
        node.resolve("node.crt"),
        Files.readString(credentials.getCaFile()),
        StandardOpenOption.APPEND);
    NodeSecurity security = NodeSecurity.load(node);
    SslHandler clientTls =
        security.outboundTls().newHandler(ByteBufAllocator.DEFAULT, "mailrun", 1);
    var server = new EmbeddedChannel(security.serverTls().newHandler(ByteBufAllocator.DEFAULT));
    var client = new EmbeddedChannel(clientTls);
    for (int round = 0; round < 10; round++) {
      for (Object bytes; (bytes = client.readOutbound()) != null; ) {
        server.writeInbound(bytes);
      }
      for (Object bytes; (bytes = server.readOutbound()) != null; ) {
        client.writeInbound(bytes);
      }
    }

    assertThat(clientTls.engine().getSession().getPeerCertificates()).hasSize(2);
    client.finishAndReleaseAll();
    server.finishAndReleaseAll();
  }

  private String readToken(String name) throws Exception {
    return Files.readString(credentials.getTokenFile(name)).strip();
  }

  private static X509Certificate readCertificate(Path file) throws Exception {
    try (InputStream input = Files.newInputStream(file)) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
    }
  }
}
