package dev.mailrun.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mockito.Mockito.mock;

import dev.mailrun.sdk.workflow.StepContext;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.beans.factory.support.DefaultListableBeanFactory;
import org.springframework.beans.factory.support.RootBeanDefinition;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.transaction.support.TransactionSynchronizationManager;

class TransactionGuardTest {
  @MailrunWorkflow(name = "order")
  static class PlainOrder implements Workflow<String, String> {
    @Override
    public String run(WorkflowContext context, String input) {
      return input;
    }
  }

  @MailrunWorkflow(name = "order")
  @Transactional
  static class AnnotatedClass implements Workflow<String, String> {
    @Override
    public String run(WorkflowContext context, String input) {
      return input;
    }
  }

  @MailrunWorkflow(name = "order")
  static class AnnotatedMethod implements Workflow<String, String> {
    @Override
    @Transactional
    public String run(WorkflowContext context, String input) {
      return input;
    }
  }

  private final DefaultListableBeanFactory beanFactory = new DefaultListableBeanFactory();
  private final MailrunBeans beans = new MailrunBeans(beanFactory);

  @ParameterizedTest
  @ValueSource(classes = {AnnotatedClass.class, AnnotatedMethod.class})
  void transactionalWorkflowIsRefused(Class<?> handlerClass) {
    beanFactory.registerBeanDefinition("order", new RootBeanDefinition(handlerClass));

    assertThatThrownBy(beans::findWorkflows).hasMessageContaining("@Transactional");
  }

  @Test
  void definitionWithATransactionalHandlerIsRefused() {
    beanFactory.registerSingleton(
        "order", WorkflowDefinition.of("order", String.class, new AnnotatedMethod()));

    assertThatThrownBy(beans::findWorkflows).hasMessageContaining("@Transactional");
  }

  @Test
  void plainWorkflowIsAccepted() {
    beanFactory.registerBeanDefinition("order", new RootBeanDefinition(PlainOrder.class));

    assertThat(beans.findWorkflows()).hasSize(1);
  }

  @Test
  void stepIsNotExecutedInATransactionOfItsHandler() throws Exception {
    var guard = new TransactionGuard();
    var callCount = new AtomicInteger();
    StepContext step = mock(StepContext.class);
    assertThat(guard.interceptStep(step, callCount::incrementAndGet)).isEqualTo(1);

    TransactionSynchronizationManager.setActualTransactionActive(true);
    try {
      assertThatIllegalStateException()
          .isThrownBy(() -> guard.interceptStep(step, callCount::incrementAndGet));
    } finally {
      TransactionSynchronizationManager.setActualTransactionActive(false);
    }
    assertThat(callCount).hasValue(1);
  }
}
