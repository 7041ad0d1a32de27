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
    String buildId = computeBuildId(1, 1);
    assertThat(computeBuildId(1, 2)).isEqualTo(buildId);
    assertThat(computeBuildId(2, 1)).isNotEqualTo(buildId);
  }

  private String computeBuildId(int usedValue, int unusedValue) throws Exception {
    String source =
        """
        package shop;
        import dev.mailrun.sdk.workflow.WorkflowDefinition;
        public class Orders {
          public static final Object DEFINITION =
              WorkflowDefinition.of("order", Void.class, (context, input) -> Fees.get());
        }
        class Fees { static int get() { return %d; } }
        class Unused { static int get() { return %d; } }
        """
            .formatted(usedValue, unusedValue);
    Path file = Files.writeString(directory.resolve("Orders.java"), source);
    int exitCode =
        ToolProvider.getSystemJavaCompiler()
            .run(null, null, null, "-d", directory.toString(), file.toString());
    assertThat(exitCode).isZero();
    try (var loader = new URLClassLoader(new URL[] {directory.toUri().toURL()})) {
      Object definition = loader.loadClass("shop.Orders").getField("DEFINITION").get(null);
      return BuildIds.compute(List.of((WorkflowDefinition<?>) definition));
    }
  }
}
