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
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * Derives a build ID from the class files of the handlers, and of the classes that they refer to.
 * It follows the references of the classes in a handler's package tree, of those that use a {@link
 * WorkflowContext} and so may call {@code getVersion}, and of records, which may be payloads. It is
 * the same for every process that runs that code.
 */
final class BuildIds {
  private static final String RECORD_PATH = toPath(Record.class.getName());
  private static final String CONTEXT_PATH = toPath(WorkflowContext.class.getName());
  private static final Pattern PLATFORM_CLASS =
      Pattern.compile("(javax?|jdk|sun|dev/mailrun/sdk)/");

  /** A class file names a class in a constant of tag 1, a length, and text such as shop/Order. */
  private static final Pattern CLASS_NAME = Pattern.compile("(?s)\\x01\\x00.([\\w/$]+)");

  /** The type of a field, a parameter or a result, such as Lshop/Order; or Lshop/Box&lt;. */
  private static final Pattern DESCRIPTOR = Pattern.compile("L([\\w/$]+)[;<]");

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
    Set<String> visitedNames = new HashSet<>(List.of(toPath(root.getName())));
    Queue<String> names = new ArrayDeque<>(visitedNames);
    while (!names.isEmpty()) {
      String name = names.remove();
      byte[] classFile = readClassFile(root, name);
      checksum.update(classFile);
      String text = new String(classFile, ISO_8859_1);
      if (name.startsWith(packagePath)
          || text.contains(CONTEXT_PATH)
          || text.contains(RECORD_PATH)) {
        Stream.of(CLASS_NAME, DESCRIPTOR)
            .flatMap(pattern -> pattern.matcher(text).results())
            .map(match -> match.group(1))
            .filter(other -> !PLATFORM_CLASS.matcher(other).lookingAt())
            .filter(visitedNames::add)
            .forEach(names::add);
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
