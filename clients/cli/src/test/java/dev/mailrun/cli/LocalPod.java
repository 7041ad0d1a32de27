package dev.mailrun.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mailrun.cli.TestInstallation.Result;
import dev.mailrun.cli.dev.ChildProcess;
import dev.mailrun.cli.dev.LocalResources;
import dev.mailrun.cli.process.ProcessLifetime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Does a kubelet's work for one pod of a rendered workload. A directory replaces each mount, and a
 * loopback address replaces the network namespace. Nothing else in the pod's command changes.
 */
final class LocalPod {
  private static final Pattern VARIABLE = Pattern.compile("\\$\\$|\\$\\((\\w+)\\)");

  /**
   * What all pods share.
   *
   * @param directory has {@code secrets/NAME}, {@code claims/NAME} and the file {@code hosts}
   */
  record Namespace(Path directory, TestInstallation installation) {}

  /** Where a pod is scheduled. {@code zone} is empty if the pod does not get its host's label. */
  record Placement(String host, String zone, String address) {}

  private final Namespace namespace;
  private final String name;
  private final Placement placement;
  private final JsonNode workload;
  private final JsonNode container;
  private final Map<String, String> directoriesByMountPath = new HashMap<>();
  private final Map<String, String> variables = new HashMap<>();
  private @Nullable ChildProcess process;

  /** Creates the pod's volumes. It keeps those of the claims of an earlier pod with its name. */
  LocalPod(Namespace namespace, JsonNode workload, String name, Placement placement)
      throws IOException {
    this.namespace = namespace;
    this.name = name;
    this.placement = placement;
    this.workload = workload;
    container = workload.requiredAt("/spec/template/spec/containers/0");
    for (JsonNode mount : container.required("volumeMounts")) {
      directoriesByMountPath.put(
          mount.required("mountPath").asText(),
          prepareVolume(mount.required("name").asText()).toString());
    }
    Map<String, String> fields =
        Map.of(
            "metadata.name", name,
            "spec.nodeName", placement.host(),
            "metadata.labels['topology.kubernetes.io/zone']", placement.zone());
    for (JsonNode variable : container.path("env")) {
      variables.put(
          variable.required("name").asText(),
          variable.has("value")
              ? translateText(variable.required("value").asText())
              : requireNonNull(fields.get(variable.at("/valueFrom/fieldRef/fieldPath").asText())));
    }
  }

  private Path prepareVolume(String volumeName) throws IOException {
    Path root = namespace.directory();
    if (workload.at("/spec/volumeClaimTemplates/0/metadata/name").asText().equals(volumeName)) {
      return Files.createDirectories(root.resolve("claims/" + volumeName + "-" + name));
    }
    JsonNode volume = findByName(workload.at("/spec/template/spec/volumes"), volumeName);
    if (volume.has("secret")) {
      return root.resolve("secrets/" + volume.at("/secret/secretName").asText()).toRealPath();
    }
    if (volume.has("emptyDir")) {
      Path directory = Files.createDirectories(root.resolve(name).resolve(volumeName));
      LocalResources.deleteContents(directory);
      return directory;
    }
    return root.resolve("claims/" + volume.requiredAt("/persistentVolumeClaim/claimName").asText())
        .toRealPath();
  }

  private static JsonNode findByName(JsonNode array, String elementName) {
    return array
        .valueStream()
        .filter(element -> element.path("name").asText().equals(elementName))
        .findFirst()
        .orElseThrow();
  }

  /** Expands variables as the kubelet does, and replaces mount paths and the pod's own address. */
  private String translateText(String text) {
    String expanded =
        VARIABLE
            .matcher(text)
            .replaceAll(
                match ->
                    Matcher.quoteReplacement(
                        match.group(1) == null
                            ? "$"
                            : variables.getOrDefault(match.group(1), match.group())));
    int start = expanded.indexOf('=') + 1;
    String value = expanded.substring(start);
    if (value.startsWith("/")) {
      String mountPath =
          directoriesByMountPath.keySet().stream()
              .filter(path -> Path.of(value).startsWith(path))
              .findFirst()
              .orElseThrow(() -> new AssertionError(value + " is on no volume"));
      return expanded.substring(0, start)
          + directoriesByMountPath.get(mountPath)
          + value.substring(mountPath.length());
    }
    return expanded
        .replace("--listen=0.0.0.0", "--listen=" + placement.address())
        .replace("https://127.0.0.1", "https://" + getDnsName());
  }

  /** A Deployment's pod has no name of its own, so it gets that of the Service. */
  String getDnsName() {
    JsonNode service = workload.at("/spec/serviceName");
    return service.isMissingNode()
        ? workload.at("/metadata/name").asText() + ".shop.svc"
        : name + "." + service.asText() + ".shop.svc.cluster.local";
  }

  String getAddress() {
    return placement.address();
  }

  /** Returns the URL of the port that the probe names, and the probe's path. */
  String getProbeUrl(String probeName) {
    JsonNode request = container.required(probeName).required("httpGet");
    return "%s://%s:%d%s"
        .formatted(
            request.required("scheme").asText(),
            placement.address(),
            findByName(container.required("ports"), request.required("port").asText())
                .required("containerPort")
                .asInt(),
            request.required("path").asText());
  }

  private List<String> addEnvironment(List<String> command) {
    Path binDirectory = namespace.installation().getLauncher().resolveSibling(".");
    var result = new ArrayList<>(List.of("env", "-i", ProcessLifetime.STOP_ON_INPUT_END + "=true"));
    result.add("PATH=" + binDirectory + ":" + System.getenv("PATH"));
    result.add("JAVA_HOME=" + System.getProperty("java.home"));
    result.add("MAILRUN_JAVA_OPTS=-Djdk.net.hosts.file=" + namespace.directory().resolve("hosts"));
    variables.forEach((variable, value) -> result.add(variable + "=" + value));
    result.addAll(command);
    return result;
  }

  /** Returns the container's command and arguments, followed by {@code extraArguments}. */
  List<String> createCommand(String... extraArguments) {
    return Stream.concat(
            Stream.of("command", "args")
                .flatMap(field -> container.required(field).valueStream())
                .map(argument -> translateText(argument.asText())),
            Stream.of(extraArguments))
        .toList();
  }

  /** Runs {@code command} to its end in the container's environment, as "kubectl exec" does. */
  Result executeCommand(List<String> command) throws Exception {
    return TestInstallation.runProcess(
        new ProcessBuilder(addEnvironment(command)), namespace.directory());
  }

  void startContainer() throws IOException {
    process =
        new ChildProcess(
            name, addEnvironment(createCommand()), namespace.directory().resolve(name + ".log"));
  }

  /** Sends SIGTERM, and requires that the process exits within the pod's grace period. */
  void stopContainer() throws Exception {
    ChildProcess running = requireNonNull(process);
    running.requestStop();
    running.awaitStop(
        Duration.ofSeconds(
            workload.requiredAt("/spec/template/spec/terminationGracePeriodSeconds").asLong()));
    assertThat(running.onExit().get()).as("exit status of %s", name).isEqualTo(128 + 15);
  }

  void killContainer() throws InterruptedException {
    if (process != null) {
      process.kill();
    }
  }
}
