package dev.mailrun.boot;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the Maven builds of applications against the published jars and POMs. Only such a build has
 * the shaded SDK, and the library versions that Spring Boot manages.
 */
final class StarterIT {
  private static final List<String> PUBLISHED_MODULES =
      List.of("sdk", "testkit", "observability", "spring-boot-starter", "spring-boot-starter-test");
  private static final String VERSION = System.getProperty("project.version");
  private static final String JVM_OPTIONS = "-Xmx512m -XX:TieredStopAtLevel=1 -XX:+UseSerialGC";
  private static final Duration TIMEOUT = Duration.ofMinutes(15);

  @TempDir private static Path directory;
  private static final List<Path> links = new ArrayList<>();

  /**
   * Creates a local repository with the published packages, which leaves the user's repository
   * without them. All other groups are links to the user's, so that each library is downloaded
   * once.
   */
  @BeforeAll
  static void createLocalRepository() throws IOException {
    Path userRepository = Path.of(System.getProperty("localRepository"));
    Path groupDirectory = Files.createDirectories(getRepository().resolve("dev/mailrun"));
    linkMissingEntries(userRepository, getRepository());
    linkMissingEntries(
        Files.createDirectories(userRepository.resolve("dev")), getRepository().resolve("dev"));
    for (String module : PUBLISHED_MODULES) {
      String artifactId = "mailrun-" + module;
      Path source = Path.of("../../clients", module, "target/published");
      Path target = Files.createDirectories(groupDirectory.resolve(artifactId).resolve(VERSION));
      String baseName = artifactId + "-" + VERSION;
      Files.copy(source.resolve(artifactId + ".jar"), target.resolve(baseName + ".jar"));
      Files.copy(source.resolve("pom.xml"), target.resolve(baseName + ".pom"));
    }
  }

  private static void linkMissingEntries(Path source, Path target) throws IOException {
    try (Stream<Path> entries = Files.list(source)) {
      for (Path entry : entries.toList()) {
        Path link = target.resolve(entry.getFileName());
        if (!Files.exists(link)) {
          links.add(Files.createSymbolicLink(link, entry));
        }
      }
    }
  }

  @AfterAll
  static void deleteLinks() throws IOException {
    for (Path link : links) {
      Files.delete(link);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"boot3", "boot4"})
  void applicationPassesItsTests(String release, @TempDir Path nodeDirectory) throws Exception {
    try (SecuredNode node = SecuredNode.start(nodeDirectory)) {
      runMaven(
          Path.of("src/it"),
          "-Dboot.version=" + System.getProperty(release + ".version"),
          "-D" + release,
          "-Dproject.mailrun.version=" + VERSION,
          "-Dnode.address=" + node.clientAddress(),
          "-Dnode.credentials=" + node.credentialsDirectory(),
          "test");
    }
  }

  @Test
  void exampleIsLintedTestedAndPackaged() throws Exception {
    runMaven(
        Path.of("../../examples/spring-shipments"), "-Plint", "clean", "spotless:check", "verify");
  }

  private static Path getRepository() {
    return directory.resolve("repository");
  }

  private static void runMaven(Path projectDirectory, String... arguments) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("maven.home"), "bin", "mvn").toString());
    command.addAll(List.of("-B", "-ntp", "-Dmaven.repo.local=" + getRepository()));
    command.add("-DargLine=" + JVM_OPTIONS);
    if (System.getProperty("maven.mode").equals("offline=true")) {
      command.add("--offline");
    }
    command.addAll(List.of(arguments));
    Path output = Files.createTempFile(Path.of("target"), "maven", ".log");
    var builder =
        new ProcessBuilder(command)
            .directory(projectDirectory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile());
    builder.environment().keySet().removeIf(name -> name.matches("(MAILRUN|MAVEN|OTEL)_.*"));
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("MAVEN_OPTS", JVM_OPTIONS);
    builder.environment().put("MAILRUN_HOME", directory.toString());
    Process process = builder.start();
    try {
      int exitStatus = process.waitFor(TIMEOUT) ? process.exitValue() : -1;
      assertThat(exitStatus).as("%s%n%s", command, Files.readString(output)).isZero();
    } finally {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
    }
  }
}
