package dev.mailrun.sdk.workflow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compiles the Java blocks of a page, which are the members of one class. */
final class ManualTest {
  private static final String HEADER =
      """
      import dev.mailrun.sdk.*;
      import dev.mailrun.sdk.worker.*;
      import dev.mailrun.sdk.workflow.*;
      import java.time.*;
      import java.util.*;
      class Manual {
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "README.md",
        "docs/guide/workflows.md",
        "docs/guide/workers.md",
        "docs/guide/deploying.md",
        "docs/guide/patterns.md"
      })
  void everyJavaBlockCompiles(String page, @TempDir Path directory) throws IOException {
    String manual = Files.readString(Path.of("../..", page));
    List<String> blocks =
        Pattern.compile("```java\n(.*?)```", Pattern.DOTALL)
            .matcher(manual)
            .results()
            .map(match -> match.group(1))
            .toList();
    assertThat(blocks).isNotEmpty();
    Path file =
        Files.writeString(directory.resolve("Manual.java"), HEADER + String.join("", blocks) + "}");
    var errors = new ByteArrayOutputStream();
    int exitCode =
        ToolProvider.getSystemJavaCompiler()
            .run(null, null, errors, "--release", "21", file.toString());
    assertThat(exitCode).as(errors.toString(UTF_8)).isZero();
  }
}
