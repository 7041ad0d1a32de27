package dev.mailrun.examples;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.mailrun.sdk.workflow.WaitOptions;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The input of {@link ShipmentWorkflow}. Every field is optional, and others are ignored.
 *
 * @param paymentTimeoutMs 24 hours by default
 * @param paymentDeadline in milliseconds since the epoch; takes precedence over the timeout
 * @param customsTimeoutMs no timeout by default
 * @param deliveryTimeoutMs no timeout by default
 * @param key a key that the run claims first, so that senders can use it in place of the run ID
 */
@JsonIgnoreProperties(ignoreUnknown = true)
public record ShipmentOrder(
    @Nullable Long paymentTimeoutMs,
    @Nullable Long paymentDeadline,
    @Nullable Long customsTimeoutMs,
    @Nullable Long deliveryTimeoutMs,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String key) {
  public static final ShipmentOrder DEFAULT = new ShipmentOrder(null, null, null, null);

  /** Creates an order without a key. */
  public ShipmentOrder(
      @Nullable Long paymentTimeoutMs,
      @Nullable Long paymentDeadline,
      @Nullable Long customsTimeoutMs,
      @Nullable Long deliveryTimeoutMs) {
    this(paymentTimeoutMs, paymentDeadline, customsTimeoutMs, deliveryTimeoutMs, null);
  }

  public ShipmentOrder withKey(String newKey) {
    return new ShipmentOrder(
        paymentTimeoutMs, paymentDeadline, customsTimeoutMs, deliveryTimeoutMs, newKey);
  }

  WaitOptions paymentWait() {
    if (paymentDeadline != null) {
      return WaitOptions.deadline(Instant.ofEpochMilli(paymentDeadline));
    }
    return paymentTimeoutMs == null
        ? WaitOptions.timeout(Duration.ofHours(24))
        : toWaitOptions(paymentTimeoutMs);
  }

  WaitOptions customsWait() {
    return toWaitOptions(customsTimeoutMs);
  }

  WaitOptions deliveryWait() {
    return toWaitOptions(deliveryTimeoutMs);
  }

  private static WaitOptions toWaitOptions(@Nullable Long timeoutMs) {
    return timeoutMs == null
        ? WaitOptions.NO_TIMEOUT
        : WaitOptions.timeout(Duration.ofMillis(timeoutMs));
  }
}
