package dev.mailrun.sidecar;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mailrun.sdk.workflow.StepContext;
import dev.mailrun.sidecar.HostConnection.Channel;

/** Tells the host what a Java step would see in its context and its thread's interrupt status. */
final class StepSignalSender {
  private final StepContext step;
  private boolean isCancellationRequested;
  private boolean isAborted;
  private boolean isInterrupted;

  StepSignalSender(StepContext step) {
    this.step = step;
  }

  ObjectNode addSignals(ObjectNode message) {
    isCancellationRequested = step.isCancellationRequested();
    isAborted = step.isAborted();
    return message
        .put("cancellationRequested", isCancellationRequested)
        .put("aborted", isAborted)
        .put("interrupted", isInterrupted);
  }

  void sendChanges(Channel channel, boolean hasNewInterrupt) {
    isInterrupted |= hasNewInterrupt;
    if (hasNewInterrupt
        || isCancellationRequested != step.isCancellationRequested()
        || isAborted != step.isAborted()) {
      channel.send(addSignals(Message.createNode("signal")));
    }
  }
}
