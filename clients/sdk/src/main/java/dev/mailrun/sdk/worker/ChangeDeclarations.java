package dev.mailrun.sdk.worker;

import static java.util.Objects.requireNonNull;

import dev.mailrun.protocol.DeclaredChanges;
import dev.mailrun.protocol.VersionRules;
import dev.mailrun.sdk.internal.foreign.ForeignHandler;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the changes for which the code of each workflow contains a call. A needless entry costs
 * commits, and a missing one can give a run version 0. So a workflow gets the calls of all classes
 * that {@link BuildIds} covers, except those that only the handlers of other workflows refer to.
 * Unless it passes its context to a method that can be overridden: then it gets them all.
 */
final class ChangeDeclarations {
  private static final int NOT_OVERRIDABLE = Modifier.STATIC | Modifier.PRIVATE | Modifier.FINAL;

  private ChangeDeclarations() {}

  static Map<String, DeclaredChanges> declareChanges(List<WorkflowDefinition<?>> workflows) {
    Map<String, DeclaredChanges> declarations = new HashMap<>();
    Map<String, Class<?>> handlerClassesByWorkflow = new HashMap<>();
    for (WorkflowDefinition<?> workflow : workflows) {
      if (workflow.handler() instanceof ForeignHandler<?, ?> foreign) {
        declarations.put(workflow.name(), mergeAll(List.of(foreign.declaredChanges())));
      } else {
        handlerClassesByWorkflow.put(workflow.name(), workflow.handler().getClass());
      }
    }
    try {
      declarations.putAll(scanClasses(handlerClassesByWorkflow));
    } catch (UncheckedIOException e) {
      handlerClassesByWorkflow
          .keySet()
          .forEach(name -> declarations.put(name, VersionRules.ALL_CHANGES));
    }
    return declarations;
  }

  private static Map<String, DeclaredChanges> scanClasses(
      Map<String, Class<?>> handlerClassesByWorkflow) {
    Map<Class<?>, Map<String, DeclaredChanges>> callsByRoot = new HashMap<>();
    for (Class<?> handlerClass : handlerClassesByWorkflow.values()) {
      Class<?> root = findRoot(handlerClass);
      if (root != null) {
        callsByRoot.computeIfAbsent(root, ChangeDeclarations::findReferencedCalls);
      }
    }
    Map<ClassLoader, Map<String, DeclaredChanges>> callsByLoader = new HashMap<>();
    Map<String, DeclaredChanges> declarations = new HashMap<>();
    handlerClassesByWorkflow.forEach(
        (workflow, handlerClass) -> {
          Map<String, DeclaredChanges> calls =
              new HashMap<>(
                  callsByLoader.computeIfAbsent(
                      BuildIds.getLoader(handlerClass), ChangeDeclarations::findClassPathCalls));
          Class<?> root = findRoot(handlerClass);
          if (root != null) {
            Map<String, DeclaredChanges> ownCalls = requireNonNull(callsByRoot.get(root));
            if (ownCalls.keySet().stream().noneMatch(name -> isExtensionPoint(root, name))) {
              callsByRoot.values().forEach(others -> calls.keySet().removeAll(others.keySet()));
            }
            calls.putAll(ownCalls);
          }
          // The target of a proxy is on the class path. Other code without a class file is unknown.
          boolean isVisible = root != null || Proxy.isProxyClass(handlerClass);
          declarations.put(
              workflow, isVisible ? mergeAll(calls.values()) : VersionRules.ALL_CHANGES);
        });
    return declarations;
  }

  /**
   * Returns whether a subtype or a field of the class {@code name} can be passed a {@link
   * WorkflowContext}.
   */
  private static boolean isExtensionPoint(Class<?> root, String name) {
    ClassLoader loader = BuildIds.getLoader(root);
    if (!BuildIds.listContextUsers(loader).contains(name)) {
      return false;
    }
    try {
      Class<?> type = Class.forName(name.replace('/', '.'), false, loader);
      if (Stream.of(type.getDeclaredFields()).anyMatch(ChangeDeclarations::holdsHandlerCode)) {
        return true;
      }
      // The handler's own class is not replaced by a subclass.
      return !type.equals(root)
          && !Modifier.isFinal(type.getModifiers())
          && Stream.of(type.getDeclaredMethods())
              .filter(method -> (method.getModifiers() & NOT_OVERRIDABLE) == 0)
              .anyMatch(
                  method -> List.of(method.getParameterTypes()).contains(WorkflowContext.class));
    } catch (ClassNotFoundException | TypeNotPresentException | LinkageError e) {
      return true;
    }
  }

  /** Returns whether the type of {@code field} is a workflow, or has the context as an argument. */
  private static boolean holdsHandlerCode(Field field) {
    String typeName = field.getGenericType().getTypeName();
    return typeName.contains(Workflow.class.getName() + "<")
        || field.getType().equals(Workflow.class)
        || (typeName.contains(WorkflowContext.class.getName())
            && !field.getType().equals(WorkflowContext.class));
  }

  /** Returns the class that contains a lambda, or that a generated subclass extends, or null. */
  private static @Nullable Class<?> findRoot(Class<?> handlerClass) {
    for (Class<?> type = handlerClass;
        type != null && type.getClassLoader() != null;
        type = type.getSuperclass()) {
      Class<?> root = type.isHidden() ? type.getNestHost() : type;
      String name = BuildIds.toPath(root.getName());
      if (BuildIds.readClassFile(BuildIds.getLoader(root), name).length > 0) {
        return root;
      }
    }
    return null;
  }

  private static Map<String, DeclaredChanges> findReferencedCalls(Class<?> root) {
    Map<String, DeclaredChanges> callsByClass = new HashMap<>();
    BuildIds.visitClasses(
        BuildIds.getLoader(root),
        List.of(root),
        List.of(),
        (name, classFile) -> callsByClass.put(name, VersionCalls.findChanges(classFile)));
    return callsByClass;
  }

  private static Map<String, DeclaredChanges> findClassPathCalls(ClassLoader loader) {
    Map<String, DeclaredChanges> callsByClass = new HashMap<>();
    for (String name : BuildIds.listContextUsers(loader)) {
      callsByClass.put(name, VersionCalls.findChanges(BuildIds.readClassFile(loader, name)));
    }
    return callsByClass;
  }

  private static DeclaredChanges mergeAll(Collection<DeclaredChanges> declarations) {
    return declarations.stream()
        .reduce(DeclaredChanges.getDefaultInstance(), VersionRules::mergeDeclarations);
  }
}
