package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cli.TestInstallation.Result;
import dev.mailrun.cli.common.ExitCode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every test uses {@code --check}, which validates the settings and opens no port. */
class ServerSettingsTest {
  @TempDir Path directory;

  @Test
  void aFlagOverridesAVariableWhichOverridesTheFile() throws Exception {
    Path file =
        writeConfig(
            "\uFEFF# Comment\r\nport = 1000\r\n\r\nzone=file\r\ndata-dir = \"a #1\"\r\nseeds =\u00A0a, b:1\r\n");
    Map<String, String> environment =
        Map.of(
            "MAILRUN_CONFIG", file.toString(), "MAILRUN_PORT", "2000", "MAILRUN_ZONE", "variable");
    Result result =
        new TestInstallation(directory).run(environment, "server", "--check", "--port=3000");
    assertThat(result.output().lines())
        .as(result.error())
        .contains("port = 3000", "zone = variable", "data-dir = \"a #1\"", "seeds = a,b:1");
  }

  @Test
  void theVariablesOfKubernetesServicesAreNotSettings() throws Exception {
    Map<String, String> environment =
        Map.of(
            "MAILRUN_PORT", "tcp://127.0.0.1:80",
            "MAILRUN_PORT_80_TCP_PROTO", "tcp",
            "MAILRUN_SERVICE_HOST", "127.0.0.1",
            "MAILRUN_PEERS_PORT", "tcp://127.0.0.1:82",
            "MAILRUN_PEERS_SERVICE_PORT_PEER", "82",
            "MAILRUN_URL", "http://127.0.0.1:7420");

    Result result = new TestInstallation(directory).run(environment, "server", "--check");

    assertThat(result.output().lines()).as(result.error()).contains("port = 7420");
  }

  @Test
  void aMisspeltVariableIsAUsageError() throws Exception {
    Result result =
        new TestInstallation(directory)
            .run(Map.of("MAILRUN_RUN_RETENSION", "90d"), "server", "--check");

    assertThat(result.error()).contains("MAILRUN_RUN_RETENSION is not a setting");
    assertThat(result.exitCode()).isEqualTo(ExitCode.USAGE);
  }

  @Test
  void theDocsListEverySettingWithItsDefault() throws Exception {
    String defaults = TestCluster.runInProcess("server", "--check").output();
    String documentation = Files.readString(Path.of("../../docs/reference/configuration.md"));
    assertThat(defaults.lines())
        .contains("listen = 127.0.0.1")
        .allSatisfy(
            line ->
                assertThat(documentation).contains("| `" + line.replace(" = ", "` | `") + "` |"));
    assertThat(
            TestCluster.runInProcess("server", "--check", "--config=" + writeConfig(defaults))
                .output())
        .isEqualTo(defaults);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "data_dir = d | line 1: unknown setting 'data_dir'",
        "port: 1 | line 1: expected 'name = value'",
        "port = 1;port = 2 | line 2: 'port' is set twice",
        "zone = a # comment | line 1: put a comment on its own line",
        "zone = \"a\" # was \"b\" | line 1: put a comment on its own line",
        "zone = a # was \"b\" | line 1: put a comment on its own line",
        "zone = \"a | line 1: a quoted value has one pair of double quotes",
        "zone = 'a' | line 1: the value has quotes",
        "zone = \u201Ca\u201D | line 1: the value has quotes",
        "zone = a // comment | line 1: the value has quotes, a comment",
        "zone => a | line 1: the value has quotes",
        "zone = ${ZONE} | a variable of another format",
        "data-dir = d;state-dir = ./d/s | --state-dir must be outside --data-dir",
        "disk-verification-timeout = 500ms | must be 'never' or at least 1s",
        "disk-verification-timeout = soon | must be 'never' or at least 1s",
        "data-dir = d;witness-dir = ./d/w | --witness-dir must be outside --data-dir",
        "data-dir = | line 1: the value is empty",
        "run-retention = 30 | '30' is not a duration",
        "run-retention = 999999999d | is too large",
        "run-retention = 0s | must be positive",
        "run-retention = 1999ms | must be at least 2000 ms",
        "history-retention = 90d | must not exceed --run-retention",
        "block-cache = 1GB | '1GB' is not a size",
        "http-max-connections = 0 | at least 1 connection",
        "data-dir = d;backup-location = d/b | --backup-location must be outside --data-dir",
        "backup-location = gs://bucket | must be a directory or s3://BUCKET/PREFIX",
        "backup-location = s3://bucket/../a | must be a directory or s3://BUCKET/PREFIX",
        "backup-location = s3://bucket | needs --backup-s3-endpoint and --backup-s3-credentials",
        "backup-location = b;backup-s3-credentials = c | need an s3:// --backup-location",
        "backup-location = s3://bucket;backup-s3-credentials = c;backup-s3-endpoint = http://u:p@127.0.0.1 | without a user",
        "backup-interval = 500ms | must be at least 1s",
        "backup-rate = 1KiB | must be at least 1MiB",
        "port = 65535 | --port must be 1 to 65533",
        "listen = 127.0.0.1:7420 | the port is set with --port",
        "seeds = http://a:1 | not of the form host:port",
        "seeds = a b | 'a b' is not a host name",
        "listen = 0.0.0.0 | needs --advertise",
        "listen = 0.0.0.0;advertise = a | needs --credentials",
        "credentials = c;insecure-plaintext = true | not both"
      })
  void anInvalidSettingIsAUsageError(String lines, String expectedError) throws Exception {
    Result result = check(lines);
    assertThat(result.error()).contains(expectedError).hasLineCount(1);
    assertThat(result.exitCode()).isEqualTo(ExitCode.USAGE);
  }

  @Test
  void listeningBeyondLoopbackNeedsCredentialsOrTheExplicitOption() throws Exception {
    Path credentials = directory.resolve("credentials");
    assertThat(TestCluster.runInProcess("credentials", "create", credentials.toString()).exitCode())
        .isZero();
    String exposed = "listen = 0.0.0.0;advertise = a;";
    assertThat(check(exposed + "credentials = " + credentials.resolve("node")).exitCode()).isZero();
    assertThat(check(exposed + "insecure-plaintext = true").exitCode()).isZero();
    assertThat(check(exposed + "insecure-plaintext = false").exitCode()).isEqualTo(ExitCode.USAGE);
  }

  private Result check(String lines) throws Exception {
    return TestCluster.runInProcess(
        "server", "--check", "--config=" + writeConfig(lines.replace(';', '\n')));
  }

  private Path writeConfig(String content) throws Exception {
    return Files.writeString(directory.resolve("node.conf"), content);
  }
}
