package example.orders;

import static example.orders.OrderApplication.PAYMENT;
import static example.orders.OrderApplication.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.ReferenceId;
import dev.mailrun.sdk.TypeToken;
import dev.mailrun.sdk.worker.BuildIds;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.StepContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import example.orders.OrderApplication.Item;
import io.micrometer.core.instrument.MeterRegistry;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.aopalliance.intercept.MethodInterceptor;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.boot.ApplicationRunner;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.test.system.CapturedOutput;
import org.springframework.boot.test.system.OutputCaptureExtension;
import org.springframework.context.ApplicationContextInitializer;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.support.GenericApplicationContext;

/** Runs {@link OrderApplication} against the secured node that the system properties name. */
@Timeout(300)
@ExtendWith(OutputCaptureExtension.class)
final class ClusterTest {
  private static final String NODE_ADDRESS = System.getProperty("node.address");
  private static final Path CREDENTIALS = Path.of(System.getProperty("node.credentials"));
  private static final String TRACE_ID = "4bf92f3577b34da6a3ce929d0e0e4736";

  private final Map<String, Object> properties = new HashMap<>();
  private final HttpClient httpClient = HttpClient.newHttpClient();
  private ConfigurableApplicationContext context;

  @BeforeEach
  void setDefaultProperties() {
    properties.put("mailrun.addresses", NODE_ADDRESS);
    properties.put("mailrun.ca-file", CREDENTIALS.resolve("ca.crt").toString());
    properties.put("mailrun.token-file", getTokenFile("admin").toString());
    properties.put("mailrun.worker.token-file", getTokenFile("worker").toString());
    properties.put("mailrun.client.request-timeout", "2m");
    properties.put("mailrun.worker.shutdown-timeout", "2m");
    properties.put("spring.lifecycle.timeout-per-shutdown-phase", "2m");
    properties.put("server.address", "127.0.0.1");
    properties.put("server.port", "0");
    properties.put("management.endpoint.health.show-details", "always");
    properties.put("management.tracing.sampling.probability", "1");
  }

  @AfterEach
  void stopApplication() {
    if (context != null) {
      context.close();
    }
    httpClient.shutdownNow();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void workflowRunsThroughItsProxyWithTheBuildIdOfItsClass(
      boolean proxiesClass, CapturedOutput output) throws Exception {
    var adviceCount = new AtomicInteger();
    properties.put("spring.main.web-application-type", "none");
    properties.put("spring.main.lazy-initialization", "true");
    startApplication(
        application ->
            application
                .getBeanFactory()
                .addBeanPostProcessor(createProxyProcessor(proxiesClass, adviceCount)));
    MailrunClient client = context.getBean(MailrunClient.class);

    String runId = startPaidOrder(client);

    assertThat(client.awaitResult(runId, String.class, TIMEOUT)).isEqualTo("book for acme");
    assertThat(adviceCount).hasPositiveValue();
    List<WorkflowDefinition<?>> unproxied =
        List.of(
            WorkflowDefinition.of("trace", Void.class, new TraceWorkflow(client)),
            WorkflowDefinition.of(
                "order", new TypeToken<List<Item>>() {}, new OrderWorkflow(new Carrier())));
    assertThat(output).contains("of build " + BuildIds.compute(unproxied, Object::getClass));
  }

  @Test
  void stepContinuesTheTraceOfItsRequestAndIsTimed() throws Exception {
    startApplication(application -> {});

    assertThat(sendRequest("/trace").get().body()).isEqualTo(TRACE_ID);

    MeterRegistry registry = context.getBean(MeterRegistry.class);
    assertThat(
            registry
                .get("mailrun.worker.steps")
                .tags("workflow", "trace", "step", "read")
                .timer()
                .count())
        .isEqualTo(1);
  }

  @Test
  void workerAttachesWithItsOwnTokenAfterTheRunners() {
    // This token can neither read a run nor attach a worker.
    properties.put("mailrun.token-file", getTokenFile("send").toString());
    List<String> healthInRunner = new ArrayList<>();

    startApplication(
        application ->
            application.registerBean(
                ApplicationRunner.class, () -> arguments -> healthInRunner.add(readHealth())));

    assertThat(healthInRunner.getFirst()).contains("\"worker\":\"STOPPED\"");
    awaitHealth("\"status\":\"UP\"", "\"cluster\":\"REACHABLE\"", "\"worker\":\"ATTACHED\"");
  }

  @Test
  void healthNamesAWrongToken() {
    properties.remove("mailrun.token-file");
    properties.put("mailrun.token", "wrong");
    startApplication(application -> {});

    awaitHealth("\"status\":\"DOWN\"", "\"cluster\":\"UNAUTHENTICATED", "\"worker\":\"ATTACHED\"");
  }

  @Test
  void applicationStartsWithoutAClusterAndIsDown() throws Exception {
    try (var silentServer = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      properties.put("mailrun.addresses", "127.0.0.1:" + silentServer.getLocalPort());
      startApplication(application -> {});

      assertThat(readHealth())
          .contains("\"status\":\"DOWN\"", "No answer", "\"worker\":\"CONNECTING\"");
      context.close();
    }
  }

  @Test
  void workerAndHealthIndicatorCanBeDisabled(CapturedOutput output) throws Exception {
    properties.put("mailrun.worker.enabled", "false");
    properties.put("management.health.mailrun.enabled", "false");
    startApplication(application -> {});

    assertThat(sendRequest("/actuator/health/mailrun").get().statusCode()).isEqualTo(404);
    assertThat(output).doesNotContain("Hosting workflows");
  }

  @Test
  void shutdownRecordsTheRunningStepBeforeItDestroysBeans() throws Exception {
    var carrier = new BlockingCarrier();
    startApplication(
        application ->
            application.registerBean(
                BlockingCarrier.class, () -> carrier, bean -> bean.setPrimary(true)));
    String runId = startPaidOrder(context.getBean(MailrunClient.class));
    carrier.started.await();

    Thread closer = Thread.ofPlatform().start(context::close);
    awaitFrame(closer, Worker.class.getName(), "close");
    carrier.released.countDown();
    closer.join();

    var connection =
        ConnectionOptions.of(NODE_ADDRESS)
            .withCaFile(CREDENTIALS.resolve("ca.crt"))
            .withAccessToken(Files.readString(getTokenFile("read")));
    try (MailrunClient client = MailrunClient.builder(connection).build()) {
      assertThat(client.awaitResult(runId, String.class, TIMEOUT)).isEqualTo("isClosed=false");
    }
    assertThat(carrier.isClosed).isTrue();
  }

  @Test
  void workerServesTheRequestsThatAreOpenAtShutdown() throws Exception {
    startApplication(application -> {});
    var received = new CountDownLatch(1);
    var released = new CompletableFuture<Void>();
    context.getBean(TraceController.class).requestListener =
        () -> {
          received.countDown();
          released.join();
        };
    var response = sendRequest("/trace");
    received.await();

    Thread closer = Thread.ofPlatform().start(context::close);
    await().atMost(TIMEOUT).until(ClusterTest::isWebServerDraining);
    released.complete(null);

    assertThat(response.get().body()).isEqualTo(TRACE_ID);
    closer.join();
  }

  private static boolean isWebServerDraining() {
    return Thread.getAllStackTraces().keySet().stream()
        .anyMatch(thread -> thread.getName().equals("tomcat-shutdown"));
  }

  private static void awaitFrame(Thread thread, String className, String methodName) {
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                Stream.of(thread.getStackTrace())
                    .anyMatch(
                        frame ->
                            frame.getClassName().equals(className)
                                && frame.getMethodName().equals(methodName)));
  }

  private void startApplication(
      ApplicationContextInitializer<GenericApplicationContext> initializer) {
    var application = new SpringApplication(OrderApplication.class);
    application.setDefaultProperties(properties);
    application.addInitializers(
        (ConfigurableApplicationContext created) -> {
          context = created;
          initializer.initialize((GenericApplicationContext) created);
        });
    application.run();
  }

  private static BeanPostProcessor createProxyProcessor(
      boolean proxiesClass, AtomicInteger adviceCount) {
    MethodInterceptor advice =
        invocation -> {
          if (invocation.getMethod().getName().equals("run")) {
            adviceCount.incrementAndGet();
          }
          return invocation.proceed();
        };
    return new BeanPostProcessor() {
      @Override
      public Object postProcessAfterInitialization(Object bean, String beanName) {
        if (!(bean instanceof OrderWorkflow)) {
          return bean;
        }
        var factory = new ProxyFactory(bean);
        factory.setProxyTargetClass(proxiesClass);
        factory.addAdvice(advice);
        return factory.getProxy();
      }
    };
  }

  private static Path getTokenFile(String name) {
    return CREDENTIALS.resolve("tokens").resolve(name + ".token");
  }

  private static String startPaidOrder(MailrunClient client) {
    String runId = UUID.randomUUID().toString();
    client.sendWithStart(
        runId, PAYMENT, 950L, ReferenceId.generate(), "order", List.of(new Item("book")));
    return runId;
  }

  private void awaitHealth(String... expectedParts) {
    await().atMost(TIMEOUT).untilAsserted(() -> assertThat(readHealth()).contains(expectedParts));
  }

  private String readHealth() {
    return sendRequest("/actuator/health/mailrun").join().body();
  }

  private CompletableFuture<HttpResponse<String>> sendRequest(String path) {
    String port = context.getEnvironment().getProperty("local.server.port");
    return httpClient.sendAsync(
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
            .header("traceparent", "00-" + TRACE_ID + "-00f067aa0ba902b7-01")
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private static final class BlockingCarrier extends Carrier implements AutoCloseable {
    final CountDownLatch started = new CountDownLatch(1);
    final CountDownLatch released = new CountDownLatch(1);
    volatile boolean isClosed;

    @Override
    public String bookItems(List<Item> items, StepContext step) throws InterruptedException {
      started.countDown();
      released.await();
      return "isClosed=" + isClosed;
    }

    @Override
    public void close() {
      isClosed = true;
    }
  }
}
