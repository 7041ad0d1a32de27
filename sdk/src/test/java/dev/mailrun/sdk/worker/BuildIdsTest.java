package dev.mailrun.sdk.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BuildIdsTest {
  @TempDir private Path directory;

  @Test
  void changesOnlyWithTheCodeThatAHandlerReaches() throws Exception {
    String buildId = computeBuildId(1, 1, 1);
    assertThat(computeBuildId(1, 2, 1)).isEqualTo(buildId);
    assertThat(computeBuildId(2, 1, 1)).isNotEqualTo(buildId);
    assertThat(computeBuildId(1, 1, 2)).isNotEqualTo(buildId);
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
    Path file = Files.writeString(directory.resolve("Orders.java"), source);
    String otherPackageSource =
        """
        package customs;
        public class Rules {
          public static int getVersion(dev.mailrun.sdk.workflow.WorkflowContext context) {
            return context.getVersion("rules", %d);
          }
        }
        """
            .formatted(version);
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
    try (var loader = new URLClassLoader(new URL[] {directory.toUri().toURL()})) {
      Object definition = loader.loadClass("shop.Orders").getField("DEFINITION").get(null);
      return BuildIds.compute(List.of((WorkflowDefinition<?>) definition));
    }
  }
}
