package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mailrun.cli.common.ExitCode;
import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.ErrorCode;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.RequestRefusedException;
import dev.mailrun.server.security.CredentialsDirectory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code mailrun bench} and the SDK client against a node process, with TLS and tokens. */
class BenchTest {
  @TempDir static Path directory;
  private static CredentialsDirectory credentials;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    credentials = createCredentials("credentials");
    cluster = TestCluster.start(directory, 1, 1, credentials, List.of());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  private static CredentialsDirectory createCredentials(String name) throws Exception {
    var created = new CredentialsDirectory(directory.resolve(name));
    created.generate(List.of("127.0.0.1"), CredentialsDirectory.DEFAULT_VALIDITY);
    return created;
  }

  private static TestInstallation.Result runBench(String... options) {
    var arguments =
        new ArrayList<>(
            List.of(
                "bench",
                "--json",
                "--runs=100",
                "--rate=100",
                "--warmup=0s",
                "--addresses=" + cluster.getClientAddresses().getFirst(),
                "--ca-file=" + credentials.getCaFile(),
                "--token-file=" + credentials.getTokenFile("admin")));
    if (Arrays.stream(options).noneMatch(option -> option.startsWith("--duration="))) {
      arguments.add("--duration=2s");
    }
    arguments.addAll(List.of(options));
    return TestCluster.runInProcess(arguments.toArray(String[]::new));
  }

  private static ConnectionOptions createConnection() throws Exception {
    return ConnectionOptions.of(cluster.getClientAddresses())
        .withCaFile(credentials.getCaFile())
        .withAccessToken(Files.readString(credentials.getTokenFile("admin")));
  }

  @Test
  void passesOverHttpWithTimeoutsAndAHotRun() throws Exception {
    var result =
        runBench("--interface=http", "--json-payloads", "--wait-timeout=1s", "--hot-run-rate=100");
    assertThat(result.exitCode()).as(result.output()).isZero();
    JsonNode report = result.json();
    assertThat(report.at("/check/runs").asLong()).isGreaterThan(100);
    assertThat(report.at("/check/timeouts").asLong()).isPositive();
    assertThat(report.at("/hotRun/acked").asLong()).isPositive();
    assertThat(report.at("/sends/queuedForConnection").asLong(-1)).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"sdk", "http"})
  void sendsByKeyAndReachesSubscribers(String sendInterface) throws Exception {
    var result =
        runBench("--interface=" + sendInterface, "--keys=send", "--subscribers=9", "--duration=6s");

    assertThat(result.exitCode()).as(result.output()).isZero();
    assertThat(result.json().at("/check/events").asLong()).isPositive();
    assertThat(result.json().at("/subscribers9.sendToHandlerMs/samples").asLong()).isEqualTo(9);
  }

  @Test
  void timesAndChecksRunsWithSequentialCommits() throws Exception {
    var result = runBench("--steps-rate=20", "--backlog-events=5");
    assertThat(result.exitCode()).as(result.output()).isZero();
    assertThat(result.json().at("/steps.sendToResultMs/samples").asLong()).isEqualTo(40);
    assertThat(result.json().at("/backlogRun.eventsPerSecond/samples").asLong()).isPositive();
  }

  @Test
  void passesWithHttpBatches() throws Exception {
    var result =
        runBench("--interface=http", "--json-payloads", "--http-batch=3", "--hot-run-rate=300");
    assertThat(result.exitCode()).as(result.output()).isZero();
    assertThat(result.json().at("/hotRun/acked").asLong()).isPositive();
  }

  @Test
  void reportsSendsThatWaitedForAConnection() throws Exception {
    var result = runBench("--interface=http", "--http-threads=1", "--http-connections=1");
    assertThat(result.exitCode()).as(result.output()).isZero();
    assertThat(result.json().at("/sends/queuedForConnection").asLong()).isPositive();
  }

  @Test
  void checksEachStormAgainstItsOwnDeadline() throws Exception {
    var result =
        runBench(
            "--steady-state",
            "--storm-runs=20",
            "--storm-at=0s,1s",
            "--storm-spread=0s,40ms",
            "--unrelated-timeouts=7",
            "--split-at=1s");
    assertThat(result.exitCode()).as(result.output()).isZero();
    JsonNode report = result.json();
    assertThat(report.at("/storm.deadlineToHandlerMs/samples").asLong()).isEqualTo(20);
    assertThat(report.at("/unrelatedTimeouts.deadlineToCloseMs/samples").asLong()).isEqualTo(7);
    assertThat(report.at("/storm2.deadlineToHandlerMs/samples").asLong()).isEqualTo(20);
    assertThat(report.at("/part1/acked").asLong() + report.at("/part2/acked").asLong())
        .isEqualTo(report.at("/sends/acked").asLong());
  }

  @Test
  void failsWhenARunHasAnEventThatItDidNotSend() throws Exception {
    String stateOption = "--state-file=" + directory.resolve("state.json");
    var first = runBench(stateOption, "--prefix=changed", "--no-replace", "--duplicates=0.9");
    assertThat(first.exitCode()).as(first.output()).isZero();
    assertThat(runBench(stateOption, "--verify-only").exitCode()).isZero();
    try (MailrunClient client = MailrunClient.builder(createConnection()).build()) {
      for (int index = 0; index < 10; index++) {
        client.send("changed-0-" + index, EventKey.of("foreign", String.class), "text");
      }
    }
    var second = runBench(stateOption, "--verify-only");
    assertThat(second.exitCode()).isEqualTo(1);
    assertThat(second.output()).contains("WRONG changed-0-", "eventCount");
  }

  @Test
  void rejectsAnOptionOutOfRange() {
    var result = runBench("--duplicates=1.5");
    assertThat(result.exitCode()).isEqualTo(ExitCode.USAGE);
    assertThat(result.error()).contains("--duplicates must be between 0 and 1");
  }

  @Test
  void clientReportsAWrongToken() throws Exception {
    try (MailrunClient client =
        MailrunClient.builder(createConnection().withAccessToken("wrong")).build()) {
      assertThatThrownBy(() -> client.describe("run"))
          .isInstanceOfSatisfying(
              RequestRefusedException.class,
              refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.UNAUTHENTICATED));
    }
  }

  @Test
  void clientDoesNotTrustANodeOfAnotherAuthority() throws Exception {
    Path otherCaFile = createCredentials("other").getCaFile();
    try (MailrunClient client =
        MailrunClient.builder(createConnection().withCaFile(otherCaFile))
            .requestTimeout(Duration.ofSeconds(2))
            .build()) {
      assertThatThrownBy(() -> client.describe("run")).hasMessageStartingWith("UNAVAILABLE");
    }
  }

  @Test
  void checksTheTotalsOfLongRuns() throws Exception {
    var result = runBench("--workload=long-plain");

    assertThat(result.exitCode()).as(result.output()).isZero();
    assertThat(result.json().at("/check/runs").asLong()).isGreaterThanOrEqualTo(100);
    assertThat(result.json().at("/check/events").asLong()).isGreaterThan(2_000);
  }
}
