package example.shop;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.EncodedValue;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.ReferenceId;
import dev.mailrun.sdk.RunInfo;
import dev.mailrun.sdk.RunState;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.Step;
import dev.mailrun.sdk.workflow.StepOptions;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.values.ApiModelSamples;
import dev.mailrun.values.Jackson2Samples;
import dev.mailrun.values.Jackson3Samples;
import dev.mailrun.values.KotlinSamples;
import dev.mailrun.values.ValueSample;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceLoader;
import java.util.concurrent.CompletableFuture;
import org.springframework.boot.CommandLineRunner;
import org.springframework.boot.SpringApplication;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.util.ClassUtils;

/**
 * Passes each sample through a run as input, event, step result and result, and has a second worker
 * replay the run. Its arguments are a node's address and a prefix for run IDs. Without arguments it
 * prints its default build ID.
 */
@Configuration
public class ShopApplication {
  /** A service that only the class loader of the executable jar finds. */
  public static final class SanctionsCheck implements Runnable {
    @Override
    public void run() {}
  }

  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final EventKey<Void> FINISH = EventKey.of("finish", Void.class);

  public static void main(String[] arguments) throws Exception {
    if (arguments.length == 0) {
      Method method =
          Class.forName("dev.mailrun.sdk.worker.BuildIds").getDeclaredMethod("compute", List.class);
      method.setAccessible(true);
      System.out.println(
          method.invoke(
              null, List.of(WorkflowDefinition.of("empty", Void.class, (context, input) -> null))));
    } else {
      SpringApplication.run(ShopApplication.class, arguments).close();
    }
  }

  @Bean
  CommandLineRunner createRunner() {
    return arguments -> {
      var connection = ConnectionOptions.of(arguments[0]);
      try (MailrunClient client =
          MailrunClient.builder(connection).requestTimeout(TIMEOUT).build()) {
        verifySamples(connection, client, arguments[1]);
      }
    };
  }

  private static void verifySamples(
      ConnectionOptions connection, MailrunClient client, String prefix) throws Exception {
    List<ValueSample<?>> samples = new ArrayList<>(Jackson2Samples.listSamples());
    samples.addAll(KotlinSamples.listSamples());
    samples.addAll(ApiModelSamples.listSamples());
    if (ClassUtils.isPresent("tools.jackson.databind.ObjectMapper", null)) {
      samples.addAll(Jackson3Samples.listSamples());
    }
    // Each run has the name of its workflow.
    List<WorkflowDefinition<?>> workflows = new ArrayList<>();
    for (ValueSample<?> sample : samples) {
      workflows.add(defineWorkflow(prefix + workflows.size(), sample));
    }
    Worker.Builder workers = Worker.builder(connection).registerAll(workflows);
    // A thread of the common pool has the system class loader.
    try (var _ = CompletableFuture.supplyAsync(workers::start).join()) {
      for (int index = 0; index < samples.size(); index++) {
        String name = prefix + index;
        client.start(name, name, samples.get(index).value());
        client.send(
            name,
            EventKey.of("value", EncodedValue.class),
            EncodedValue.ofBytes(samples.get(index).json().getBytes(UTF_8), ""));
      }
      for (WorkflowDefinition<?> workflow : workflows) {
        waitUntilFinishIsAwaited(client, workflow.name());
      }
    }
    try (var _ = workers.start()) {
      for (int index = 0; index < samples.size(); index++) {
        client
            .sendAsync(prefix + index, FINISH, null, ReferenceId.of("finish"))
            .thenRun(() -> requireService("callback"))
            .join();
      }
      for (int index = 0; index < samples.size(); index++) {
        ValueSample<?> sample = samples.get(index);
        requireValue(sample, "result", client.awaitResult(prefix + index, sample.type(), TIMEOUT));
      }
    }
    System.out.println("verified " + samples.size() + " samples");
  }

  private static <T> WorkflowDefinition<T> defineWorkflow(String name, ValueSample<T> sample) {
    var screen =
        new Step<>(
            "screen",
            Boolean.class,
            StepOptions.DEFAULT.withMaxAttempts(1),
            step -> requireService("parallel step"));
    return WorkflowDefinition.of(
        name,
        sample.type(),
        (context, input) -> {
          requireService("handler");
          requireValue(sample, "input", input);
          T event = context.waitFor(EventKey.of("value", sample.type())).payload();
          requireValue(sample, "event", event);
          T result = context.step("copy", sample.type(), step -> event);
          requireValue(sample, "step result", result);
          var _ = context.parallel(List.of(screen, screen));
          context.waitFor(FINISH);
          return result;
        });
  }

  private static void waitUntilFinishIsAwaited(MailrunClient client, String runId)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (true) {
      RunInfo run = client.describe(runId).orElseThrow();
      if (run.openWait().filter(wait -> wait.names().contains(FINISH.name())).isPresent()) {
        return;
      }
      if (run.state() != RunState.RUNNING || System.nanoTime() - deadlineNanos > 0) {
        throw new IllegalStateException("the run does not wait for the last event: " + run);
      }
      Thread.sleep(20);
    }
  }

  private static boolean requireService(String subject) {
    if (ServiceLoader.load(Runnable.class).findFirst().isEmpty()) {
      throw new IllegalStateException("the " + subject + " finds no service of the application");
    }
    return true;
  }

  private static void requireValue(ValueSample<?> sample, String subject, Object actual) {
    if (!sample.value().equals(actual)) {
      throw new IllegalStateException("the " + subject + " is " + actual + " for " + sample);
    }
  }
}
