package dev.mailrun.spring;

import com.fasterxml.jackson.core.Version;
import com.fasterxml.jackson.databind.cfg.PackageVersion;
import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.worker.BuildIds;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.beans.factory.ListableBeanFactory;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnBooleanProperty;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.boot.context.properties.EnableConfigurationProperties;
import org.springframework.context.ApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Lazy;

/** Creates the client, and the worker that hosts the application's workflow beans. */
@AutoConfiguration
@EnableConfigurationProperties(MailrunProperties.class)
public final class MailrunAutoConfiguration {
  /** A bean of this type replaces the cluster. */
  static final String TEST_ENVIRONMENT = "dev.mailrun.testkit.TestEnvironment";

  private static final Logger LOG = LoggerFactory.getLogger(MailrunAutoConfiguration.class);
  private static final int MIN_JACKSON_MINOR_VERSION = 21;

  MailrunAutoConfiguration() {
    checkJacksonVersion(PackageVersion.VERSION);
  }

  /** Spring Boot's dependency management overrides the version that the SDK declares. */
  static void checkJacksonVersion(Version version) {
    if (version.getMinorVersion() < MIN_JACKSON_MINOR_VERSION) {
      throw new IllegalStateException(
          ("Mailrun needs jackson-databind 2.%d or later, but the class path has %s. Upgrade Spring"
                  + " Boot to its latest patch release, or set the build property"
                  + " jackson-bom.version (Spring Boot 3) or jackson-2-bom.version (Spring Boot 4)")
              .formatted(MIN_JACKSON_MINOR_VERSION, version));
    }
  }

  @Bean
  MailrunBeans mailrunBeans(ListableBeanFactory beanFactory) {
    return new MailrunBeans(beanFactory);
  }

  /** It is lazy, so that a test without a cluster does not need the files of the credentials. */
  @Bean
  @Lazy
  @ConditionalOnMissingBean
  ConnectionOptions mailrunConnectionOptions(MailrunProperties properties) {
    return Connections.createOptions(properties);
  }

  @Bean
  @ConditionalOnMissingBean
  MailrunClient mailrunClient(
      ConnectionOptions connection, MailrunProperties properties, MailrunBeans beans) {
    var builder =
        MailrunClient.builder(connection).requestTimeout(properties.client().requestTimeout());
    if (properties.client().failOnUnknownConflict()) {
      builder.failOnUnknownConflict();
    }
    beans.configureClient(builder);
    return builder.build();
  }

  @Bean
  @ConditionalOnMissingBean(type = TEST_ENVIRONMENT)
  @ConditionalOnBooleanProperty(name = "mailrun.worker.enabled", matchIfMissing = true)
  WorkerLifecycle mailrunWorkerLifecycle(
      ApplicationContext context,
      ConnectionOptions connection,
      MailrunProperties properties,
      MailrunBeans beans) {
    List<WorkflowDefinition<?>> workflows = beans.findWorkflows();
    if (workflows.isEmpty()) {
      LOG.info("No worker starts, because the application has no workflow beans");
      return new WorkerLifecycle(context, null);
    }
    MailrunProperties.WorkerProperties worker = properties.worker();
    String buildId =
        Objects.requireNonNullElseGet(
            worker.buildId(), () -> BuildIds.compute(workflows, MailrunBeans::resolveHandlerClass));
    Worker.Builder builder =
        Worker.builder(Connections.createWorkerOptions(connection, worker))
            .registerAll(workflows)
            .buildId(buildId)
            .maxConcurrentTasks(worker.maxConcurrentTasks())
            .maxCachedHandlers(worker.maxCachedHandlers())
            .shutdownTimeout(worker.shutdownTimeout());
    if (worker.id() != null) {
      builder.workerId(worker.id());
    }
    if (MailrunBeans.HAS_TRANSACTIONS) {
      builder.interceptor(new TransactionGuard());
    }
    beans.findInterceptors().forEach(builder::interceptor);
    List<String> names = workflows.stream().map(WorkflowDefinition::name).toList();
    return new WorkerLifecycle(
        context,
        () -> {
          LOG.info(
              "Hosting workflows {} of build {} for {}", names, buildId, connection.addresses());
          return builder.start();
        });
  }
}
