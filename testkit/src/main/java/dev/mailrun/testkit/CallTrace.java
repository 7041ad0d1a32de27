package dev.mailrun.testkit;

import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The calls that one execution of a handler makes on its context, followed by its result. */
final class CallTrace {
  /** The arguments include the functions of steps, with the variables that they capture. */
  record Call(String name, List<?> arguments) {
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

  private final List<Call> calls = new ArrayList<>();
  private final int stopIndex;
  private int suspendingIndex = NO_INDEX;
  private boolean unwinding;
  private boolean stopped;

  CallTrace() {
    this(NO_INDEX);
  }

  private CallTrace(int stopIndex) {
    this.stopIndex = stopIndex;
  }

  /** Returns an empty trace whose handler stops where this one's suspended. */
  CallTrace createReplayTrace() {
    return new CallTrace(suspendingIndex);
  }

  List<Call> getCalls() {
    return calls;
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
      calls.add(new Call(method.getName(), Arrays.asList(arguments)));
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
