package dev.mailrun.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.testkit.HistoryReplayer;
import dev.mailrun.testkit.TestEnvironment;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The examples of docs/guide/testing-workflows.md. */
class TestKitExampleTest {
  /** The output of {@code mailrun history --export} for a paid shipment that awaits customs. */
  private static final Path EXPORT_FILE = Path.of("src/test/resources/order-17.json");

  @Test
  void unpaidOrderIsCancelled() throws Exception {
    var environment = new TestEnvironment().register(ExampleWorkflows.SHIPMENT);
    MailrunClient client = environment.getClient();

    client.start("order-17", "shipment", ShipmentOrder.DEFAULT);
    environment.advanceTime(Duration.ofHours(24));

    ShipmentResult result = client.awaitResult("order-17", ShipmentResult.class, Duration.ZERO);
    assertThat(result.outcome()).isEqualTo("unpaid");
  }

  @Test
  void onlyCompatibleCodeTakesOverAnExportedRun() throws IOException {
    var withoutBooking =
        WorkflowDefinition.of(
            "shipment",
            ShipmentOrder.class,
            (context, order) -> {
              context.waitFor(ShipmentWorkflow.PAYMENT);
              return context.waitFor(ShipmentWorkflow.CUSTOMS).payload();
            });

    new HistoryReplayer(ExampleWorkflows.SHIPMENT).replay(EXPORT_FILE);
    assertThatThrownBy(() -> new HistoryReplayer(withoutBooking).replay(EXPORT_FILE))
        .hasMessageContaining("recorded step \"book-carrier\"");
  }
}
