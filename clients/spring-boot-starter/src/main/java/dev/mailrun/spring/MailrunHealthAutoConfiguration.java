package dev.mailrun.spring;

import dev.mailrun.sdk.MailrunClient;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.boot.actuate.health.Health;
import org.springframework.boot.actuate.health.HealthIndicator;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnBean;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;

/** Adds the health indicator {@code mailrun}. Spring Boot 4 has moved the types that it needs. */
@AutoConfiguration(after = MailrunAutoConfiguration.class)
@ConditionalOnBean(MailrunClient.class)
@ConditionalOnMissingBean(
    name = "mailrunHealthIndicator",
    type = MailrunAutoConfiguration.TEST_ENVIRONMENT)
public final class MailrunHealthAutoConfiguration {
  MailrunHealthAutoConfiguration() {}

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(HealthIndicator.class)
  @org.springframework.boot.actuate.autoconfigure.health.ConditionalOnEnabledHealthIndicator(
      "mailrun")
  static final class Boot3Configuration {
    @Bean
    HealthIndicator mailrunHealthIndicator(
        MailrunClient client, ObjectProvider<WorkerLifecycle> worker) {
      var check = new HealthCheck(client, worker.getIfAvailable());
      return () -> {
        HealthCheck.Result result = check.checkHealth();
        return Health.status(result.status()).withDetails(result.details()).build();
      };
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(org.springframework.boot.health.contributor.HealthIndicator.class)
  @org.springframework.boot.health.autoconfigure.contributor.ConditionalOnEnabledHealthIndicator(
      "mailrun")
  static final class Boot4Configuration {
    @Bean
    org.springframework.boot.health.contributor.HealthIndicator mailrunHealthIndicator(
        MailrunClient client, ObjectProvider<WorkerLifecycle> worker) {
      var check = new HealthCheck(client, worker.getIfAvailable());
      return () -> {
        HealthCheck.Result result = check.checkHealth();
        return org.springframework.boot.health.contributor.Health.status(result.status())
            .withDetails(result.details())
            .build();
      };
    }
  }
}
