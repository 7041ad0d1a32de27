package dev.mailrun.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junit.platform.commons.support.ReflectionSupport;

/** Compiles the project of docs/guide/getting-started.md and runs its test. */
final class GettingStartedTest {
  private static final List<String> FILE_NAMES =
      List.of("OrderWorkflow.java", "OrderWorker.java", "OrderWorkflowTest.java");
  private static final String INSERTION_POINT = "    context.step(\"book-carrier\"";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void projectCompilesAndPassesItsTest(boolean withCodeChange, @TempDir Path directory)
      throws Exception {
    List<String> blocks =
        Pattern.compile("```java\n(.*?)```", Pattern.DOTALL)
            .matcher(Files.readString(Path.of("../..", "docs", "guide", "getting-started.md")))
            .results()
            .map(match -> match.group(1))
            .toList();
    assertThat(blocks).hasSize(FILE_NAMES.size() + 1);
    assertThat(blocks.getFirst()).contains(INSERTION_POINT);
    String change = withCodeChange ? blocks.getLast() : "";
    var arguments = new ArrayList<>(List.of("--release", "21", "-d", directory.toString()));
    for (int index = 0; index < FILE_NAMES.size(); index++) {
      String source = blocks.get(index).replace(INSERTION_POINT, change + INSERTION_POINT);
      arguments.add(Files.writeString(directory.resolve(FILE_NAMES.get(index)), source).toString());
    }
    var errors = new ByteArrayOutputStream();
    int exitCode =
        ToolProvider.getSystemJavaCompiler()
            .run(null, null, errors, arguments.toArray(String[]::new));
    assertThat(exitCode).as(errors.toString(UTF_8)).isZero();

    try (var loader = new URLClassLoader(new URL[] {directory.toUri().toURL()})) {
      Class<?> testClass = loader.loadClass("orders.OrderWorkflowTest");
      Method test = testClass.getDeclaredMethod("paymentAfterADayBecomesADeadLetter");
      ReflectionSupport.invokeMethod(test, ReflectionSupport.newInstance(testClass));
    }
  }
}
