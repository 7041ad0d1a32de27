package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.mailrun.cli.TestInstallation.Result;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Runs Helm on a chart, without a Kubernetes cluster. */
final class HelmChart {
  static final Path SOURCE = Path.of("../../deploy/chart");

  private final Path chart;
  private final Path workingDirectory;

  /** Skips the calling test if Helm is not installed, unless the variable CI is "true". */
  HelmChart(Path chart, Path workingDirectory) {
    assumeTrue(
        Browser.findProgram("helm").isPresent() || "true".equals(System.getenv("CI")),
        "The chart's tests need helm on the PATH (conda-forge: kubernetes-helm)");
    this.chart = chart;
    this.workingDirectory = workingDirectory;
  }

  /** Runs {@code subcommand} for the namespace "shop". */
  Result runHelm(List<String> subcommand, String... options) throws Exception {
    var command = new ArrayList<>(List.of("helm"));
    command.addAll(subcommand);
    command.addAll(List.of(chart.toString(), "--namespace=shop", "--kube-version=1.35.0"));
    command.addAll(List.of(options));
    var builder = new ProcessBuilder(command);
    builder.environment().put("KUBECONFIG", workingDirectory.resolve("absent").toString());
    return TestInstallation.runProcess(builder, workingDirectory);
  }

  /** Renders the release "orders". */
  Result runTemplate(String... options) throws Exception {
    return runHelm(List.of("template", "orders"), options);
  }

  /** Returns the objects of the release "orders" by {@code KIND/NAME}. */
  Map<String, JsonNode> renderObjects(String... options) throws Exception {
    Result result = runTemplate(options);
    assertThat(result.exitCode()).as(result.error()).isZero();
    Map<String, JsonNode> objects = new HashMap<>();
    for (JsonNode object :
        new YAMLMapper()
            .readerFor(JsonNode.class)
            .<JsonNode>readValues(result.output())
            .readAll()) {
      objects.put(
          object.path("kind").asText() + "/" + object.at("/metadata/name").asText(), object);
    }
    return objects;
  }
}
