package dev.mailrun.verification.workload;

import dev.mailrun.sdk.ChangeOptions;
import dev.mailrun.sdk.ChangePage;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.OutcomeUnknownException;
import dev.mailrun.sdk.RequestRefusedException;
import dev.mailrun.sdk.RunChange;
import dev.mailrun.verification.order.OrderDriver;
import dev.mailrun.verification.order.OrderEnvironment;
import dev.mailrun.verification.order.OrderWorkflow;
import dev.mailrun.verification.trace.OrderTrace;
import dev.mailrun.verification.trace.TraceRecord;
import dev.mailrun.verification.trace.TraceWriter;
import dev.mailrun.verification.trace.TrueTime;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Drives orders that use many features together, and follows their changes in the feed. */
final class CombinedScenario implements OrderEnvironment {
  private final MailrunClient client;
  private final TraceWriter trace;
  private final String runIdPrefix;
  private final Duration timeout;
  private volatile @Nullable String cursor;

  /** The ID of each order is {@code runIdPrefix} and a number. */
  CombinedScenario(MailrunClient client, TraceWriter trace, String runIdPrefix, Duration timeout) {
    this.client = client;
    this.trace = trace;
    this.runIdPrefix = runIdPrefix;
    this.timeout = timeout;
  }

  void driveOrder(String orderId) throws InterruptedException {
    OrderTrace.Builder order = OrderDriver.drawTrace(orderId, this);
    var driver = new OrderDriver(this, order);
    for (OrderDriver.Phase phase : OrderDriver.Phase.values()) {
      driver.runPhase(phase);
    }
    trace.append(TraceRecord.newBuilder().setRunId(orderId).setOrder(order));
  }

  /** Records the changes after the cursor. Returns false if a read has failed before the end. */
  boolean tryReadChanges() throws InterruptedException {
    try {
      ChangePage page;
      do {
        page = client.readChanges(cursor, ChangeOptions.ALL);
        page.changes().forEach(this::recordChange);
        cursor = page.cursor();
      } while (page.hasMore());
      return true;
    } catch (RequestRefusedException | OutcomeUnknownException _) {
      // The checker reports the changes that no later read gets.
      return false;
    }
  }

  void readRemainingChanges() throws InterruptedException {
    long endMillis = getTimeMillis() + timeout.toMillis();
    while (!tryReadChanges() && getTimeMillis() < endMillis) {
      sleep(Duration.ofMillis(250));
    }
  }

  private void recordChange(RunChange change) {
    String orderId = change.runId().split("/", 2)[0];
    boolean isOfChild = change.runId().equals(OrderWorkflow.formatChildId(orderId));
    if (orderId.startsWith(runIdPrefix) && (isOfChild || change.runId().equals(orderId))) {
      TraceRecord.Builder record = TraceRecord.newBuilder().setRunId(orderId);
      record
          .getOrderBuilder()
          .addChangesBuilder()
          .setIsOfChild(isOfChild)
          .setKind(change.action().orElse(change.type().name().toLowerCase(Locale.ROOT)))
          .setLabel(change.labels().getOrDefault(OrderWorkflow.LABEL, ""));
      trace.append(record);
    }
  }

  @Override
  public MailrunClient getClient() {
    return client;
  }

  @Override
  public RandomGenerator getRandom() {
    return ThreadLocalRandom.current();
  }

  @Override
  public long getTimeMillis() {
    return TrueTime.getMillis();
  }

  @Override
  public void sleep(Duration duration) throws InterruptedException {
    Thread.sleep(duration);
  }

  @Override
  public Duration getTimeout() {
    return timeout;
  }
}
