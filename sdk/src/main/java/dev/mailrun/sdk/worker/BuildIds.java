package dev.mailrun.sdk.worker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * Derives a build ID from the class files of the handlers, and of the classes that they reach
 * within their package tree or that use a {@link WorkflowContext}, and so may call {@code
 * getVersion}. It is the same for every process that runs that code.
 */
final class BuildIds {
  private static final int MAX_CLASS_NAMES = 2000;
  private static final String CONTEXT_PATH = toPath(WorkflowContext.class.getName());
  private static final Pattern PLATFORM_CLASS = Pattern.compile("java/|dev/mailrun/sdk/");

  /** A class file names a class in a constant of tag 1, a length, and text such as shop/Order. */
  private static final Pattern CLASS_NAME = Pattern.compile("(?s)\\x01\\x00.([\\w/$]+)");

  private final CRC32C checksum = new CRC32C();

  private BuildIds() {}

  static String compute(List<WorkflowDefinition<?>> workflows) {
    var buildId = new BuildIds();
    // The nest host of a lambda is the class that contains it.
    workflows.stream()
        .map(workflow -> workflow.handler().getClass().getNestHost())
        .distinct()
        .forEach(buildId::addClasses);
    return Long.toHexString(buildId.checksum.getValue());
  }

  private void addClasses(Class<?> root) {
    String packagePath = toPath(root.getPackageName());
    Pattern reference = Pattern.compile(Pattern.quote(packagePath) + "[\\w/$]+");
    Set<String> visitedNames = new HashSet<>();
    Queue<String> names = new ArrayDeque<>(List.of(toPath(root.getName())));
    while (!names.isEmpty() && visitedNames.size() < MAX_CLASS_NAMES) {
      String name = names.remove();
      if (!name.startsWith("java/") && visitedNames.add(name)) {
        byte[] classFile = readClassFile(root, name);
        String text = new String(classFile, ISO_8859_1);
        boolean usesContext = text.contains(CONTEXT_PATH);
        if (usesContext || name.startsWith(packagePath)) {
          checksum.update(classFile);
          reference.matcher(text).results().forEach(match -> names.add(match.group()));
        }
        if (usesContext) {
          CLASS_NAME
              .matcher(text)
              .results()
              .map(match -> match.group(1))
              .filter(other -> !PLATFORM_CLASS.matcher(other).lookingAt())
              .forEach(names::add);
        }
      }
    }
  }

  private static byte[] readClassFile(Class<?> root, String name) {
    try (InputStream stream = root.getResourceAsStream("/" + name + ".class")) {
      return stream == null ? new byte[0] : stream.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read class " + name + "; set buildId instead", e);
    }
  }

  private static String toPath(String qualifiedName) {
    return qualifiedName.replace('.', '/');
  }
}
