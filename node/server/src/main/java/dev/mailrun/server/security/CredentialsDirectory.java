package dev.mailrun.server.security;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.mailrun.engine.command.Permission;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The operator's directory with all credentials of one cluster. Its subdirectory {@code node} is
 * copied to every node; it holds neither the CA key nor any access token in clear. All nodes share
 * one certificate, so adding a node needs no new credentials. Only the owner can read the files.
 */
public final class CredentialsDirectory {
  static final String CA_CERTIFICATE = "ca.crt";
  static final String NODE_CERTIFICATE = "node.crt";
  static final String NODE_KEY = "node.key";
  static final String NODE_TOKEN = "node.token";
  static final String TOKEN_TABLE = "tokens.conf";

  /** The name that nodes and the SDK verify, whatever address they connect to. */
  public static final String CLUSTER_HOST_NAME = "mailrun";

  public static final Duration DEFAULT_VALIDITY = Duration.ofDays(825);

  private static final String CA_KEY = "ca.key";
  private static final List<String> DEFAULT_HOSTS =
      List.of(CLUSTER_HOST_NAME, "localhost", "127.0.0.1", "::1");
  private static final List<String> INITIAL_TOKENS = List.of("admin", "send", "worker", "read");

  private final Path root;

  public CredentialsDirectory(Path root) {
    this.root = root;
  }

  public Path getNodeDirectory() {
    return root.resolve("node");
  }

  public Path getCaFile() {
    return root.resolve(CA_CERTIFICATE);
  }

  public Path getTokenFile(String name) {
    return root.resolve("tokens").resolve(name + ".token");
  }

  /** Generates a CA, the node certificate and the initial tokens in an empty directory. */
  public void generate(List<String> hosts, Duration validity)
      throws IOException, GeneralSecurityException {
    checkEmpty();
    CertificateAuthority authority = CertificateAuthority.generate();
    writeNodeCertificate(authority, hosts, validity);
    CertificateAuthority.Pem authorityPem = authority.toPem();
    writeFile(getCaFile(), authorityPem.certificate());
    writeFile(root.resolve(CA_KEY), authorityPem.key());
    writeFile(getNodeDirectory().resolve(CA_CERTIFICATE), authorityPem.certificate());
    writeFile(getNodeDirectory().resolve(NODE_TOKEN), TokenTable.generateToken() + "\n");
    writeFile(getTokenTable(), "# NAME = sha256:HASH RIGHTS. Delete a line to revoke its token.\n");
    for (String name : INITIAL_TOKENS) {
      addToken(name, TokenTable.parsePermissions(name), null);
    }
  }

  /** Replaces the node certificate. Nodes with the old and the new one trust each other. */
  public void renewCertificate(List<String> hosts, Duration validity)
      throws IOException, GeneralSecurityException {
    writeNodeCertificate(
        CertificateAuthority.load(getCaFile(), root.resolve(CA_KEY)), hosts, validity);
  }

  /** Generates a token, and writes it to {@link #getTokenFile} and its hash to the token table. */
  public void addToken(String name, Set<Permission> permissions, @Nullable String prefix)
      throws IOException {
    TokenTable.checkPrefix(prefix, permissions);
    if (prefix != null && Character.isLetterOrDigit(prefix.codePointBefore(prefix.length()))) {
      throw new IllegalArgumentException(
          "The prefix '%1$s' would also match '%1$s2/'; end it with a separator, as in '%1$s/'"
              .formatted(prefix));
    }
    if (!name.matches("[A-Za-z0-9][A-Za-z0-9_.-]{0,63}")) {
      throw new IllegalArgumentException(
          "The token name '" + name + "' must have 1 to 64 letters, digits, '_', '.' or '-'");
    }
    if (SettingsFile.read(getTokenTable()).stream().anyMatch(entry -> entry.name().equals(name))) {
      throw new IllegalArgumentException(getTokenTable() + " already has a token '" + name + "'");
    }
    String token = TokenTable.generateToken();
    writeFile(getTokenFile(name), token + "\n");
    String table = Files.readString(getTokenTable()).stripTrailing() + "\n";
    writeFile(getTokenTable(), table + TokenTable.formatLine(name, token, permissions, prefix));
  }

  private Path getTokenTable() {
    return getNodeDirectory().resolve(TOKEN_TABLE);
  }

  private void checkEmpty() throws IOException {
    if (!Files.exists(root)) {
      return;
    }
    try (Stream<Path> files = Files.list(root)) {
      if (files.findAny().isPresent()) {
        throw new FileAlreadyExistsException(root.toString(), null, "the directory is not empty");
      }
    }
  }

  private void writeNodeCertificate(
      CertificateAuthority authority, List<String> hosts, Duration validity)
      throws IOException, GeneralSecurityException {
    var allHosts = new LinkedHashSet<>(DEFAULT_HOSTS);
    allHosts.addAll(hosts);
    CertificateAuthority.Pem node = authority.issueNodeCertificate(allHosts, validity);
    writeFile(getNodeDirectory().resolve(NODE_KEY), node.key());
    writeFile(getNodeDirectory().resolve(NODE_CERTIFICATE), node.certificate());
  }

  private static void writeFile(Path file, String content) throws IOException {
    Path directory = file.resolveSibling(".");
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    // On POSIX systems, createTempFile grants access to the owner only.
    Path temporaryFile = Files.createTempFile(directory, null, null);
    Files.writeString(temporaryFile, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    Files.move(temporaryFile, file, ATOMIC_MOVE);
  }
}
