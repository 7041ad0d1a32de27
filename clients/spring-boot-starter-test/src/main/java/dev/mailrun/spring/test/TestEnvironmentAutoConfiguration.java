package dev.mailrun.spring.test;

import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.spring.MailrunAutoConfiguration;
import dev.mailrun.spring.MailrunBeans;
import dev.mailrun.testkit.TestEnvironment;
import org.springframework.beans.factory.SmartInitializingSingleton;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.context.ApplicationListener;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Primary;
import org.springframework.test.context.event.BeforeTestMethodEvent;

/** The beans of {@link AutoConfigureTestEnvironment}. */
@AutoConfiguration(before = MailrunAutoConfiguration.class)
final class TestEnvironmentAutoConfiguration {
  @Bean
  @ConditionalOnMissingBean
  TestEnvironment mailrunTestEnvironment() {
    return new TestEnvironment();
  }

  /** It is primary, so that it also takes the place of a client that the application declares. */
  @Bean
  @Primary
  MailrunClient mailrunTestClient(TestEnvironment environment, MailrunBeans beans) {
    return environment.createClient(beans::configureClient);
  }

  @Bean
  WorkflowRegistrar mailrunWorkflowRegistrar(TestEnvironment environment, MailrunBeans beans) {
    return new WorkflowRegistrar(environment, beans);
  }

  /** Registers the workflow beans at the start, and again in an empty environment for each test. */
  record WorkflowRegistrar(TestEnvironment environment, MailrunBeans beans)
      implements SmartInitializingSingleton, ApplicationListener<BeforeTestMethodEvent> {
    @Override
    public void afterSingletonsInstantiated() {
      registerBeans();
    }

    @Override
    public void onApplicationEvent(BeforeTestMethodEvent event) {
      environment.reset();
      registerBeans();
    }

    private void registerBeans() {
      beans.findInterceptors().forEach(environment::addInterceptor);
      environment.register(beans.findWorkflows().toArray(WorkflowDefinition<?>[]::new));
    }
  }
}
