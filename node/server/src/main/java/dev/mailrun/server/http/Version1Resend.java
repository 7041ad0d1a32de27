package dev.mailrun.server.http;

import dev.mailrun.protocol.AcknowledgeDeadLetter;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.DeadLetterCause;
import dev.mailrun.protocol.EventState;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.OutboxReferenceIds;
import dev.mailrun.protocol.ResendDeadLetter;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.SendEvent;
import io.netty.handler.codec.http.HttpResponseStatus;

/**
 * Re-sends a dead letter while the cluster has nodes of release 0.1.0, which lack {@link
 * ResendDeadLetter}. Like them, it sends the event under its own reference ID and then acknowledges
 * it, so the request can be repeated on a node of either release.
 */
record Version1Resend(RunService runs, Exchange exchange, ResendDeadLetter request) {
  void start() {
    runs.query(
        RunQueryRoutes.createEventQuery(exchange),
        ResultCallbacks.onQuerySuccess(exchange, result -> sendEvent(result.getEvents(0))));
  }

  private void sendEvent(MailboxEvent letter) {
    checkLetter(letter);
    String referenceId =
        request.getReferenceId().isEmpty() ? letter.getReferenceId() : request.getReferenceId();
    SendEvent.Builder send =
        SendEvent.newBuilder()
            .setName(request.getName().isEmpty() ? letter.getName() : request.getName())
            .setReferenceId(referenceId)
            .setIsVersion1Resend(
                referenceId.equals(letter.getReferenceId())
                    && OutboxReferenceIds.isReserved(referenceId))
            .setPayload(RunQueryRoutes.requirePayload(letter));
    if (!request.getStartWorkflow().isEmpty()) {
      send.getStartBuilder().setWorkflow(request.getStartWorkflow());
    }
    runs.submit(
        Command.newBuilder().setRunId(request.getTargetRunId()).setSend(send).build(),
        exchange.guard(result -> acknowledgeIfStored(result, referenceId)));
  }

  private void checkLetter(MailboxEvent letter) {
    if (letter.getState() != EventState.EVENT_STATE_DEAD_LETTER) {
      throw Problem.fromResult(
          ResultCode.RESULT_CODE_EVENT_NOT_FOUND,
          "The run has no dead letter with sequence " + letter.getSequence());
    }
    // The run is closed, and would answer its own event as a duplicate.
    if (request.getTargetRunId().equals(exchange.getPathParameter("{runId}"))) {
      throw Problem.fromResult(ResultCode.RESULT_CODE_RUN_CLOSED, "The target run is closed");
    }
    if (!letter.getDeadLetter().getResentToRunId().isEmpty()) {
      throw Problem.fromResult(
          ResultCode.RESULT_CODE_UNAVAILABLE, "This node has an outdated cluster map");
    }
    if (!request.getForce()
        && letter.getDeadLetter().getCause() != DeadLetterCause.DEAD_LETTER_CAUSE_UNREAD) {
      throw Problem.fromResult(
          ResultCode.RESULT_CODE_FORCE_REQUIRED,
          "A handler received the event, so it may have had effects. Set force to re-send it");
    }
  }

  private void acknowledgeIfStored(CommandResult sent, String referenceId) {
    if (sent.getConflict()) {
      throw new Problem(
          HttpResponseStatus.CONFLICT,
          "reference_conflict",
          "The target run has a different event with this reference ID; give another referenceId");
    }
    Response response = SendRoutes.describeSend(sent, referenceId);
    if (sent.getCode() != ResultCode.RESULT_CODE_ACCEPTED
        && sent.getCode() != ResultCode.RESULT_CODE_DUPLICATE) {
      exchange.respond(response);
      return;
    }
    runs.submit(
        RunCommandRoutes.createCommand(exchange)
            .setAcknowledgeDeadLetter(
                AcknowledgeDeadLetter.newBuilder().setSequence(request.getSequence()))
            .build(),
        exchange.guard(
            acknowledged -> {
              // The target has the event, so a failure must not read as a refusal.
              if (acknowledged.getCode() != ResultCode.RESULT_CODE_OK) {
                throw Problem.fromResult(ResultCode.RESULT_CODE_UNKNOWN, "");
              }
              exchange.respond(response);
            }));
  }
}
