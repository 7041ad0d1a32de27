package dev.mailrun.observability;

import dev.mailrun.sdk.interceptor.WorkerInterceptor;
import dev.mailrun.sdk.workflow.StepContext;
import io.opentelemetry.api.OpenTelemetry;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.api.trace.propagation.W3CTraceContextPropagator;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.Scope;
import io.opentelemetry.context.propagation.TextMapGetter;
import io.opentelemetry.context.propagation.TextMapPropagator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/**
 * Continues the trace of a send or a start in the steps that follow it, with a span for each
 * attempt. A replay creates no span.
 *
 * <pre>{@code
 * MailrunClient.builder(connection).headers(TracingInterceptor::captureHeaders).build();
 * Worker.builder(connection).interceptor(new TracingInterceptor(openTelemetry));
 * }</pre>
 */
public final class TracingInterceptor implements WorkerInterceptor {
  /**
   * Not the application's propagators: the HTTP API passes this format, and baggage may not fit.
   */
  private static final TextMapPropagator PROPAGATOR = W3CTraceContextPropagator.getInstance();

  private static final TextMapGetter<Map<String, String>> GETTER =
      new TextMapGetter<>() {
        @Override
        public Iterable<String> keys(Map<String, String> headers) {
          return headers.keySet();
        }

        @Override
        public @Nullable String get(@Nullable Map<String, String> headers, String name) {
          return headers == null ? null : headers.get(name);
        }
      };

  /** The length that W3C Trace Context asks to propagate. A longer value could refuse the send. */
  private static final int MAX_HEADER_LENGTH = 512;

  private final Tracer tracer;

  /** Creates an interceptor whose spans go to {@code openTelemetry}. */
  public TracingInterceptor(OpenTelemetry openTelemetry) {
    tracer = openTelemetry.getTracer("dev.mailrun");
  }

  /** Returns the headers that identify the current span, or none if there is no span. */
  public static Map<String, String> captureHeaders() {
    Map<String, String> headers = new HashMap<>();
    PROPAGATOR.inject(Context.current(), null, (unused, name, value) -> headers.put(name, value));
    headers.values().removeIf(value -> value.length() > MAX_HEADER_LENGTH);
    return headers;
  }

  @Override
  public @Nullable Object interceptStep(StepContext step, Callable<@Nullable Object> next)
      throws Exception {
    Span span =
        tracer
            .spanBuilder(step.workflow() + " " + step.stepName())
            .setSpanKind(SpanKind.CONSUMER)
            .setParent(PROPAGATOR.extract(Context.root(), step.headers(), GETTER))
            .setAttribute("mailrun.run_id", step.runId())
            .setAttribute("mailrun.workflow", step.workflow())
            .setAttribute("mailrun.step", step.stepName())
            .setAttribute("mailrun.attempt", step.attempt())
            .startSpan();
    try (Scope unused = span.makeCurrent()) {
      return next.call();
    } catch (Exception | Error e) {
      span.recordException(e)
          .setStatus(StatusCode.ERROR)
          .setAttribute("error.type", e.getClass().getName());
      throw e;
    } finally {
      span.end();
    }
  }
}
