package example.shipments;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.spring.test.AutoConfigureTestEnvironment;
import dev.mailrun.testkit.TestEnvironment;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.boot.test.context.SpringBootTest;
import org.springframework.boot.webmvc.test.autoconfigure.AutoConfigureMockMvc;
import org.springframework.http.MediaType;
import org.springframework.test.web.servlet.assertj.MockMvcTester;
import org.springframework.test.web.servlet.assertj.MvcTestResult;

@SpringBootTest
@AutoConfigureMockMvc
@AutoConfigureTestEnvironment
class ShipmentControllerTest {
  @Autowired private MockMvcTester mvc;
  @Autowired private TestEnvironment environment;

  @BeforeEach
  void createFirstShipment() {
    assertThat(putShipment("s-1", "acme")).hasStatus(201);
  }

  @Test
  void creationIsIdempotentAndValidated() {
    assertThat(putShipment("s-1", "acme")).hasStatus(200);
    assertThat(putShipment("s-1", "globex")).hasStatus(409);
    assertThat(putShipment("s-2", "")).hasStatus(400);
  }

  @Test
  void listHasTheShipmentsOfOneCustomer() {
    assertThat(putShipment("s-2", "globex")).hasStatus(201);

    assertThat(mvc.get().uri("/shipments?customer=acme"))
        .bodyJson()
        .isStrictlyEqualTo("[{\"id\": \"s-1\", \"status\": \"BOOKED\"}]");
  }

  @Test
  void repeatedRequestGetsTheReplyAfterAWorkerOutage() {
    environment.pauseHandlers();
    assertThat(postAddress("s-1", "2 Mill Lane")).hasStatus(503);
    environment.resumeHandlers();

    assertThat(postAddress("s-1", "2 Mill Lane"))
        .bodyJson()
        .isStrictlyEqualTo("{\"changed\": true, \"address\": \"2 Mill Lane\"}");
    assertThat(postAddress("s-1", "3 Hill Street")).hasStatus(409);
    assertThat(postAddress("s-2", "2 Mill Lane")).hasStatus(404);
  }

  private MvcTestResult putShipment(String id, String customer) {
    return mvc.put()
        .uri("/shipments/{id}", id)
        .contentType(MediaType.APPLICATION_JSON)
        .content("{\"customer\": \"%s\", \"address\": \"1 Quay Road\"}".formatted(customer))
        .exchange();
  }

  private MvcTestResult postAddress(String id, String address) {
    return mvc.post()
        .uri("/shipments/{id}/address", id)
        .header("Idempotency-Key", "change-1")
        .contentType(MediaType.APPLICATION_JSON)
        .content("{\"address\": \"%s\"}".formatted(address))
        .exchange();
  }
}
