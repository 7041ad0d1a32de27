package example.shipments;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.mockito.ArgumentMatchers.any;
import static org.mockito.ArgumentMatchers.eq;
import static org.mockito.Mockito.verify;
import static org.mockito.Mockito.when;

import dev.mailrun.sdk.EncodedValue;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.IfUnclaimed;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.ReferenceId;
import dev.mailrun.spring.test.MailrunTest;
import dev.mailrun.testkit.TestEnvironment;
import example.shipments.ShipmentWorkflow.AddressChange;
import example.shipments.ShipmentWorkflow.AddressReply;
import example.shipments.ShipmentWorkflow.Order;
import example.shipments.ShipmentWorkflow.Shipment;
import example.shipments.ShipmentWorkflow.Status;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.test.context.bean.override.mockito.MockitoBean;

@MailrunTest
class ShipmentWorkflowTest {
  @Autowired private TestEnvironment environment;
  @Autowired private MailrunClient client;
  @MockitoBean private Carrier carrier;

  @BeforeEach
  void stubCarrier() {
    when(carrier.bookParcel(any(), any(), any())).thenReturn("T1");
  }

  @Test
  void scanThatPrecedesTheBookingReachesTheShipment() throws Exception {
    sendScan("{\"status\": \"DELIVERED\"}");

    startShipment();

    assertThat(getResult()).isEqualTo(new Shipment("T1", "1 Quay Road", Status.DELIVERED));
  }

  @Test
  void addressChangesUntilTheParcelIsOutForDelivery() {
    startShipment();

    assertThat(changeAddress("2 Mill Lane")).isEqualTo(new AddressReply(true, "2 Mill Lane"));
    sendScan("{\"status\": \"OUT_FOR_DELIVERY\"}");
    assertThat(changeAddress("3 Hill Street")).isEqualTo(new AddressReply(false, "2 Mill Lane"));

    verify(carrier).redirectParcel(eq("T1"), any(), any());
  }

  @Test
  void undeliveredParcelBecomesOverdue() throws Exception {
    startShipment();

    environment.advanceTime(ShipmentWorkflow.DELIVERY_TIMEOUT);

    assertThat(getResult().status()).isEqualTo(Status.OVERDUE);
    assertThat(client.describe("s-1").orElseThrow().labels()).containsEntry("status", "OVERDUE");
  }

  @Test
  void scanWithoutAStatusBecomesADeadLetter() throws Exception {
    startShipment();

    sendScan("{\"status\": null}");
    sendScan("{\"status\": \"DELIVERED\"}");

    assertThat(getResult().status()).isEqualTo(Status.DELIVERED);
    assertThat(client.listDeadLetters()).hasSize(1);
  }

  private void startShipment() {
    client.start("s-1", ShipmentWorkflow.NAME, new Order("acme", "1 Quay Road"));
  }

  /** Sends a scan as the Kafka connector does. */
  private void sendScan(String json) {
    var event = EventKey.of("scan", EncodedValue.class);
    var payload = EncodedValue.ofBytes(json.getBytes(UTF_8), "application/json");
    client.sendToKey("parcel/T1", event, payload, ReferenceId.generate(), IfUnclaimed.BUFFER);
  }

  private AddressReply changeAddress(String address) {
    return client
        .request(
            "s-1",
            ShipmentWorkflow.CHANGE_ADDRESS,
            new AddressChange(address),
            ReferenceId.generate(),
            AddressReply.class,
            Duration.ZERO)
        .reply()
        .value();
  }

  private Shipment getResult() throws Exception {
    return client.awaitResult("s-1", Shipment.class, Duration.ZERO);
  }
}
