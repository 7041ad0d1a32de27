package dev.mailrun.sidecar;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cluster.ClusterTimeouts;
import dev.mailrun.cluster.MemberSettings;
import dev.mailrun.cluster.NodeLocation;
import dev.mailrun.server.NodeConfig;
import dev.mailrun.server.NodeProcess;
import dev.mailrun.server.backup.BackupSettings;
import dev.mailrun.server.http.HttpSettings;
import dev.mailrun.server.security.CredentialsDirectory;
import dev.mailrun.server.security.NodeSecurity;
import dev.mailrun.storage.StoreSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the linters and tests of clients/python. The latter include the conformance tests, which
 * cover the sidecar. They get a node with TLS and tokens, and this module's classes as a sidecar.
 */
final class PythonPackageTest {
  private static final Path ROOT = Path.of("../..").toAbsolutePath().normalize();
  private static final Path PACKAGE = ROOT.resolve("clients/python");
  private static final Path TOOLS =
      Path.of(
          System.getenv()
              .getOrDefault("PYTHON_TOOLS", System.getenv("HOME") + "/.cache/mailrun/python/bin"));

  @TempDir private Path directory;

  @Test
  void ruffAcceptsAllPythonFiles() throws Exception {
    runTool(ROOT, Map.of(), "ruff", "check", "--no-cache");
    runTool(ROOT, Map.of(), "ruff", "format", "--check", "--no-cache");
  }

  @Test
  void mypyAcceptsThePackageAndItsUsers() throws Exception {
    runTool(PACKAGE, Map.of("MYPY_CACHE_DIR", directory.toString()), "mypy");
  }

  @Test
  void pytestPasses() throws Exception {
    var credentials = new CredentialsDirectory(directory.resolve("credentials"));
    credentials.generate(List.of(), CredentialsDirectory.DEFAULT_VALIDITY);
    MemberSettings member = selectAddresses();
    try (var _ = startNode(member, credentials)) {
      runTool(
          PACKAGE,
          Map.of(
              "MAILRUN_HOME", createHome().toString(),
              "MAILRUN_URL", "https://" + member.httpAddress(),
              "MAILRUN_ADDRESSES", member.clientAddress(),
              "MAILRUN_CA_FILE", credentials.getCaFile().toString(),
              "MAILRUN_TOKEN_FILE", credentials.getTokenFile("admin").toString()),
          "pytest",
          "--basetemp=" + directory.resolve("pytest"));
    }
  }

  private static MemberSettings selectAddresses() throws IOException {
    InetAddress host = InetAddress.ofLiteral("127.0.0.1");
    try (var peer = new ServerSocket(0, 1, host);
        var client = new ServerSocket(0, 1, host);
        var http = new ServerSocket(0, 1, host)) {
      String peerAddress = "127.0.0.1:" + peer.getLocalPort();
      return new MemberSettings(
          "node",
          NodeLocation.UNKNOWN,
          peerAddress,
          peerAddress,
          "127.0.0.1:" + client.getLocalPort(),
          "127.0.0.1:" + http.getLocalPort(),
          List.of(),
          ClusterTimeouts.DEFAULT);
    }
  }

  private NodeProcess startNode(MemberSettings member, CredentialsDirectory credentials)
      throws IOException {
    return NodeProcess.start(
        new NodeConfig(member, member.clientAddress()),
        new NodeProcess.Settings(
            directory.resolve("data"),
            directory.resolve("state"),
            null,
            StoreSettings.DEFAULT,
            member.httpAddress(),
            HttpSettings.DEFAULTS,
            NodeSecurity.load(credentials.getNodeDirectory()),
            Duration.ZERO,
            1,
            null,
            BackupSettings.DEFAULT));
  }

  /** Returns a directory whose bin/mailrun starts a sidecar. */
  private Path createHome() throws IOException {
    Path launcher = Files.createDirectories(directory.resolve("home/bin")).resolve("mailrun");
    Files.writeString(
        launcher,
        """
        #!/bin/sh
        exec '%s/bin/java' -XX:TieredStopAtLevel=1 -XX:+UseSerialGC -Xmx1g -Xlog:disable \
        --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -cp '%s' %s
        """
            .formatted(
                System.getProperty("java.home"),
                System.getProperty("java.class.path"),
                Sidecar.class.getName()));
    Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
    return directory.resolve("home");
  }

  private void runTool(
      Path workingDirectory, Map<String, String> environment, String tool, String... arguments)
      throws IOException, InterruptedException {
    assertThat(TOOLS.resolve(tool)).as("run scripts/install-python-tools").isExecutable();
    List<String> command = new ArrayList<>(List.of(TOOLS.resolve(tool).toString()));
    command.addAll(List.of(arguments));
    Path log = directory.resolve(tool + ".log");
    var builder =
        new ProcessBuilder(command)
            .directory(workingDirectory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    builder.environment().putAll(environment);
    Process process = builder.start();
    try {
      boolean hasPassed = process.waitFor(15, MINUTES) && process.exitValue() == 0;
      assertThat(hasPassed).withFailMessage("%s", Files.readString(log)).isTrue();
    } finally {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
    }
  }
}
