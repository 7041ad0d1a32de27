package dev.mailrun.sdk.worker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * Derives a build ID from the class files of the handlers, and of the classes that they reach
 * within their package and its subpackages. It is the same for every process that runs that code.
 */
final class BuildIds {
  private static final int MAX_CLASS_NAMES = 2000;

  private final CRC32C checksum = new CRC32C();
  private final Set<String> visitedNames = new HashSet<>();

  private BuildIds() {}

  static String compute(List<WorkflowDefinition<?>> workflows) {
    var buildId = new BuildIds();
    // The nest host of a lambda is the class that contains it.
    workflows.forEach(workflow -> buildId.addClasses(workflow.handler().getClass().getNestHost()));
    return Long.toHexString(buildId.checksum.getValue());
  }

  private void addClasses(Class<?> root) {
    // A class file names each class that it uses as a plain string, such as com/example/Order.
    Pattern reference = Pattern.compile(Pattern.quote(toPath(root.getPackageName())) + "[\\w/$]+");
    Queue<String> names = new ArrayDeque<>(List.of(toPath(root.getName())));
    while (!names.isEmpty() && visitedNames.size() < MAX_CLASS_NAMES) {
      String name = names.remove();
      if (!name.startsWith("java/") && visitedNames.add(name)) {
        byte[] classFile = readClassFile(root, name);
        checksum.update(classFile);
        Matcher matcher = reference.matcher(new String(classFile, ISO_8859_1));
        while (matcher.find()) {
          names.add(matcher.group());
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
