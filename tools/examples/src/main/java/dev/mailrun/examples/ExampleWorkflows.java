package dev.mailrun.examples;

import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.time.InstantSource;
import java.util.List;

/** The workflows that {@code mailrun worker} hosts. */
public final class ExampleWorkflows {
  public static final WorkflowDefinition<ShipmentOrder> SHIPMENT =
      WorkflowDefinition.of(ShipmentWorkflow.NAME, ShipmentOrder.class, new ShipmentWorkflow());

  public static final WorkflowDefinition<WaitSequenceWorkflow.Input> WAIT_SEQUENCE =
      WorkflowDefinition.of(
          WaitSequenceWorkflow.NAME, WaitSequenceWorkflow.Input.class, new WaitSequenceWorkflow());

  public static final WorkflowDefinition<ScriptWorkflow.Input> SCRIPT =
      WorkflowDefinition.of(ScriptWorkflow.NAME, ScriptWorkflow.Input.class, new ScriptWorkflow());

  /** Scans that arrive after the delivery are of no interest, so they are not dead letters. */
  public static final WorkflowDefinition<TrackingResult> TRACKING =
      WorkflowDefinition.of(TrackingWorkflow.NAME, TrackingResult.class, new TrackingWorkflow())
          .discardUnread(TrackingWorkflow.SCAN);

  public static final WorkflowDefinition<Void> JOURNEY =
      new JourneyWorkflow(InstantSource.system()).defineRecordedLoop();

  public static final WorkflowDefinition<Void> PLAIN_JOURNEY =
      new JourneyWorkflow(InstantSource.system()).definePlainLoop();

  public static final WorkflowDefinition<PipelineWorkflow.Input> PIPELINE =
      WorkflowDefinition.of(
          PipelineWorkflow.NAME, PipelineWorkflow.Input.class, new PipelineWorkflow());

  public static final List<WorkflowDefinition<?>> ALL =
      List.of(SHIPMENT, WAIT_SEQUENCE, SCRIPT, TRACKING, JOURNEY, PLAIN_JOURNEY, PIPELINE);

  private ExampleWorkflows() {}
}
