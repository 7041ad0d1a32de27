package example.orders;

import static example.orders.OrderApplication.PAYMENT;

import dev.mailrun.sdk.workflow.TimedOut;
import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.spring.MailrunWorkflow;
import example.orders.OrderApplication.Item;
import java.time.Duration;
import java.util.List;

@MailrunWorkflow(name = "order")
public class OrderWorkflow implements Workflow<List<Item>, String> {
  private final Carrier carrier;

  public OrderWorkflow(Carrier carrier) {
    this.carrier = carrier;
  }

  @Override
  public String run(WorkflowContext context, List<Item> items) {
    return context.waitFor(PAYMENT, WaitOptions.timeout(Duration.ofDays(1))) instanceof TimedOut
        ? "unpaid"
        : context.step("book", String.class, step -> carrier.bookItems(items, step));
  }
}
