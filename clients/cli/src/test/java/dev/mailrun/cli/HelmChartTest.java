package dev.mailrun.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.mailrun.cli.TestInstallation.Result;
import dev.mailrun.cli.common.ExitCode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Lints and renders the chart. {@link HelmClusterTest} runs its pods. */
class HelmChartTest {
  private static final String SECURED = "--set=credentialsSecret=credentials";

  @TempDir private Path directory;
  private HelmChart chart;

  @BeforeEach
  void findHelm() {
    chart = new HelmChart(HelmChart.SOURCE, directory);
  }

  @Test
  void chartPassesTheLinterAndHasTheProjectVersion() throws Exception {
    Result result = chart.runHelm(List.of("lint", "--strict"), SECURED);
    String version =
        Files.readString(Path.of("pom.xml")).replaceFirst("(?s).*?<version>([^<]*).*", "$1");

    assertThat(result.exitCode()).as(result.output()).isZero();
    assertThat(Files.readAllLines(HelmChart.SOURCE.resolve("Chart.yaml")))
        .contains("version: " + version, "appVersion: " + version);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --set=credentialsSecret=                       | mailrun credentials create
          --set=insecurePlaintext=true                   | not both
          --set=node.replicas=2                          | 1 or at least 3
          --set=node.replica=5                           | replica
          --set=node.settings.zone=a                     | which the chart controls
          --set=gateway.settings.cores=1                 | cores
          --set=backup.interval=60                       | interval
          --set=backup.s3.location=s3://a                | backup.s3.endpoint
          --set=backup.s3.location=s3://a,backup.claimName=b | not both
          --kube-version=1.32.0                          | failureDomain=host
          """)
  void invalidValuesAreRefused(String option, String expectedMessage) throws Exception {
    Result result = chart.runTemplate(SECURED, option);

    assertThat(result.exitCode()).isNotZero();
    assertThat(result.error()).contains(expectedMessage);
  }

  @Test
  void selectorsSeparateNodesFromGateways() throws Exception {
    Map<String, JsonNode> objects = chart.renderObjects(SECURED);

    assertThat(objects).hasSize(7);
    objects.forEach(
        (key, object) -> {
          String workload =
              key.endsWith("-gateway") ? "Deployment/orders-gateway" : "StatefulSet/orders";
          assertThat(
                  object.at(
                      key.startsWith("Service") ? "/spec/selector" : "/spec/selector/matchLabels"))
              .isEqualTo(
                  requireNonNull(objects.get(workload)).at("/spec/template/metadata/labels"));
        });
    assertThat(objects.values().stream().map(object -> object.at("/metadata/labels")).distinct())
        .hasSize(2);
    assertThat(chart.renderObjects(SECURED, "--set=gateway.replicas=0").keySet())
        .hasSize(4)
        .noneMatch(key -> key.endsWith("-gateway"));
  }

  @Test
  void scalingChangesNoPodTemplate() throws Exception {
    Map<String, JsonNode> scaled = chart.renderObjects(SECURED, "--set=node.replicas=9");

    assertThat(chart.renderObjects(SECURED))
        .allSatisfy(
            (key, object) ->
                assertThat(requireNonNull(scaled.get(key)).at("/spec/template"))
                    .isEqualTo(object.at("/spec/template")));
  }

  @Test
  void podWithoutAZoneLabelDoesNotStart() throws Exception {
    Result result = checkNodeSettings();

    assertThat(result.exitCode()).isEqualTo(ExitCode.USAGE);
    assertThat(result.error()).contains("topology.kubernetes.io/zone", "failureDomain=host");
  }

  @Test
  void valuesReachTheNodeUnchanged() throws Exception {
    Path backupDirectory = Files.createDirectories(directory.resolve("claims/backups"));
    Path values =
        Files.writeString(
            directory.resolve("values.yaml"),
            """
            failureDomain: host
            backup: {claimName: backups, retention: 7d}
            node:
              replicas: 1
              settings: {http-max-connections: 1000000, region: 'a:"$(POD_NAME)"$$'}
            """);

    Result result = checkNodeSettings("--values=" + values, "--kube-version=1.30.0");

    assertThat(result.output().lines())
        .as(result.error())
        .contains(
            "host-id = host-1",
            "seeds = orders-0.orders-nodes.shop.svc.cluster.local:7422",
            "backup-location = " + backupDirectory.toRealPath(),
            "backup-retention = 7d",
            "http-max-connections = 1000000",
            "region = a:\"$(POD_NAME)\"$$")
        .noneMatch(line -> line.startsWith("zone"));
  }

  /** Runs the first node's command with {@code --check}, in a pod without a zone label. */
  private Result checkNodeSettings(String... options) throws Exception {
    String[] allOptions =
        Stream.concat(Stream.of("--set=insecurePlaintext=true"), Stream.of(options))
            .toArray(String[]::new);
    var pod =
        new LocalPod(
            new LocalPod.Namespace(directory, new TestInstallation(directory.resolve("image"))),
            requireNonNull(chart.renderObjects(allOptions).get("StatefulSet/orders")),
            "orders-0",
            new LocalPod.Placement("host-1", "", "127.0.0.1"));
    return pod.executeCommand(pod.createCommand("--check"));
  }

  /** {@code readiness} has the status of the condition Ready for each ordinal. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          True True True        | node.replicas=5       |
          False False False     | node.replicas=3       |
          True True False       | node.replicas=3       |
          True True True False  | node.replicas=3       |
          False True True       | skipUpgradeCheck=true |
          False True True       | node.replicas=3       | orders-0 is not ready
          True True True True   | node.replicas=3       | cluster remove orders-3
          """)
  void upgradeIsRefusedIfItWouldStopANeededNode(
      String readiness, String value, @Nullable String expectedMessage) throws Exception {
    List<Object> pods = new ArrayList<>();
    for (String status : readiness.split(" ", -1)) {
      pods.add(createPod("orders-" + pods.size(), status));
    }
    pods.add(createPod("orders-gateway-7", "True"));

    Result result = createChartWithPods(pods).runTemplate(SECURED, "--set=" + value);

    if (expectedMessage == null) {
      assertThat(result.exitCode()).as(result.error()).isZero();
    } else {
      assertThat(result.error()).contains(expectedMessage);
    }
  }

  private static Object createPod(String name, String readyStatus) {
    List<Object> conditions =
        List.of(
            Map.of("type", "PodScheduled", "status", "True"),
            Map.of("type", "Ready", "status", readyStatus));
    return Map.of("metadata", Map.of("name", name), "status", Map.of("conditions", conditions));
  }

  /** Returns a copy of the chart in which {@code pods} replaces the answer of the API server. */
  private HelmChart createChartWithPods(List<Object> pods) throws Exception {
    Path copy = directory.resolve("chart");
    String answer = new ObjectMapper().writeValueAsString(Map.of("items", pods));
    try (Stream<Path> files = Files.walk(HelmChart.SOURCE)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Path target = copy.resolve(HelmChart.SOURCE.relativize(file));
        Files.createDirectories(target.getParent());
        Files.writeString(
            target,
            Files.readString(file)
                .replace(
                    "lookup \"v1\" \"Pod\" .Release.Namespace \"\"", "fromJson `" + answer + "`"));
      }
    }
    return new HelmChart(copy, directory);
  }
}
