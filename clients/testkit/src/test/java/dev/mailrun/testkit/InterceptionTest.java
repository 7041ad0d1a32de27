package dev.mailrun.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.interceptor.WorkerInterceptor;
import dev.mailrun.sdk.workflow.StepContext;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;

class InterceptionTest {
  private static final EventKey<String> PAYMENT = EventKey.of("payment", String.class);

  @Test
  void anInterceptorSeesEachStepOnceWithTheHeadersOfItsEvent() {
    List<String> calls = new ArrayList<>();
    Workflow<Void, String> handler =
        (context, input) -> {
          context.step("reserve", step -> {});
          context.waitFor(PAYMENT);
          context.step("ship", step -> {});
          context.waitFor(PAYMENT);
          context.step("refund", step -> {});
          return "done";
        };
    var environment =
        new TestEnvironment()
            .register(WorkflowDefinition.of("order", Void.class, handler))
            .addInterceptor(
                new WorkerInterceptor() {
                  @Override
                  public Object interceptStep(StepContext step, Callable<Object> next)
                      throws Exception {
                    calls.add(step.stepName() + " " + step.headers());
                    return next.call();
                  }
                });
    MailrunClient client = environment.getClient();

    client.withHeaders(Map.of("from", "shop")).start("order-1", "order", null);
    client.withHeaders(Map.of("from", "bank")).send("order-1", PAYMENT, "first");
    client.send("order-1", PAYMENT, "second");

    assertThat(calls)
        .containsExactly("reserve {from=shop}", "ship {from=bank}", "refund {from=shop}");
  }
}
