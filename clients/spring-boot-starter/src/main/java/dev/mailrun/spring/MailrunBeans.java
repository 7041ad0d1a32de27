package dev.mailrun.spring;

import dev.mailrun.sdk.JacksonCodec;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.PayloadCodec;
import dev.mailrun.sdk.TypeToken;
import dev.mailrun.sdk.interceptor.WorkerInterceptor;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.springframework.aop.framework.AopProxyUtils;
import org.springframework.aop.scope.ScopedProxyUtils;
import org.springframework.beans.factory.BeanCreationException;
import org.springframework.beans.factory.ListableBeanFactory;
import org.springframework.core.GenericTypeResolver;
import org.springframework.core.ResolvableType;
import org.springframework.util.ClassUtils;

/** Finds the application's workflows, interceptors, codec and header sources among its beans. */
public final class MailrunBeans {
  static final boolean HAS_TRANSACTIONS =
      ClassUtils.isPresent(
          "org.springframework.transaction.support.TransactionSynchronizationManager",
          MailrunBeans.class.getClassLoader());

  private final ListableBeanFactory beanFactory;

  MailrunBeans(ListableBeanFactory beanFactory) {
    this.beanFactory = beanFactory;
  }

  /**
   * Returns the {@link WorkflowDefinition} beans, and a definition for each {@link MailrunWorkflow}
   * bean. Those with the default codec get the {@link PayloadCodec} bean, if there is one.
   */
  public List<WorkflowDefinition<?>> findWorkflows() {
    PayloadCodec codec = findCodec();
    List<WorkflowDefinition<?>> workflows = new ArrayList<>();
    Map<String, String> beanNamesByWorkflow = new HashMap<>();
    for (String beanName : listWorkflowBeanNames()) {
      Object bean = beanFactory.getBean(beanName);
      WorkflowDefinition<?> workflow =
          bean instanceof WorkflowDefinition<?> definition
              ? definition
              : createDefinition(beanName, bean);
      if (HAS_TRANSACTIONS) {
        TransactionGuard.checkHandlerClass(beanName, resolveHandlerClass(workflow.handler()));
      }
      String otherBeanName = beanNamesByWorkflow.put(workflow.name(), beanName);
      if (otherBeanName != null) {
        throw new BeanCreationException(
            beanName,
            "bean '%s' also defines workflow \"%s\"".formatted(otherBeanName, workflow.name()));
      }
      workflows.add(
          workflow.codec().equals(JacksonCodec.DEFAULT) ? workflow.withCodec(codec) : workflow);
    }
    return workflows;
  }

  /** Returns the {@link WorkerInterceptor} beans, the outermost first. */
  public List<WorkerInterceptor> findInterceptors() {
    return beanFactory.getBeanProvider(WorkerInterceptor.class).orderedStream().toList();
  }

  /** Gives {@code builder} the {@link PayloadCodec} bean and the {@link HeaderSource} beans. */
  public void configureClient(MailrunClient.Builder builder) {
    builder.codec(findCodec());
    List<HeaderSource> sources =
        beanFactory.getBeanProvider(HeaderSource.class).orderedStream().toList();
    if (!sources.isEmpty()) {
      builder.headers(
          () -> {
            Map<String, String> headers = new LinkedHashMap<>();
            sources.forEach(source -> headers.putAll(source.getHeaders()));
            return headers;
          });
    }
  }

  /** Returns the application's class of a handler, which may be a proxy or a generated subclass. */
  static Class<?> resolveHandlerClass(Object handler) {
    return ClassUtils.getUserClass(AopProxyUtils.ultimateTargetClass(handler));
  }

  private PayloadCodec findCodec() {
    return beanFactory
        .getBeanProvider(PayloadCodec.class)
        .getIfAvailable(() -> JacksonCodec.DEFAULT);
  }

  /** A bean with a scoped proxy has two names, of which only that of the proxy is usable. */
  private List<String> listWorkflowBeanNames() {
    return Stream.concat(
            Stream.of(beanFactory.getBeanNamesForType(WorkflowDefinition.class)),
            Stream.of(beanFactory.getBeanNamesForAnnotation(MailrunWorkflow.class)))
        .map(
            name ->
                ScopedProxyUtils.isScopedTarget(name)
                    ? ScopedProxyUtils.getOriginalBeanName(name)
                    : name)
        .distinct()
        .toList();
  }

  private WorkflowDefinition<?> createDefinition(String beanName, Object bean) {
    if (!(bean instanceof Workflow<?, ?> handler)) {
      throw new BeanCreationException(
          beanName, "a class with @MailrunWorkflow must implement " + Workflow.class.getName());
    }
    String targetName = ScopedProxyUtils.getTargetBeanName(beanName);
    MailrunWorkflow annotation =
        Objects.requireNonNull(
            beanFactory.findAnnotationOnBean(
                beanFactory.containsBean(targetName) ? targetName : beanName,
                MailrunWorkflow.class));
    Class<?> handlerClass = resolveHandlerClass(handler);
    Type inputType =
        GenericTypeResolver.resolveType(
            ResolvableType.forClass(handlerClass).as(Workflow.class).getGeneric(0).getType(),
            handlerClass);
    try {
      return createDefinition(annotation, TypeToken.ofType(inputType), handler);
    } catch (IllegalArgumentException e) {
      throw new BeanCreationException(beanName, "invalid @MailrunWorkflow: " + e.getMessage(), e);
    }
  }

  @SuppressWarnings("unchecked") // inputType is the handler's own type argument.
  private static <I> WorkflowDefinition<I> createDefinition(
      MailrunWorkflow annotation, TypeToken<I> inputType, Workflow<?, ?> handler) {
    return new WorkflowDefinition<>(
        annotation.name(),
        inputType,
        (Workflow<I, ?>) handler,
        annotation.forwardUnreadTo().isEmpty() ? null : annotation.forwardUnreadTo(),
        List.of(annotation.discardUnread()),
        JacksonCodec.DEFAULT,
        Map.of(),
        annotation.parkOnFailure());
  }
}
