package example.orders;

import dev.mailrun.sdk.EventKey;
import java.time.Duration;
import org.springframework.boot.autoconfigure.SpringBootApplication;

/** The application of the tests in this package. */
@SpringBootApplication(proxyBeanMethods = false)
public class OrderApplication {
  static final EventKey<Long> PAYMENT = EventKey.of("payment", Long.class);
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  public record Item(String name) {}
}
