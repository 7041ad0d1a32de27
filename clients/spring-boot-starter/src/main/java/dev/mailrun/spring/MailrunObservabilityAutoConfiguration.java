package dev.mailrun.spring;

import dev.mailrun.observability.MetricsInterceptor;
import dev.mailrun.observability.TracingInterceptor;
import io.micrometer.core.instrument.MeterRegistry;
import io.opentelemetry.api.OpenTelemetry;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.AutoConfigureOrder;
import org.springframework.boot.autoconfigure.condition.ConditionalOnBean;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.core.Ordered;
import org.springframework.core.annotation.Order;

/**
 * Reports to the application's {@code OpenTelemetry} and {@code MeterRegistry} beans. It comes
 * after the auto-configurations that define them, whose names depend on the version of Spring Boot.
 */
@AutoConfiguration
@AutoConfigureOrder(Ordered.LOWEST_PRECEDENCE)
public final class MailrunObservabilityAutoConfiguration {
  MailrunObservabilityAutoConfiguration() {}

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(OpenTelemetry.class)
  @ConditionalOnBean(OpenTelemetry.class)
  static final class TracingConfiguration {
    @Bean
    @Order(0)
    @ConditionalOnMissingBean
    TracingInterceptor mailrunTracingInterceptor(OpenTelemetry openTelemetry) {
      return new TracingInterceptor(openTelemetry);
    }

    @Bean
    @Order(0)
    HeaderSource mailrunTraceHeaderSource() {
      return TracingInterceptor::captureHeaders;
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(MeterRegistry.class)
  @ConditionalOnBean(MeterRegistry.class)
  static final class MetricsConfiguration {
    @Bean
    @Order(1)
    @ConditionalOnMissingBean
    MetricsInterceptor mailrunMetricsInterceptor(MeterRegistry registry) {
      return new MetricsInterceptor(registry);
    }
  }
}
