package dev.mailrun.boot;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.cli.Main;
import dev.mailrun.cli.dev.LocalResources;
import dev.mailrun.values.ValueSample;
import example.shop.ShopApplication;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.springframework.boot.loader.tools.Library;
import org.springframework.boot.loader.tools.LibraryScope;
import org.springframework.boot.loader.tools.Repackager;

/**
 * Packages {@link ShopApplication} with the published SDK, as Spring Boot's build plugins do, and
 * runs it with {@code java -jar} against a node. It runs after the {@code package} phase.
 */
final class SpringBootJarIT {
  private static final Path SDK_JAR = Path.of("../../clients/sdk/target/published/mailrun-sdk.jar");
  private static final Path CLASS_DIRECTORY = Path.of("target/test-classes");
  private static final Duration TIMEOUT = Duration.ofMinutes(4);

  @TempDir private static Path directory;
  private static Process node;
  private static int httpPort;

  @BeforeAll
  static void startNode() throws Exception {
    httpPort = LocalResources.findFreePorts(3);
    node =
        startJava(
            directory.resolve("node.log"),
            listCommandArguments(
                "server", "--port=" + httpPort, "--data-dir=" + directory.resolve("data")));
    var _ =
        runJava(
            listCommandArguments(
                "cluster", "init", "--nodes=1", "--wait=2m", "--url=http://127.0.0.1:" + httpPort));
  }

  private static List<String> listCommandArguments(String... arguments) {
    return Stream.concat(
            Stream.of("-cp", System.getProperty("java.class.path"), Main.class.getName()),
            Stream.of(arguments))
        .toList();
  }

  @AfterAll
  static void stopNode() throws InterruptedException {
    node.destroyForcibly().waitFor();
  }

  /** Spring Boot 3.5 has Kotlin 1.9, and no Jackson 3. */
  @ParameterizedTest
  @CsvSource({"boot-4, 29", "boot-3, 22"})
  void samplesRoundTripAndReplay(String libraries, int sampleCount) throws Exception {
    Path jar = packageApplication(libraries, List.of("example/shop"), List.of());

    String output = runJar(jar, "127.0.0.1:" + (httpPort + 1), libraries + "-");

    assertThat(output).contains("verified " + sampleCount + " samples");
  }

  @Test
  void buildIdCoversTheClassesOfTheApplicationAndOfItsNestedJars() throws Exception {
    List<String> shop = List.of("example/shop");
    Path auditLibrary = createJar(List.of("example/audit"));

    String plainId = runJar(packageApplication("boot-4", shop, List.of()));

    assertThat(runJar(packageApplication("boot-4", shop, List.of()))).isEqualTo(plainId);
    assertThat(runJar(packageApplication("boot-4", List.of("example"), List.of())))
        .isNotEqualTo(plainId);
    assertThat(runJar(packageApplication("boot-4", shop, List.of(auditLibrary))))
        .isNotEqualTo(plainId);
  }

  private static Path packageApplication(
      String libraries, List<String> packagePaths, List<Path> otherJars) throws Exception {
    List<Path> jars = new ArrayList<>(otherJars);
    jars.add(SDK_JAR);
    jars.add(
        Path.of(ValueSample.class.getProtectionDomain().getCodeSource().getLocation().toURI()));
    jars.addAll(listFiles(Path.of("target", "common-libraries")));
    jars.addAll(listFiles(Path.of("target", libraries)));
    Path jar = createJar(packagePaths);
    var repackager = new Repackager(jar.toFile());
    repackager.setMainClass(ShopApplication.class.getName());
    repackager.setBackupSource(false);
    repackager.repackage(
        callback -> {
          for (Path library : jars) {
            callback.library(new Library(library.toFile(), LibraryScope.COMPILE));
          }
        });
    return jar;
  }

  private static Path createJar(List<String> packagePaths) throws IOException {
    Path jar = Files.createTempFile(directory, "application", ".jar");
    var manifest = new Manifest();
    manifest.getMainAttributes().putValue("Manifest-Version", "1.0");
    try (var output = new JarOutputStream(Files.newOutputStream(jar), manifest)) {
      for (String packagePath : packagePaths) {
        for (Path file : listFiles(CLASS_DIRECTORY.resolve(packagePath))) {
          output.putNextEntry(new JarEntry(CLASS_DIRECTORY.relativize(file).toString()));
          Files.copy(file, output);
        }
      }
      output.putNextEntry(new JarEntry("META-INF/services/java.lang.Runnable"));
      output.write(ShopApplication.SanctionsCheck.class.getName().getBytes(UTF_8));
    }
    return jar;
  }

  private static List<Path> listFiles(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }

  private static String runJar(Path jar, String... arguments) throws Exception {
    return runJava(Stream.concat(Stream.of("-jar", jar.toString()), Stream.of(arguments)).toList());
  }

  /** Returns the output of a process that must exit with 0. */
  private static String runJava(List<String> arguments) throws Exception {
    Path output = Files.createTempFile(directory, "output", null);
    Process process = startJava(output, arguments);
    try {
      assertThat(process.waitFor(TIMEOUT) ? process.exitValue() : -1)
          .as(
              "%s%nThe node's log:%n%s",
              Files.readString(output), Files.readString(directory.resolve("node.log")))
          .isZero();
    } finally {
      process.destroyForcibly().waitFor();
    }
    return Files.readString(output);
  }

  private static Process startJava(Path output, List<String> arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-Xmx256m"));
    command.addAll(arguments);
    var builder =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(output.toFile());
    builder.environment().keySet().removeIf(name -> name.startsWith("MAILRUN_"));
    return builder.start();
  }
}
