package dev.mailrun.bench.model;

import dev.mailrun.examples.JourneyWorkflow;
import dev.mailrun.examples.ShipmentWorkflow;
import java.util.Locale;

/** The standard workloads, which docs/benchmark.md describes. */
public enum WorkloadKind {
  SHORT(ShipmentWorkflow.NAME, 256),
  LONG(JourneyWorkflow.NAME, 1_000),
  LONG_PLAIN(JourneyWorkflow.PLAIN_NAME, 1_000),
  WEBHOOK(JourneyWorkflow.NAME, 1_500);

  private final String workflow;
  private final int payloadBytes;

  WorkloadKind(String workflow, int payloadBytes) {
    this.workflow = workflow;
    this.payloadBytes = payloadBytes;
  }

  public String getWorkflow() {
    return workflow;
  }

  public int getPayloadBytes() {
    return payloadBytes;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
