package example.orders;

import static example.orders.OrderApplication.TIMEOUT;

import dev.mailrun.sdk.MailrunClient;
import java.util.UUID;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

@RestController
class TraceController {
  private final MailrunClient client;

  /** A test can delay a request with it. */
  volatile Runnable requestListener = () -> {};

  TraceController(MailrunClient client) {
    this.client = client;
  }

  @GetMapping("/trace")
  public String getTraceIdOfStep() throws Exception {
    requestListener.run();
    String runId = UUID.randomUUID().toString();
    client.start(runId, "trace", null);
    return client.awaitResult(runId, String.class, TIMEOUT);
  }
}
