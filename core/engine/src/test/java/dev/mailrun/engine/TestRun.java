package dev.mailrun.engine;

import static dev.mailrun.engine.Commands.createCommit;
import static dev.mailrun.engine.Commands.createEntry;
import static dev.mailrun.engine.Commands.createPayload;
import static dev.mailrun.engine.Commands.createSend;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.cache.RunHandle;
import dev.mailrun.engine.context.DeliveryRules;
import dev.mailrun.engine.outbox.Delivery;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.AcknowledgeDeadLetter;
import dev.mailrun.protocol.CancelRun;
import dev.mailrun.protocol.CloseMailboxEntry;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.CompleteDelivery;
import dev.mailrun.protocol.DescribeRun;
import dev.mailrun.protocol.EventState;
import dev.mailrun.protocol.ExpireWait;
import dev.mailrun.protocol.FailTask;
import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.GetEvent;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.ListEvents;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.PurgeRun;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ReadHistory;
import dev.mailrun.protocol.ResendDeadLetter;
import dev.mailrun.protocol.ResumeRun;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.SendEventEntry;
import dev.mailrun.protocol.StartChildEntry;
import dev.mailrun.protocol.StartRun;
import dev.mailrun.protocol.Task;
import dev.mailrun.protocol.TerminateRun;
import dev.mailrun.protocol.UnreadEventPolicy;
import dev.mailrun.protocol.WaitEntry;
import java.util.ArrayList;
import java.util.List;

/** The commands and queries of one run ID, as a client, a worker or the leader issues them. */
public record TestRun(TestPartition partition, String runId) {
  public CommandResult apply(Command.Builder command) {
    return partition.apply(command.setRunId(runId).build());
  }

  public CommandResult start(StartRun.Builder start) {
    return apply(Command.newBuilder().setStart(start));
  }

  public CommandResult send(SendEvent.Builder send) {
    return apply(Command.newBuilder().setSend(send));
  }

  public CommandResult send(String name, String referenceId) {
    return send(createSend(name, referenceId));
  }

  public CommandResult cancel() {
    return apply(
        Command.newBuilder().setCancel(CancelRun.newBuilder().setReason("order withdrawn")));
  }

  public CommandResult terminate() {
    return apply(Command.newBuilder().setTerminate(TerminateRun.getDefaultInstance()));
  }

  public CommandResult resume() {
    return apply(Command.newBuilder().setResume(ResumeRun.getDefaultInstance()));
  }

  public CommandResult expire() {
    return apply(Command.newBuilder().setExpire(ExpireWait.getDefaultInstance()));
  }

  public CommandResult purge() {
    return apply(Command.newBuilder().setPurge(PurgeRun.getDefaultInstance()));
  }

  public CommandResult acknowledge(long sequence) {
    return apply(
        Command.newBuilder()
            .setAcknowledgeDeadLetter(AcknowledgeDeadLetter.newBuilder().setSequence(sequence)));
  }

  /** Sets the fencing fields to the run's current values. */
  public CommitTask.Builder addFence(CommitTask.Builder commit) {
    RunDescription run = describe();
    return commit
        .setInstanceId(run.getInstanceId())
        .setGeneration(run.getGeneration() + run.getResetCount())
        .setPosition(run.getHistoryLength());
  }

  public CommandResult commit(CommitTask.Builder commit) {
    return apply(Command.newBuilder().setCommit(addFence(commit)));
  }

  public CommandResult openWait(WaitEntry.Builder wait) {
    return commit(createCommit(createEntry(wait)));
  }

  public CommandResult closeMailbox() {
    return commit(
        createCommit(
            HistoryEntry.newBuilder()
                .setCloseMailbox(CloseMailboxEntry.getDefaultInstance())
                .build()));
  }

  public CommandResult complete() {
    return commit(createCommit().setComplete(createPayload("the result")));
  }

  public CommandResult fail() {
    return commit(createCommit().setFail(Failure.newBuilder().setMessage("the step failed")));
  }

  public CommandResult resend(ResendDeadLetter.Builder resend) {
    return apply(Command.newBuilder().setResendDeadLetter(resend));
  }

  public CommandResult continueAsNew() {
    return commit(createCommit().setContinueAsNew(createPayload("the next input")));
  }

  public CommandResult setUnreadEventPolicy(String followUpWorkflow, String... discardedNames) {
    var policy =
        UnreadEventPolicy.newBuilder()
            .setFollowUpWorkflow(followUpWorkflow)
            .addAllDiscardedNames(List.of(discardedNames));
    return commit(createCommit().setUnreadEventPolicy(policy));
  }

  public CommandResult startChild(String childRunId) {
    var child =
        StartChildEntry.newBuilder()
            .setRunId(childRunId)
            .setWorkflow("leg")
            .setInput(createPayload("child input"));
    return commit(createCommit(HistoryEntry.newBuilder().setStartChild(child).build()));
  }

  public CommandResult sendToRun(String receiverRunId, String name) {
    var send =
        SendEventEntry.newBuilder()
            .setRunId(receiverRunId)
            .setName(name)
            .setPayload(createPayload("from a run"));
    return commit(createCommit(HistoryEntry.newBuilder().setSendEvent(send).build()));
  }

  public CommandResult failTask(boolean park) {
    RunDescription run = describe();
    return apply(
        Command.newBuilder()
            .setFailTask(
                FailTask.newBuilder()
                    .setInstanceId(run.getInstanceId())
                    .setGeneration(run.getGeneration() + run.getResetCount())
                    .setPosition(run.getHistoryLength())
                    .setCause(Failure.newBuilder().setMessage("handler crashed"))
                    .setPark(park)));
  }

  /** Returns the next delivery, which may be a lookup. */
  public Delivery peekDelivery() {
    return partition.callPinned(runId, partition.engine::getNextDelivery);
  }

  /** Returns the next delivery that has commands, once the lookups before it are recorded. */
  public Delivery getNextDelivery() {
    Delivery delivery = peekDelivery();
    while (delivery != null && delivery.lookup() != null) {
      lookUpReceiver(partition);
      delivery = peekDelivery();
    }
    return delivery;
  }

  /** Records the answer of {@code destination} to the pending lookup. */
  public void lookUpReceiver(TestPartition destination) {
    Delivery delivery = peekDelivery();
    Query lookup = delivery.lookup();
    CommandResult receiver =
        destination.getRun(lookup.getRunId()).query(lookup.toBuilder()).getReceiver();
    assertThat(partition.apply(delivery.createBinding(runId, receiver)).getCode())
        .isEqualTo(RESULT_CODE_OK);
  }

  public CommandResult completeDelivery(Delivery delivery, CommandResult answer) {
    return apply(
        Command.newBuilder()
            .setCompleteDelivery(
                CompleteDelivery.newBuilder()
                    .setInstanceId(delivery.instanceId())
                    .setDeliveryId(delivery.deliveryId())
                    .setResult(answer)));
  }

  /** Delivers the first outbox message, which its sender must repeat if it is fenced. */
  public void deliverNext() {
    if (DeliveryRules.isFenced(deliverNextWithoutRetry())) {
      deliverNext();
    }
  }

  /** Like {@link #deliverNext}, but the sender may end a fenced delivery as unknown. */
  public void deliverNextIfPending() {
    if (peekDelivery() != null && DeliveryRules.isFenced(deliverNextWithoutRetry())) {
      deliverNextIfPending();
    }
  }

  /**
   * Delivers the first outbox message twice, as after a failover, and records the second answer.
   */
  private CommandResult deliverNextWithoutRetry() {
    long deliveryId = peekDelivery().deliveryId();
    if (peekDelivery().lookup() != null) {
      lookUpReceiver(partition);
    }
    Delivery delivery = peekDelivery();
    if (delivery == null || delivery.deliveryId() != deliveryId) {
      // The lookup has refused the message.
      return CommandResult.getDefaultInstance();
    }
    partition.apply(delivery.command());
    partition.now++;
    CommandResult answer = partition.apply(delivery.command());
    assertThat(completeDelivery(delivery, answer).getCode()).isEqualTo(RESULT_CODE_OK);
    return answer;
  }

  public Task.Builder buildTask(int cachedGeneration, int cachedPosition) {
    return partition.callPinned(
        runId, handle -> partition.engine.buildTask(handle, cachedGeneration, cachedPosition));
  }

  public long getDueTime(Table index) {
    return partition.callPinned(runId, handle -> handle.getDueTime(index));
  }

  public boolean exists() {
    return partition.callPinned(runId, RunHandle::exists);
  }

  public QueryResult query(Query.Builder query) {
    return partition.callPinned(
        runId, handle -> partition.engine.query(handle, query.setRunId(runId).build()));
  }

  public RunDescription describe() {
    return query(Query.newBuilder().setDescribe(DescribeRun.getDefaultInstance())).getRun();
  }

  public MailboxEvent getEvent(long sequence) {
    return query(Query.newBuilder().setGetEvent(GetEvent.newBuilder().setSequence(sequence)))
        .getEvents(0);
  }

  public List<MailboxEvent> listEvents() {
    List<MailboxEvent> events = new ArrayList<>();
    QueryResult page;
    do {
      page =
          query(
              Query.newBuilder()
                  .setListEvents(
                      ListEvents.newBuilder().setAfterSequence(events.size()).setLimit(7)));
      events.addAll(page.getEventsList());
    } while (page.getHasMore());
    return events;
  }

  public List<EventState> getEventStates() {
    return listEvents().stream().map(MailboxEvent::getState).toList();
  }

  public List<HistoryEntry> readHistory() {
    List<HistoryEntry> history = new ArrayList<>();
    QueryResult page;
    do {
      page =
          query(
              Query.newBuilder()
                  .setReadHistory(
                      ReadHistory.newBuilder()
                          .setFromPosition(history.size())
                          .setLimit(5)
                          .setIncludePayloads(true)));
      history.addAll(page.getHistoryList());
    } while (page.getHasMore());
    return history;
  }

  public WaitEntry getLastWait() {
    return readHistory().getLast().getWait();
  }

  public List<Long> getLastSequences() {
    return getLastWait().getEventsList().stream().map(MailboxEvent::getSequence).toList();
  }
}
