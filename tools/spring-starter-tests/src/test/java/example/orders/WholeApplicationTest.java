package example.orders;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.spring.test.AutoConfigureTestEnvironment;
import io.micrometer.core.instrument.MeterRegistry;
import org.junit.jupiter.api.Test;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.boot.test.context.SpringBootTest;

@SpringBootTest(properties = "mailrun.token-file=missing.token")
@AutoConfigureTestEnvironment
final class WholeApplicationTest {
  @Test
  void controllerAndInterceptorsUseTheTestKit(
      @Autowired TraceController controller, @Autowired MeterRegistry registry) throws Exception {
    assertThat(controller.getTraceIdOfStep()).hasSize(32);

    assertThat(registry.get("mailrun.worker.steps").timer().count()).isEqualTo(1);
  }
}
