package dev.mailrun.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.engine.command.Permission;
import dev.mailrun.server.environment.Grant;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReloadableTest {
  @TempDir Path directory;
  private CredentialsDirectory credentials;
  private Path node;

  @BeforeEach
  void generateCredentials() throws Exception {
    credentials = new CredentialsDirectory(directory.resolve("credentials"));
    credentials.generate(List.of(), CredentialsDirectory.DEFAULT_VALIDITY);
    node = credentials.getNodeDirectory();
  }

  @Test
  void aFileIsLoadedOnlyOnceItHasStoppedChanging() throws Exception {
    NodeSecurity security = NodeSecurity.load(node);
    List<String> lines = Files.readAllLines(node.resolve("tokens.conf"));

    for (int lineCount = 1; lineCount < lines.size(); lineCount++) {
      Files.write(node.resolve("tokens.conf"), lines.subList(0, lineCount));
      pollFiles(security, 1);
      assertThat(getGrant(security, "read").name()).isEqualTo("read");
    }
    pollFiles(security, 1);

    assertThat(getGrant(security, "read")).isEqualTo(Grant.NONE);
    assertThat(security.authorizer().getVersion()).isEqualTo(1);
  }

  @Test
  void noTruncationOfATableGrantsMore() throws Exception {
    credentials.addToken("eu", Set.of(Permission.SEND, Permission.READ), "eu/");
    NodeSecurity security = NodeSecurity.load(node);
    String table = Files.readString(node.resolve("tokens.conf"));

    for (int length = table.length(); length > table.lastIndexOf("eu ="); length--) {
      Files.writeString(node.resolve("tokens.conf"), table.substring(0, length));
      pollFiles(security, 2);
      assertThat(getGrant(security, "eu").prefix()).isEqualTo("eu/");
      assertThat(getGrant(security, "eu").permissions())
          .isSubsetOf(Permission.SEND, Permission.READ);
    }
  }

  @Test
  void anInvalidEmptyOrMissingFileKeepsTheLastValue() throws Exception {
    NodeSecurity security = NodeSecurity.load(node);
    Path file = node.resolve("tokens.conf");
    String table = Files.readString(file);
    String line = "a = sha256:" + "0".repeat(64);

    for (String content :
        List.of(
            "",
            "\n",
            "\uFEFF \r\n",
            line + " prefix=eu/ read\n" + line.replace("a =", "b =") + " read",
            line + " prefix=\"eu/\" read",
            "admin = sha256:12",
            line + " prefix=eu/ admin",
            line + " prefix= read")) {
      Files.writeString(file, content);
      pollFiles(security, 2);
      assertThat(security.sources()).as(content).filteredOn(Reloadable::hasError).hasSize(1);
      Files.writeString(file, table);
      pollFiles(security, 1);
      assertThat(security.sources()).noneMatch(Reloadable::hasError);
    }
    Files.delete(file);
    pollFiles(security, 2);

    assertThat(security.sources()).anyMatch(Reloadable::hasError);
    assertThat(security.authorizer().getVersion()).isZero();
    assertThat(getGrant(security, "admin").name()).isEqualTo("admin");
  }

  @Test
  void prefixWithoutASeparatorIsRefused() {
    assertThatThrownBy(() -> credentials.addToken("eu", Set.of(Permission.SEND), "eu"))
        .hasMessageContaining("'eu/'");
  }

  @Test
  void aCertificateOfAnotherAuthorityIsRefusedAndDelaysNoToken() throws Exception {
    NodeSecurity security = NodeSecurity.load(node);
    Instant expiry = security.certificateExpiry().get();
    CertificateAuthority.Pem other =
        CertificateAuthority.generate().issueNodeCertificate(List.of("a"), Duration.ofDays(1));
    Files.writeString(node.resolve("node.key"), other.key());
    Files.writeString(node.resolve("node.crt"), other.certificate());
    credentials.addToken("new", Set.of(Permission.METRICS), null);

    pollFiles(security, 2);

    assertThat(security.certificateExpiry().get()).isEqualTo(expiry);
    assertThat(security.sources()).filteredOn(Reloadable::hasError).hasSize(1);
    assertThat(getGrant(security, "new").permissions()).containsOnly(Permission.METRICS);
  }

  /** Kubernetes links each file into a directory link, which it replaces. */
  @Test
  void aReplacedDirectoryLinkIsFollowed() throws Exception {
    Path mount = Files.createDirectory(directory.resolve("mount"));
    Path previous = Files.createDirectory(mount.resolve("..1"));
    Files.createSymbolicLink(mount.resolve("..data"), previous);
    for (String name : List.of("ca.crt", "node.crt", "node.key", "node.token", "tokens.conf")) {
      Files.copy(node.resolve(name), previous.resolve(name));
      Files.createSymbolicLink(mount.resolve(name), Path.of("..data", name));
    }
    NodeSecurity security = NodeSecurity.load(mount);
    Instant expiry = security.certificateExpiry().get();
    credentials.renewCertificate(List.of(), Duration.ofDays(1));
    credentials.addToken("new", Set.of(Permission.OPERATE), null);

    Files.move(
        Files.createSymbolicLink(mount.resolve("..data_tmp"), node),
        mount.resolve("..data"),
        StandardCopyOption.ATOMIC_MOVE);
    pollFiles(security, 2);

    assertThat(security.certificateExpiry().get()).isBefore(expiry);
    assertThat(getGrant(security, "new").permissions()).containsOnly(Permission.OPERATE);
  }

  private static void pollFiles(NodeSecurity security, int pollCount) {
    for (int index = 0; index < pollCount; index++) {
      security.sources().forEach(Reloadable::pollFiles);
    }
  }

  private Grant getGrant(NodeSecurity security, String name) throws IOException {
    return security.authorizer().getGrant(Files.readString(credentials.getTokenFile(name)).strip());
  }
}
