package dev.mailrun.spring.test;

import static java.util.stream.Collectors.toUnmodifiableSet;

import dev.mailrun.sdk.PayloadCodec;
import dev.mailrun.sdk.interceptor.WorkerInterceptor;
import dev.mailrun.spring.HeaderSource;
import dev.mailrun.spring.MailrunWorkflow;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.context.TypeExcludeFilter;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.core.type.classreading.MetadataReader;
import org.springframework.core.type.classreading.MetadataReaderFactory;
import org.springframework.core.type.filter.AssignableTypeFilter;
import org.springframework.core.type.filter.TypeFilter;
import org.springframework.test.context.ContextConfigurationAttributes;
import org.springframework.test.context.ContextCustomizer;
import org.springframework.test.context.ContextCustomizerFactory;
import org.springframework.test.context.MergedContextConfiguration;
import org.springframework.test.context.TestContextAnnotationUtils;

/**
 * Restricts the component scan of a {@link MailrunTest}. It replaces {@code TypeExcludeFilters},
 * which is in different packages in Spring Boot 3 and 4.
 */
final class WorkflowSliceCustomizer extends TypeExcludeFilter implements ContextCustomizer {
  static final class Factory implements ContextCustomizerFactory {
    @Override
    public @Nullable ContextCustomizer createContextCustomizer(
        Class<?> testClass, List<ContextConfigurationAttributes> attributes) {
      MailrunTest test =
          TestContextAnnotationUtils.findMergedAnnotation(testClass, MailrunTest.class);
      return test == null
          ? null
          : new WorkflowSliceCustomizer(
              Stream.of(test.value()).map(Class::getName).collect(toUnmodifiableSet()));
    }
  }

  private static final List<TypeFilter> SUPPORTING_TYPES =
      List.of(
          new AssignableTypeFilter(WorkerInterceptor.class),
          new AssignableTypeFilter(PayloadCodec.class),
          new AssignableTypeFilter(HeaderSource.class));

  private final Set<String> workflowClassNames;

  /** An empty {@code workflowClassNames} includes all workflows. */
  private WorkflowSliceCustomizer(Set<String> workflowClassNames) {
    this.workflowClassNames = workflowClassNames;
  }

  @Override
  public void customizeContext(
      ConfigurableApplicationContext context, MergedContextConfiguration configuration) {
    context.getBeanFactory().registerSingleton(getClass().getName(), this);
  }

  /** Returns whether the scan excludes the class of {@code reader}. */
  @Override
  public boolean match(MetadataReader reader, MetadataReaderFactory readerFactory)
      throws IOException {
    if (reader.getAnnotationMetadata().isAnnotated(MailrunWorkflow.class.getName())) {
      return !workflowClassNames.isEmpty()
          && !workflowClassNames.contains(reader.getClassMetadata().getClassName());
    }
    for (TypeFilter filter : SUPPORTING_TYPES) {
      if (filter.match(reader, readerFactory)) {
        return false;
      }
    }
    return true;
  }

  /** Tests with equal customizers share a cached context. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof WorkflowSliceCustomizer customizer
        && workflowClassNames.equals(customizer.workflowClassNames);
  }

  @Override
  public int hashCode() {
    return workflowClassNames.hashCode();
  }
}
