package example.orders;

import dev.mailrun.sdk.workflow.StepContext;
import example.orders.OrderApplication.Item;
import java.util.List;
import org.springframework.stereotype.Component;

@Component
public class Carrier {
  public String bookItems(List<Item> items, StepContext step) throws InterruptedException {
    return items.getFirst().name() + " for " + step.headers().get("tenant");
  }
}
