package dev.mailrun.sdk.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class BuildIdsTest {
  @TempDir private Path directory;

  @Test
  void changesOnlyWithTheCodeThatAHandlerReaches() throws Exception {
    String buildId = computeBuildId(1, 1, 1);
    assertThat(computeBuildId(1, 2, 1)).isEqualTo(buildId);
    assertThat(computeBuildId(2, 1, 1)).isNotEqualTo(buildId);
    assertThat(computeBuildId(1, 1, 2)).isNotEqualTo(buildId);
  }

  @Test
  void changesWithCodeBehindThousandsOfNames() throws Exception {
    assertThat(computeBuildIdOfChain(1)).isNotEqualTo(computeBuildIdOfChain(2));
  }

  @Test
  void changesWithAPayloadClassOfAnotherPackage() throws Exception {
    assertThat(computeBuildIdOfPayload("cents")).isNotEqualTo(computeBuildIdOfPayload("euros"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changesWithCodeThatOnlyAnInterfaceReaches(boolean usesJar) throws Exception {
    String buildId = computeBuildIdOfImplementation(1, usesJar);
    assertThat(computeBuildIdOfImplementation(1, usesJar)).isEqualTo(buildId);
    assertThat(computeBuildIdOfImplementation(2, usesJar)).isNotEqualTo(buildId);
  }

  @Test
  void workflowDeclaresAllCallsButThoseOfOtherHandlers() throws Exception {
    compileSources(
        """
        package shop;
        import dev.mailrun.sdk.workflow.*;
        public class Orders {
          public static final Object DEFINITION = WorkflowDefinition.of(
              "order", Void.class, (context, input) -> context.getVersion("own", 1));
          public static final Object OTHER = WorkflowDefinition.of("other", Void.class, new Other());
        }
        class Other implements Workflow<Void, Integer> {
          public Integer run(WorkflowContext context, Void input) { return 0; }
        }
        """,
        formatRules(1));
    try (var loader = new URLClassLoader(new URL[] {directory.toUri().toURL()})) {
      Class<?> orders = loader.loadClass("shop.Orders");
      var declarations =
          ChangeDeclarations.declareChanges(
              List.of(
                  (WorkflowDefinition<?>) orders.getField("DEFINITION").get(null),
                  (WorkflowDefinition<?>) orders.getField("OTHER").get(null)));

      assertThat(declarations.get("order").getChangeIdsList()).containsExactly("own", "rules");
      assertThat(declarations.get("other").getChangeIdsList()).containsExactly("rules");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "Screening | screenOrder(context)",
        "java.util.function.Function<WorkflowContext, Integer> | apply(context)",
        "Workflow<Void, Integer> | run(context, input)"
      })
  void workflowDeclaresTheCallsOfAnInjectedImplementation(String type, String call)
      throws Exception {
    compileSources(
        """
        package shop;
        import dev.mailrun.sdk.workflow.*;
        public class Orders {
          public static final Object DEFINITION =
              WorkflowDefinition.of("order", Void.class, new Shipment(new Sanctions()));
          public static final Object OTHER = WorkflowDefinition.of("ping", Void.class, (c, i) -> 0);
        }
        interface Screening { int screenOrder(WorkflowContext context); }
        class Sanctions
            implements Screening, java.util.function.Function<WorkflowContext, Integer>, Workflow<Void, Integer> {
          public int screenOrder(WorkflowContext context) { return context.getVersion("own", 1); }
          public Integer apply(WorkflowContext context) { return screenOrder(context); }
          public Integer run(WorkflowContext context, Void input) { return screenOrder(context); }
        }
        record Shipment(%s screening) implements Workflow<Void, Integer> {
          public Integer run(WorkflowContext context, Void input) throws Exception { return screening.%s; }
        }
        """
            .formatted(type, call),
        formatRules(1));
    try (var loader = new URLClassLoader(new URL[] {directory.toUri().toURL()})) {
      Class<?> orders = loader.loadClass("shop.Orders");
      var declarations =
          ChangeDeclarations.declareChanges(
              List.of(
                  (WorkflowDefinition<?>) orders.getField("DEFINITION").get(null),
                  (WorkflowDefinition<?>) orders.getField("OTHER").get(null)));

      assertThat(declarations.get("order").getChangeIdsList()).contains("own");
    }
  }

  @Test
  void changesWithCodeBehindASymbolicLink(@TempDir Path target) throws Exception {
    Files.createSymbolicLink(directory.resolve("customs"), target);
    Files.createSymbolicLink(target.resolve("cycle"), directory);

    assertThat(computeBuildIdOfImplementation(1, false))
        .isNotEqualTo(computeBuildIdOfImplementation(2, false));
  }

  @Test
  void ignoresClassFilesThatTheLoaderCannotLoad() throws Exception {
    String buildId = computeBuildIdOfImplementation(1, false);
    Path backup = Files.createDirectories(directory.resolve("backup/customs"));
    Files.copy(directory.resolve("customs/Rules.class"), backup.resolve("Rules.class"));

    assertThat(computeBuildIdOfImplementation(1, false)).isEqualTo(buildId);
  }

  /** The links form a tree of 4^40 paths. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void scanOfATreeWithoutClassesIsBounded() throws Exception {
    String buildId = computeBuildIdOfImplementation(1, false);
    Path data = Files.createDirectory(directory.resolve("data"));
    for (int index = 0; index < 4; index++) {
      Files.createSymbolicLink(data.resolve("link" + index), data);
    }

    assertThat(computeBuildIdOfImplementation(1, false)).isEqualTo(buildId);
  }

  record FirstHandler() implements Workflow<Void, Integer> {
    @Override
    public Integer run(WorkflowContext context, Void input) {
      return 1;
    }
  }

  record SecondHandler() implements Workflow<Void, Integer> {
    @Override
    public Integer run(WorkflowContext context, Void input) {
      return 2;
    }
  }

  @Test
  void changesWithTheRegisteredHandler() {
    assertThat(
            BuildIds.compute(
                List.of(WorkflowDefinition.of("order", Void.class, new FirstHandler()))))
        .isNotEqualTo(
            BuildIds.compute(
                List.of(WorkflowDefinition.of("order", Void.class, new SecondHandler()))));
  }

  private String computeBuildIdOfImplementation(int version, boolean usesJar) throws Exception {
    compileSources(
        """
        package shop;
        import dev.mailrun.sdk.workflow.*;
        public class Orders {
          public interface Carrier { int ship(WorkflowContext context); }
          public static Carrier carrier;
          public static final Object DEFINITION =
              WorkflowDefinition.of("order", Void.class, (context, input) -> carrier.ship(context));
        }
        """,
        """
        package customs;
        public class Rules implements shop.Orders.Carrier {
          public int ship(dev.mailrun.sdk.workflow.WorkflowContext context) {
            return context.getVersion("rules", %d);
          }
        }
        """
            .formatted(version));
    Path jar = directory.resolve("rules.jar");
    if (usesJar) {
      try (var output = new ZipOutputStream(Files.newOutputStream(jar))) {
        output.putNextEntry(new ZipEntry("customs/Rules.class"));
        Files.copy(directory.resolve("customs/Rules.class"), output);
      }
      Files.delete(directory.resolve("customs/Rules.class"));
    }
    return loadBuildId(directory.toUri().toURL(), jar.toUri().toURL());
  }

  private String computeBuildIdOfChain(int version) throws Exception {
    String steps =
        IntStream.range(0, 2_500)
            .mapToObj(index -> "String.valueOf(\"step%d\");".formatted(index))
            .collect(Collectors.joining("\n"));
    return compileBuildId(
        """
        package shop;
        import dev.mailrun.sdk.workflow.*;
        public class Orders {
          public static final Object DEFINITION =
              WorkflowDefinition.of("order", Void.class, (context, input) -> Steps.run(context));
        }
        class Steps {
          static int run(WorkflowContext context) { %s return Billing.run(context); }
        }
        class Billing {
          static int run(WorkflowContext context) { return customs.Rules.getVersion(context); }
        }
        """
            .formatted(steps),
        formatRules(version));
  }

  private String computeBuildIdOfPayload(String fieldName) throws Exception {
    return compileBuildId(
        """
        package shop;
        import dev.mailrun.sdk.workflow.WorkflowDefinition;
        public class Orders {
          public static final Object DEFINITION =
              WorkflowDefinition.of("order", customs.Rules.class, (context, input) -> 0);
        }
        """,
        "package customs; public record Rules(Fee fee) {} record Fee(int %s) {}"
            .formatted(fieldName));
  }

  private String computeBuildId(int usedValue, int unusedValue, int version) throws Exception {
    String source =
        """
        package shop;
        import dev.mailrun.sdk.workflow.WorkflowDefinition;
        public class Orders {
          public static final Object DEFINITION =
              WorkflowDefinition.of("order", Void.class, (context, input) ->
                  Fees.get() + customs.Rules.getVersion(context));
        }
        class Fees { static int get() { return %d; } }
        class Unused { static int get() { return %d; } }
        """
            .formatted(usedValue, unusedValue);
    return compileBuildId(source, formatRules(version));
  }

  private static String formatRules(int version) {
    return """
        package customs;
        public class Rules {
          public static int getVersion(dev.mailrun.sdk.workflow.WorkflowContext context) {
            return context.getVersion("rules", %d);
          }
        }
        """
        .formatted(version);
  }

  private String compileBuildId(String source, String otherPackageSource) throws Exception {
    compileSources(source, otherPackageSource);
    return loadBuildId(directory.toUri().toURL());
  }

  private void compileSources(String source, String otherPackageSource) throws Exception {
    Path file = Files.writeString(directory.resolve("Orders.java"), source);
    Path otherFile = Files.writeString(directory.resolve("Rules.java"), otherPackageSource);
    int exitCode =
        ToolProvider.getSystemJavaCompiler()
            .run(
                null,
                null,
                null,
                "-d",
                directory.toString(),
                file.toString(),
                otherFile.toString());
    assertThat(exitCode).isZero();
  }

  private static String loadBuildId(URL... classPath) throws Exception {
    try (var loader = new URLClassLoader(classPath)) {
      Object definition = loader.loadClass("shop.Orders").getField("DEFINITION").get(null);
      return BuildIds.compute(List.of((WorkflowDefinition<?>) definition));
    }
  }
}
