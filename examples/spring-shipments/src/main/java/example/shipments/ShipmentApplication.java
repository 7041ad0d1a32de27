package example.shipments;

import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;

/** Serves the shipment API, and hosts {@link ShipmentWorkflow}. */
@SpringBootApplication
public class ShipmentApplication {
  public static void main(String[] arguments) {
    SpringApplication.run(ShipmentApplication.class, arguments);
  }
}
