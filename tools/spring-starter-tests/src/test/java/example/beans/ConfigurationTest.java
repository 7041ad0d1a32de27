package example.beans;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.JacksonCodec;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.PayloadCodec;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.spring.MailrunAutoConfiguration;
import dev.mailrun.spring.MailrunBeans;
import dev.mailrun.spring.MailrunWorkflow;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.jar.JarFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.boot.autoconfigure.AutoConfigurations;
import org.springframework.boot.test.context.runner.ApplicationContextRunner;
import org.springframework.context.annotation.Scope;
import org.springframework.context.annotation.ScopedProxyMode;
import org.springframework.core.ResolvableType;
import org.springframework.core.env.SystemEnvironmentPropertySource;

/** The contexts of this test never become ready, so they connect to nothing. */
final class ConfigurationTest {
  private final ApplicationContextRunner runner =
      new ApplicationContextRunner()
          .withConfiguration(AutoConfigurations.of(MailrunAutoConfiguration.class));

  static class BatchWorkflow<T> implements Workflow<List<T>, Integer> {
    @Override
    public Integer run(WorkflowContext context, List<T> input) {
      return input.size();
    }
  }

  @MailrunWorkflow(
      name = "batch",
      forwardUnreadTo = "refund",
      discardUnread = "scan",
      parkOnFailure = true)
  static class InheritingWorkflow extends BatchWorkflow<Long> {}

  @MailrunWorkflow(name = "batch")
  @Scope(value = "prototype", proxyMode = ScopedProxyMode.TARGET_CLASS)
  static class ClassScopedWorkflow extends BatchWorkflow<Long> {}

  @MailrunWorkflow(name = "batch")
  @Scope(value = "prototype", proxyMode = ScopedProxyMode.INTERFACES)
  static class InterfaceScopedWorkflow extends BatchWorkflow<Long> {}

  @MailrunWorkflow(name = "generic")
  static class GenericWorkflow<T> extends BatchWorkflow<T> {}

  @MailrunWorkflow(name = "raw")
  @SuppressWarnings("rawtypes")
  static class RawWorkflow implements Workflow {
    @Override
    public Object run(WorkflowContext context, Object input) {
      return input;
    }
  }

  @MailrunWorkflow(name = "plain")
  static class PlainBean {}

  @ParameterizedTest
  @ValueSource(
      classes = {
        InheritingWorkflow.class,
        ClassScopedWorkflow.class,
        InterfaceScopedWorkflow.class
      })
  void inputTypeIsResolvedThroughSuperclassesAndScopedProxies(Class<?> workflowClass) {
    checkWorkflows(
        runner.withUserConfiguration(workflowClass),
        workflows -> {
          assertThat(workflows).hasSize(1);
          var inputType = ResolvableType.forType(workflows.getFirst().inputType().getType());
          assertThat(inputType).hasToString("java.util.List<java.lang.Long>");
        });
  }

  @Test
  void annotationSetsThePoliciesOfTheDefinition() {
    checkWorkflows(
        runner.withUserConfiguration(InheritingWorkflow.class),
        workflows -> {
          assertThat(workflows.getFirst().followUpWorkflow()).isEqualTo("refund");
          assertThat(workflows.getFirst().discardedEventNames()).containsExactly("scan");
          assertThat(workflows.getFirst().parksOnFailure()).isTrue();
        });
  }

  @Test
  void codecBeanAppliesToWorkflowsWithoutTheirOwnCodec() {
    var sharedCodec = new JacksonCodec(JacksonCodec.createMapperBuilder().build());
    var ownCodec = new JacksonCodec(JacksonCodec.createMapperBuilder().build());

    checkWorkflows(
        runner
            .withUserConfiguration(InheritingWorkflow.class)
            .withBean(PayloadCodec.class, () -> sharedCodec)
            .withBean("first", WorkflowDefinition.class, () -> defineWorkflow("first"))
            .withBean(
                "second",
                WorkflowDefinition.class,
                () -> defineWorkflow("second").withCodec(ownCodec)),
        workflows ->
            assertThat(workflows)
                .extracting(WorkflowDefinition::codec)
                .containsExactly(sharedCodec, ownCodec, sharedCodec));
  }

  @Test
  void invalidWorkflowBeansFailTheStart() {
    assertFailure(runner.withUserConfiguration(PlainBean.class), "must implement");
    assertFailure(runner.withUserConfiguration(GenericWorkflow.class), "type variable");
    assertFailure(runner.withUserConfiguration(RawWorkflow.class), "type variable");
    assertFailure(
        runner
            .withUserConfiguration(InheritingWorkflow.class)
            .withBean("other", WorkflowDefinition.class, () -> defineWorkflow("batch")),
        "bean 'other' also defines workflow \"batch\"");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "mailrun.adresses=127.0.0.1:1 | [mailrun.adresses] were left unbound",
        "mailrun.addresses=node | Property mailrun.addresses",
        "mailrun.ca-file=missing.crt | missing.crt is not a readable file",
        "mailrun.token-file=missing.token | Property mailrun.token-file",
        "mailrun.worker.token-file=missing.token | Property mailrun.worker.token-file",
        "mailrun.token=a,mailrun.token-file=b | mutually exclusive",
        "mailrun.client.request-timeout=0s | requestTimeout must be positive"
      })
  void invalidPropertyFailsTheStart(String properties, String expectedMessage) {
    assertFailure(
        runner
            .withUserConfiguration(InheritingWorkflow.class)
            .withPropertyValues(properties.split(",", -1)),
        expectedMessage);
  }

  /** Kubernetes sets {@code MAILRUN_PORT} for a service with that name. */
  @Test
  void variablesOfTheCommandLineApplyAndOthersAreIgnored(@TempDir Path directory)
      throws IOException {
    Path tokenFile = Files.writeString(directory.resolve("my token"), "\uFEFFsecret\r\n");
    Map<String, Object> variables =
        Map.of(
            "MAILRUN_ADDRESSES", "127.0.0.1:1, 127.0.0.1:2",
            "MAILRUN_TOKEN_FILE", tokenFile.toString(),
            "MAILRUN_CA_FILE", "",
            "MAILRUN_PORT", "tcp://127.0.0.1:3");

    runner
        .withInitializer(
            context ->
                context
                    .getEnvironment()
                    .getPropertySources()
                    .replace(
                        "systemEnvironment",
                        new SystemEnvironmentPropertySource("systemEnvironment", variables)))
        .run(
            context -> {
              assertThat(context).hasSingleBean(MailrunClient.class);
              assertThat(context.getBean(ConnectionOptions.class))
                  .isEqualTo(
                      ConnectionOptions.of("127.0.0.1:1", "127.0.0.1:2").withAccessToken("secret"));
            });
  }

  @Test
  void publishedJarHasConfigurationMetadata() throws Exception {
    var location = MailrunWorkflow.class.getProtectionDomain().getCodeSource().getLocation();
    try (var jar = new JarFile(Path.of(location.toURI()).toFile());
        InputStream metadata =
            jar.getInputStream(jar.getEntry("META-INF/spring-configuration-metadata.json"))) {
      assertThat(new String(metadata.readAllBytes(), UTF_8))
          .contains("mailrun.worker.max-concurrent-tasks", "2048", "Setting it enables TLS");
    }
  }

  private static WorkflowDefinition<Void> defineWorkflow(String name) {
    return WorkflowDefinition.of(name, Void.class, (context, input) -> name);
  }

  private static void checkWorkflows(
      ApplicationContextRunner runner, Consumer<List<WorkflowDefinition<?>>> check) {
    runner
        .withPropertyValues("mailrun.worker.build-id=test")
        .run(context -> check.accept(context.getBean(MailrunBeans.class).findWorkflows()));
  }

  private static void assertFailure(ApplicationContextRunner runner, String expectedMessage) {
    runner.run(
        context -> assertThat(context).getFailure().hasStackTraceContaining(expectedMessage));
  }
}
