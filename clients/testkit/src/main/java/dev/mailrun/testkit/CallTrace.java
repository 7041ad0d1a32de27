package dev.mailrun.testkit;

import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The calls that one execution of a handler makes on its context, followed by its result. */
final class CallTrace {
  /** The arguments include the functions of steps, with the variables that they capture. */
  record Call(String name, List<?> arguments) {
    boolean hasEntry() {
      return !UNRECORDED_CALLS.contains(name) && !List.of().equals(arguments.getFirst());
    }

    String describe() {
      return !name.equals(RESULT) && arguments.getFirst() instanceof String subject
          ? name + "(\"" + subject + "\")"
          : name;
    }
  }

  /** Ends a replay at the call that suspended the first execution. */
  private static final class ReplayEnd extends Error {
    private static final long serialVersionUID = 1;

    ReplayEnd() {
      super(null, null, false, false);
    }
  }

  private static final String RESULT = "the result";
  private static final int NO_INDEX = -1;

  /** The calls that may have no history entry. A replay always skips a body with only these. */
  private static final Set<String> UNRECORDED_CALLS =
      Set.of(
          "scope",
          "loop",
          "shield",
          "setStatusValue",
          "setLabel",
          "removeLabel",
          "getVersion",
          "retireVersion",
          "awaitResults");

  private final BitSet indexesInFinishedBodies = new BitSet();
  private final List<Call> calls = new ArrayList<>();
  private final int stopIndex;
  private int suspendingIndex = NO_INDEX;
  private boolean unwinding;
  private boolean stopped;
  private boolean hasScopes;

  CallTrace() {
    this(NO_INDEX);
  }

  private CallTrace(int stopIndex) {
    this.stopIndex = stopIndex;
  }

  /**
   * Returns an empty trace whose handler stops where this one's suspended, if both count the calls
   * alike.
   */
  CallTrace createReplayTrace() {
    return new CallTrace(hasScopes ? NO_INDEX : suspendingIndex);
  }

  /** Returns the calls that a replay repeats, depending on whether it skips finished bodies. */
  List<Call> getCalls(boolean skipsBodies) {
    return IntStream.range(0, calls.size())
        .filter(
            index ->
                !indexesInFinishedBodies.get(index)
                    || (!skipsBodies && calls.get(index).hasEntry()))
        .mapToObj(calls::get)
        .toList();
  }

  boolean isStopped() {
    return stopped;
  }

  /** Returns a definition whose handler adds its calls to this trace. */
  <I> WorkflowDefinition<I> instrumentWorkflow(WorkflowDefinition<I> workflow) {
    return workflow.withHandler(
        (context, input) -> {
          Object result = workflow.handler().run(createProxy(context), input);
          if (!unwinding) {
            calls.add(new Call(RESULT, Collections.singletonList(result)));
          }
          return result;
        });
  }

  /** Returns a {@code body} that marks its calls as finished when it returns. */
  private Object traceBody(Method contextMethod, Object body) {
    return Proxy.newProxyInstance(
        WorkflowContext.class.getClassLoader(),
        new Class<?>[] {contextMethod.getParameterTypes()[contextMethod.getParameterCount() - 1]},
        (proxy, method, arguments) -> {
          int firstIndex = calls.size();
          try {
            Object result = method.invoke(body, arguments);
            indexesInFinishedBodies.set(firstIndex, calls.size());
            return result;
          } catch (InvocationTargetException e) {
            throw e.getTargetException();
          }
        });
  }

  private WorkflowContext createProxy(WorkflowContext context) {
    return (WorkflowContext)
        Proxy.newProxyInstance(
            WorkflowContext.class.getClassLoader(),
            new Class<?>[] {WorkflowContext.class},
            (proxy, method, arguments) -> forwardCall(context, method, arguments));
  }

  private @Nullable Object forwardCall(
      WorkflowContext context, Method method, Object @Nullable [] arguments) throws Throwable {
    int index = calls.size();
    if (arguments != null && !unwinding) {
      List<Object> compared = new ArrayList<>(Arrays.asList(arguments));
      if (method.getName().equals("loop")) {
        // The first iteration may change the initial state.
        compared.remove(arguments.length - 2);
      }
      if (method.getName().equals("loop") || method.getName().equals("scope")) {
        hasScopes = true;
        arguments[arguments.length - 1] = traceBody(method, arguments[arguments.length - 1]);
      }
      calls.add(new Call(method.getName(), compared));
      stopped = index == stopIndex;
    }
    if (stopped) {
      unwinding = true;
      throw new ReplayEnd();
    }
    try {
      return method.invoke(context, arguments);
    } catch (InvocationTargetException e) {
      if (e.getTargetException() instanceof Error && !unwinding) {
        unwinding = true;
        suspendingIndex = index == calls.size() - 1 ? index : NO_INDEX;
      }
      throw e.getTargetException();
    }
  }
}
