package example.orders;

import static example.orders.OrderApplication.PAYMENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.mockito.ArgumentMatchers.any;
import static org.mockito.Mockito.verify;
import static org.mockito.Mockito.when;

import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.StartResult;
import dev.mailrun.spring.test.MailrunTest;
import dev.mailrun.testkit.TestEnvironment;
import example.orders.OrderApplication.Item;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.context.ApplicationContext;
import org.springframework.test.context.TestPropertySource;
import org.springframework.test.context.bean.override.mockito.MockitoBean;

@MailrunTest(OrderWorkflow.class)
@TestPropertySource(properties = "mailrun.token-file=missing.token")
final class SliceTest {
  @Autowired private ApplicationContext context;
  @Autowired private TestEnvironment environment;
  @Autowired private MailrunClient client;
  @MockitoBean private Carrier carrier;

  @BeforeEach
  void startOrder() {
    assertThat(client.start("order-1", "order", List.of(new Item("book"))))
        .isEqualTo(StartResult.STARTED);
  }

  @RepeatedTest(2)
  void eachTestBeginsWithAnEmptyEnvironment() throws Exception {
    assertThat(environment.getTime()).isEqualTo(TestEnvironment.DEFAULT_START_TIME);

    environment.advanceTime(Duration.ofDays(1));

    assertThat(client.awaitResult("order-1", String.class, Duration.ZERO)).isEqualTo("unpaid");
  }

  @Test
  void sliceHasOnlyTheListedWorkflowsAndTheirSupportingBeans() {
    assertThat(client.describe("order-1").orElseThrow().headers()).containsEntry("tenant", "acme");
    assertThat(context.getBeanNamesForType(TraceWorkflow.class)).isEmpty();
    assertThat(context.getBeanNamesForType(TraceController.class)).isEmpty();
    assertThat(context.getBeanNamesForType(MeterRegistry.class)).isEmpty();
  }

  @Nested
  final class PaidOrder {
    @Test
    void stepCallsTheMockOnce() throws Exception {
      when(carrier.bookItems(any(), any())).thenReturn("booked");

      client.send("order-1", PAYMENT, 950L);

      assertThat(client.awaitResult("order-1", String.class, Duration.ZERO)).isEqualTo("booked");
      verify(carrier).bookItems(any(), any());
    }
  }
}
