package example.orders;

import dev.mailrun.spring.HeaderSource;
import java.util.Map;
import org.springframework.stereotype.Component;

@Component
class TenantHeaders implements HeaderSource {
  @Override
  public Map<String, String> getHeaders() {
    return Map.of("tenant", "acme");
  }
}
