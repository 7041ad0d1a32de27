package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the jars that applications get. It runs after the {@code package} phase. */
final class PublishedSdkIT {
  private static final String SDK_JAR = "../sdk/target/published/mailrun-sdk.jar";
  private static final String TEST_KIT_JAR = "../testkit/target/published/mailrun-testkit.jar";

  @Test
  void applicationRunsBesideOlderLibrariesOnAMinimalRuntime(@TempDir Path directory)
      throws Exception {
    String classPath =
        String.join(
            File.pathSeparator,
            "target/older-libraries/*",
            SDK_JAR,
            TEST_KIT_JAR,
            "target/test-classes");
    Path output = directory.resolve("output");
    try (TestCluster cluster = TestCluster.start(directory, 1, 0)) {
      Process application =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "--limit-modules=java.base,java.logging,jdk.unsupported",
                  "-cp",
                  classPath,
                  SdkApplication.class.getName(),
                  cluster.getClientAddresses().getFirst())
              .redirectErrorStream(true)
              .redirectOutput(output.toFile())
              .start();
      try {
        application.waitFor(TestCluster.TIMEOUT);
      } finally {
        TestProcesses.killTrees(List.of(application.toHandle()));
      }
    }
    assertThat(Files.readString(output)).contains("test kit: 950", "node: 950");
  }

  @Test
  void observabilityJarHasOnlyItsOwnClasses() throws Exception {
    try (var jar = new JarFile("../observability/target/published/mailrun-observability.jar")) {
      assertThat(jar.stream().map(JarEntry::getName).filter(name -> name.endsWith(".class")))
          .contains("dev/mailrun/observability/TracingInterceptor.class")
          .allMatch(name -> name.startsWith("dev/mailrun/observability/"));
    }
  }

  @Test
  void sdkExposesNoClassOfItsPrivateLibraries() throws Exception {
    List<String> arguments = new ArrayList<>(List.of("-protected", "-cp", SDK_JAR));
    try (var jar = new JarFile(SDK_JAR)) {
      List<String> classFiles =
          jar.stream().map(JarEntry::getName).filter(name -> name.endsWith(".class")).toList();
      assertThat(classFiles).allMatch(name -> name.startsWith("dev/mailrun/"));
      classFiles.stream()
          .filter(name -> name.startsWith("dev/mailrun/sdk/") && !name.contains("/internal/"))
          .forEach(name -> arguments.add(name.replace(".class", "")));
    }
    var signatures = new StringWriter();
    var writer = new PrintWriter(signatures);
    ToolProvider javap = ToolProvider.findFirst("javap").orElseThrow();
    assertThat(javap.run(writer, writer, arguments.toArray(String[]::new))).isZero();
    assertThat(signatures.toString()).contains("class dev.mailrun.sdk.MailrunClient");
    assertThat(
            Stream.of(signatures.toString().split("Compiled from .*\\R"))
                .filter(declaration -> declaration.startsWith("public"))
                .flatMap(String::lines))
        .isNotEmpty()
        .filteredOn(line -> line.matches(".*dev\\.mailrun\\.(shaded|protocol|transport)\\..*"))
        .isEmpty();
  }
}
