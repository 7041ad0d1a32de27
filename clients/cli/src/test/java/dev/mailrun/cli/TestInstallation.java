package dev.mailrun.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mailrun.cli.client.ApiClient;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Stream;

/** The real launcher, installed in a directory so that it runs the classes under test. */
public final class TestInstallation {
  /** The outcome of a command that has ended. */
  public record Result(int exitCode, String output, String error) {
    public JsonNode json() throws IOException {
      return ApiClient.parseJson(output.getBytes(UTF_8));
    }
  }

  private final Path root;

  public TestInstallation(Path root) throws IOException {
    this.root = root;
    Path lib = Files.createDirectories(root.resolve("lib"));
    Files.createDirectories(root.resolve("bin"));
    copyScript(Path.of("src/main/bash/mailrun"), getLauncher());
    copyScript(Path.of("../../scripts/find-jdk"), lib.resolve("find-jdk"));
    var manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest
        .getMainAttributes()
        .put(
            Attributes.Name.CLASS_PATH,
            Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .filter(entry -> !entry.isEmpty())
                .map(entry -> Path.of(entry).toUri().toString())
                .collect(joining(" ")));
    new JarOutputStream(Files.newOutputStream(lib.resolve("class-path.jar")), manifest).close();
  }

  public Path getLauncher() {
    return root.resolve("bin/mailrun");
  }

  /** Returns a process whose environment has no Mailrun settings but the JDK's location. */
  public ProcessBuilder createProcess(String... arguments) {
    var command = new ArrayList<>(List.of(getLauncher().toString()));
    command.addAll(List.of(arguments));
    var builder = new ProcessBuilder(command).directory(root.toFile());
    builder.environment().keySet().removeIf(name -> name.startsWith("MAILRUN_"));
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    return builder;
  }

  /** Runs a command to its end. */
  public Result run(Map<String, String> environment, String... arguments) throws Exception {
    ProcessBuilder builder = createProcess(arguments);
    builder.environment().putAll(environment);
    return runProcess(builder, root);
  }

  /** Runs any program to its end, with its output in files of {@code outputDirectory}. */
  static Result runProcess(ProcessBuilder builder, Path outputDirectory) throws Exception {
    Path output = Files.createTempFile(outputDirectory, "output", null);
    Path error = Files.createTempFile(outputDirectory, "error", null);
    Process process = builder.redirectOutput(output.toFile()).redirectError(error.toFile()).start();
    int exitCode = TestProcesses.waitForExit(process);
    return new Result(exitCode, Files.readString(output), Files.readString(error));
  }

  private static void copyScript(Path source, Path target) throws IOException {
    Files.copy(source, target);
    assertThat(target.toFile().setExecutable(true)).isTrue();
  }
}
