package dev.mailrun.spring;

import dev.mailrun.sdk.interceptor.WorkerInterceptor;
import dev.mailrun.sdk.workflow.StepContext;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowContext;
import java.lang.reflect.Method;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.BeanCreationException;
import org.springframework.transaction.annotation.AnnotationTransactionAttributeSource;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.util.ReflectionUtils;

/**
 * Keeps steps out of a transaction that their handler has begun. A step is recorded before such a
 * transaction ends, and the handler's next wait would roll its writes back. It needs spring-tx.
 */
final class TransactionGuard implements WorkerInterceptor {
  private static final String REMEDY =
      "a wait would roll back the writes of recorded steps. Begin transactions inside steps";

  private static final Method RUN_METHOD =
      Objects.requireNonNull(
          ReflectionUtils.findMethod(Workflow.class, "run", WorkflowContext.class, Object.class));

  /** Refuses a handler whose {@code run} has {@code @Transactional}, directly or from its class. */
  static void checkHandlerClass(String beanName, Class<?> handlerClass) {
    if (new AnnotationTransactionAttributeSource().getTransactionAttribute(RUN_METHOD, handlerClass)
        != null) {
      throw new BeanCreationException(
          beanName, "a workflow cannot be @Transactional, because " + REMEDY);
    }
  }

  /** Covers the transactions that no annotation of the handler shows. */
  @Override
  public @Nullable Object interceptStep(StepContext step, Callable<@Nullable Object> next)
      throws Exception {
    if (TransactionSynchronizationManager.isActualTransactionActive()) {
      throw new IllegalStateException(
          "The step was not executed: its handler has an open transaction, and " + REMEDY);
    }
    return next.call();
  }
}
