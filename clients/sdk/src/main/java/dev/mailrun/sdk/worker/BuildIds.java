package dev.mailrun.sdk.worker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.WeakHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * Derives a build ID from the class files of the handlers, and of the classes that they refer to.
 * It follows the references of the classes in a handler's package tree, of those that use a {@link
 * WorkflowContext} and so may call {@code getVersion}, and of records, which may be payloads. No
 * reference leads to the implementations of an interface, so it also starts from every class of the
 * class path that uses a {@link WorkflowContext}. It is the same for every process that runs that
 * code.
 */
public final class BuildIds {
  private static final String RECORD_PATH = toPath(Record.class.getName());
  private static final String CONTEXT_PATH = toPath(WorkflowContext.class.getName());
  private static final Pattern PLATFORM_CLASS =
      Pattern.compile("(javax?|jdk|sun|dev/mailrun/sdk)/");

  /** A class file names a class in a constant of tag 1, a length, and text such as shop/Order. */
  private static final Pattern CLASS_NAME = Pattern.compile("(?s)\\x01\\x00.([\\w/$]+)");

  /** The type of a field, a parameter or a result, such as Lshop/Order; or Lshop/Box&lt;. */
  private static final Pattern DESCRIPTOR = Pattern.compile("L([\\w/$]+)[;<]");

  private static final Map<ClassLoader, List<String>> CONTEXT_USERS_BY_LOADER =
      Collections.synchronizedMap(new WeakHashMap<>());

  private final CRC32C checksum = new CRC32C();

  private BuildIds() {}

  static String compute(List<WorkflowDefinition<?>> workflows) {
    return compute(workflows, Object::getClass);
  }

  /**
   * Returns the build ID of {@code workflows}, for a framework that wraps handlers in proxies.
   *
   * @param handlerClassResolver returns the application's class of a handler
   */
  public static String compute(
      List<WorkflowDefinition<?>> workflows, Function<Object, Class<?>> handlerClassResolver) {
    var buildId = new BuildIds();
    Map<ClassLoader, List<Class<?>>> rootsByLoader = new LinkedHashMap<>();
    for (WorkflowDefinition<?> workflow :
        workflows.stream().sorted(Comparator.comparing(WorkflowDefinition::name)).toList()) {
      Class<?> handlerClass = handlerClassResolver.apply(workflow.handler());
      // The nest host of a lambda is the class that contains it.
      Class<?> root = handlerClass.getNestHost();
      // One class path may have several handlers for a workflow. A lambda has no class file.
      Class<?> namedClass = handlerClass.isHidden() ? root : handlerClass;
      ClassLoader loader = getLoader(root);
      buildId.checksum.update(workflow.name().getBytes(UTF_8));
      buildId.checksum.update(readClassFile(loader, toPath(namedClass.getName())));
      rootsByLoader.computeIfAbsent(loader, unused -> new ArrayList<>()).add(root);
    }
    rootsByLoader.forEach(buildId::addClasses);
    return Long.toHexString(buildId.checksum.getValue());
  }

  private void addClasses(ClassLoader loader, List<Class<?>> roots) {
    visitClasses(
        loader, roots, listContextUsers(loader), (name, classFile) -> checksum.update(classFile));
  }

  /** Returns the classes of the class path that use a {@link WorkflowContext}. */
  static List<String> listContextUsers(ClassLoader loader) {
    return CONTEXT_USERS_BY_LOADER.computeIfAbsent(loader, BuildIds::findContextUsers);
  }

  static ClassLoader getLoader(Class<?> root) {
    return requireNonNullElse(root.getClassLoader(), ClassLoader.getSystemClassLoader());
  }

  /** Visits {@code roots}, {@code otherNames} and what they refer to. A missing file is empty. */
  static void visitClasses(
      ClassLoader loader,
      List<Class<?>> roots,
      List<String> otherNames,
      BiConsumer<String, byte[]> visitor) {
    List<String> packagePaths =
        roots.stream().map(root -> toPath(root.getPackageName())).distinct().toList();
    Set<String> visitedNames = new TreeSet<>(otherNames);
    roots.forEach(root -> visitedNames.add(toPath(root.getName())));
    Queue<String> names = new ArrayDeque<>(visitedNames);
    while (!names.isEmpty()) {
      String name = names.remove();
      byte[] classFile = readClassFile(loader, name);
      visitor.accept(name, classFile);
      String text = new String(classFile, ISO_8859_1);
      if (packagePaths.stream().anyMatch(name::startsWith)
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

  private static List<String> findContextUsers(ClassLoader loader) {
    try {
      return ClassPathScanner.findClasses(loader, CONTEXT_PATH);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot list the class path; set buildId instead", e);
    }
  }

  static byte[] readClassFile(ClassLoader loader, String name) {
    try (InputStream stream = loader.getResourceAsStream(name + ".class")) {
      return stream == null ? new byte[0] : stream.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read class " + name + "; set buildId instead", e);
    }
  }

  static String toPath(String qualifiedName) {
    return qualifiedName.replace('.', '/');
  }
}
