package dev.mailrun.bench.model;

import dev.mailrun.examples.JourneyWorkflow;
import dev.mailrun.examples.ShipmentWorkflow;
import java.util.Locale;

/** The standard workloads, which docs/reference/benchmark.md describes. */
public enum WorkloadKind {
  SHORT(ShipmentWorkflow.NAME, 256, ShipmentLedger.EVENTS_PER_RUN),
  LONG(JourneyWorkflow.NAME, 1_000, 50),
  LONG_PLAIN(JourneyWorkflow.PLAIN_NAME, 1_000, 50),
  WEBHOOK(JourneyWorkflow.NAME, 1_500, 50);

  private final String workflow;
  private final int payloadBytes;
  private final int meanEventCount;

  WorkloadKind(String workflow, int payloadBytes, int meanEventCount) {
    this.workflow = workflow;
    this.payloadBytes = payloadBytes;
    this.meanEventCount = meanEventCount;
  }

  public String getWorkflow() {
    return workflow;
  }

  public int getPayloadBytes() {
    return payloadBytes;
  }

  public int getMeanEventCount() {
    return meanEventCount;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
