package dev.mailrun.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.mailrun.observability.MetricsInterceptor;
import dev.mailrun.observability.TracingInterceptor;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.interceptor.HandlerInfo;
import dev.mailrun.sdk.interceptor.HandlerScope;
import dev.mailrun.sdk.interceptor.WorkerInterceptor;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.StepContext;
import dev.mailrun.sdk.workflow.StepFunction;
import dev.mailrun.sdk.workflow.StepOptions;
import dev.mailrun.sdk.workflow.TerminalException;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.opentelemetry.api.common.AttributeKey;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.context.Scope;
import io.opentelemetry.sdk.OpenTelemetrySdk;
import io.opentelemetry.sdk.testing.exporter.InMemorySpanExporter;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.data.SpanData;
import io.opentelemetry.sdk.trace.export.SimpleSpanProcessor;
import java.io.IOException;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.slf4j.MDC;
import org.slf4j.helpers.BasicMDCAdapter;
import org.slf4j.spi.MDCAdapter;

/** Interceptors, with the in-memory exporters of their libraries, against a real node. */
class InterceptorTest extends HandlerTestBase {
  private static final StepOptions QUICK_RETRY =
      StepOptions.DEFAULT.withBackoff(Duration.ofMillis(1), Duration.ofMillis(1));

  @Test
  void oneTraceLeadsFromTheSendToTheStepsOfARunAndItsChild() throws Exception {
    var exporter = InMemorySpanExporter.create();
    OpenTelemetrySdk openTelemetry =
        OpenTelemetrySdk.builder()
            .setTracerProvider(
                SdkTracerProvider.builder()
                    .addSpanProcessor(SimpleSpanProcessor.create(exporter))
                    .build())
            .build();
    Tracer tracer = openTelemetry.getTracer("test");
    Workflow<Void, ?> handler =
        (context, _) -> {
          if (context.runId().equals(name)) {
            context.waitFor(GO);
            context.step("book", QUICK_RETRY, InterceptorTest::failFirstAttempt);
            return context.startChild(name + "-child", name, null, Void.class).awaitResult();
          }
          context.step("notify", _ -> tracer.spanBuilder("call").startSpan().end());
          return null;
        };
    Span request = tracer.spanBuilder("request").startSpan();
    try (Worker _ = startInterceptedWorker(handler, new TracingInterceptor(openTelemetry));
        MailrunClient traced =
            MailrunClient.builder(createConnection())
                .headers(TracingInterceptor::captureHeaders)
                .build()) {
      traced.start(name, name, null);
      try (Scope _ = request.makeCurrent()) {
        traced.send(name, GO, 1);
      }
      awaitResult(name, Void.class);
    }

    List<SpanData> spans = exporter.getFinishedSpanItems();
    String requestId = request.getSpanContext().getSpanId();
    assertThat(spans)
        .allMatch(span -> span.getTraceId().equals(request.getSpanContext().getTraceId()))
        .extracting(
            SpanData::getName, SpanData::getParentSpanId, span -> span.getStatus().getStatusCode())
        .containsExactly(
            tuple(name + " book", requestId, StatusCode.ERROR),
            tuple(name + " book", requestId, StatusCode.UNSET),
            tuple("call", spans.getLast().getSpanId(), StatusCode.UNSET),
            tuple(name + " notify", requestId, StatusCode.UNSET));
    assertThat(spans.getLast().getAttributes().get(AttributeKey.stringKey("mailrun.run_id")))
        .isEqualTo(name + "-child");
  }

  @Test
  void metricsCountEachAttemptOnceAndNoWaitingHandler() throws Exception {
    var registry = new SimpleMeterRegistry();
    // This many entries make the handler block its thread at the wait, instead of unwinding.
    Workflow<Void, ?> handler =
        (context, _) -> {
          context.step("book", QUICK_RETRY, InterceptorTest::failFirstAttempt);
          IntStream.range(0, 150).forEach(index -> context.step("item-" + index, _ -> {}));
          return context.waitFor(GO).payload();
        };
    try (Worker _ = startInterceptedWorker(handler, new MetricsInterceptor(registry))) {
      client.start(name, name, null);
      waitForRun(name, run -> run.openWait().isPresent() && run.historyLength() > 150);
      assertThat(registry.get("mailrun.worker.active.handlers").longTaskTimer().activeTasks())
          .isZero();
      client.send(name, GO, 1);
      awaitResult(name, Integer.class);
    }
    assertThat(registry.get("mailrun.worker.steps").tag("step", "book").timers())
        .extracting(Timer::count)
        .containsExactly(1L, 1L);
    assertThat(registry.get("mailrun.worker.steps").tag("step", "(other)").timer().count())
        .isEqualTo(51);
    assertThat(
            registry
                .get("mailrun.worker.handlers")
                .tags("workflow", name, "outcome", "completed")
                .timer()
                .count())
        .isEqualTo(1);
    assertThat(registry.get("mailrun.worker.active.steps").longTaskTimer().activeTasks()).isZero();
  }

  @Test
  void interceptorsNestInOrderAndOnlyAStepSeesTheirExceptions() throws Exception {
    WorkerInterceptor outer =
        new WorkerInterceptor() {
          @Override
          public HandlerScope enterHandler(HandlerInfo handler) {
            return outcome -> effects.add(outcome.name());
          }

          @Override
          public Object interceptStep(StepContext step, Callable<Object> next) throws Exception {
            try {
              return next.call();
            } catch (IOException e) {
              throw new TerminalException("translated " + e.getMessage());
            }
          }
        };
    WorkerInterceptor inner =
        new WorkerInterceptor() {
          @Override
          public HandlerScope enterHandler(HandlerInfo handler) {
            throw new IllegalStateException("a broken interceptor");
          }

          @Override
          public Object interceptStep(StepContext step, Callable<Object> next) throws IOException {
            throw new IOException(step.runId());
          }
        };
    Workflow<Void, ?> handler =
        (context, _) -> {
          context.sleep(Duration.ofMillis(1));
          return context.step("book", String.class, _ -> "booked");
        };
    try (Worker _ = startInterceptedWorker(handler, outer, inner)) {
      client.start(name, name, null);
      assertThat(waitUntilStopped(name).failure().orElseThrow().message())
          .contains("translated " + name);
    }
    assertThat(effects).startsWith("SUSPENDED").endsWith("FAILED").containsOnlyOnce("FAILED");
  }

  @Test
  void handlersAndStepsHaveTheirRunInTheMdc() throws Exception {
    // The logger of the tests discards the MDC.
    MDCAdapter original = MDC.getMDCAdapter();
    Method setAdapter = MDC.class.getDeclaredMethod("setMDCAdapter", MDCAdapter.class);
    setAdapter.setAccessible(true);
    setAdapter.invoke(null, new BasicMDCAdapter());
    try {
      startRun(
          (context, _) -> {
            StepFunction<String> readMdc =
                _ -> MDC.get("mailrun.runId") + " " + MDC.get("mailrun.step");
            return String.join(
                ", ",
                context.step("inline", String.class, readMdc),
                context.step(
                    "pooled",
                    String.class,
                    StepOptions.DEFAULT.withAttemptTimeout(TestCluster.TIMEOUT),
                    readMdc),
                MDC.get("mailrun.workflow") + " " + MDC.get("mailrun.step"));
          });
      assertThat(awaitResult(name, String.class))
          .isEqualTo("%1$s inline, %1$s pooled, %1$s null".formatted(name));
    } finally {
      setAdapter.invoke(null, original);
    }
  }

  private static void failFirstAttempt(StepContext step) throws IOException {
    if (step.attempt() == 1) {
      throw new IOException("503");
    }
  }

  private Worker startInterceptedWorker(
      Workflow<Void, ?> handler, WorkerInterceptor... interceptors) {
    Worker.Builder builder =
        Worker.builder(createConnection())
            .register(WorkflowDefinition.of(name, Void.class, handler));
    List.of(interceptors).forEach(builder::interceptor);
    return builder.start();
  }
}
