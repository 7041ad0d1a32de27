package dev.mailrun.simulator.key;

import dev.mailrun.engine.restore.RunRowReader;
import dev.mailrun.protocol.AcknowledgeDeadLetter;
import dev.mailrun.protocol.BackupChunk;
import dev.mailrun.protocol.ClusterSettings;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.DeadLetter;
import dev.mailrun.protocol.DescribeRun;
import dev.mailrun.protocol.GetEvent;
import dev.mailrun.protocol.KeyDescription;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.ListDeadLetters;
import dev.mailrun.protocol.ListEvents;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ReadKeyReferences;
import dev.mailrun.protocol.ResendDeadLetter;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.TerminateRun;
import dev.mailrun.simulator.cluster.SimulatedCluster;
import dev.mailrun.simulator.cluster.SimulatedNode;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.workload.Operator;
import dev.mailrun.verification.key.KeyChecker;
import dev.mailrun.verification.key.KeyHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Waits until the runs and keys of a {@link KeyWorkload} are at rest, and reads their events. */
public final class KeyAudit {
  private static final String RECEIVER_ID = "dead-letter-receiver";

  private final SimulatedCluster cluster;
  private final Operator operator;
  private final KeyWorkload workload;

  public KeyAudit(SimulatedCluster cluster, Operator operator, KeyWorkload workload) {
    this.cluster = cluster;
    this.operator = operator;
    this.workload = workload;
  }

  public void waitUntilRunsClose() {
    cluster.waitUntil("every request is answered", workload::isIdle, Operator.TIMEOUT);
    for (String runId : workload.listRunIds()) {
      cluster.waitUntil(
          runId + " closes",
          () -> operator.describeRun(runId).getClosedAt() != 0,
          Operator.TIMEOUT);
    }
  }

  /** Returns the dead letters of keys. */
  public List<DeadLetter> listDeadLetters() {
    return listAllDeadLetters().stream()
        .filter(letter -> Keys.isRecordId(letter.getRunId()))
        .toList();
  }

  /** Lets the members expire. Until they do, their keys keep the reference IDs of their events. */
  public void acknowledgeDeadLettersOfRuns() {
    acknowledgeDeadLetters(listAllDeadLetters().stream());
  }

  /** An event expires at its own timeout, although an earlier one stays buffered for longer. */
  public void checkLowerBufferTimeout() {
    String key = "unclaimed";
    for (int timeoutMillis : List.of(30_000, 2_000, 10_000)) {
      operator.changeSettings(ClusterSettings.newBuilder().setKeyBufferTimeoutMs(timeoutMillis));
      var send =
          SendEvent.newBuilder()
              .setName(KeyWorkflows.SCAN)
              .setReferenceId("after-" + timeoutMillis);
      operator.submitCommand(Keys.createSend(key, send, true), _ -> {});
      cluster.waitUntil("the event is buffered", operator::isIdle, Operator.TIMEOUT);
    }
    cluster.waitUntil(
        "a buffered event expires", () -> !listDeadLetters().isEmpty(), Operator.TIMEOUT);
    if (!listDeadLetters().getFirst().getEvent().getReferenceId().equals("after-2000")) {
      throw new Violation(
          "KEY-9", "the first dead letter is not that of the lower timeout: " + listDeadLetters());
    }
    cluster.waitUntil("all events expire", () -> listDeadLetters().size() == 3, Operator.TIMEOUT);
    acknowledgeDeadLetters(listDeadLetters().stream());
  }

  private List<DeadLetter> listAllDeadLetters() {
    List<DeadLetter> letters = new ArrayList<>();
    QueryResult page = QueryResult.getDefaultInstance();
    do {
      page =
          operator.executeQuery(
              Query.newBuilder()
                  .setListDeadLetters(ListDeadLetters.newBuilder().setCursor(page.getNextCursor()))
                  .build());
      letters.addAll(page.getDeadLettersList());
    } while (page.hasNextCursor());

    return letters;
  }

  /** Checks {@code ledger} once the keys are empty, and then resolves their dead letters. */
  public void checkEvents(KeyLedger ledger) {
    waitUntilRunsClose();
    for (String key : KeyWorkload.KEYS) {
      cluster.waitUntil(
          key + " has no subscriber and no event", () -> isEmpty(key), Operator.TIMEOUT);
    }
    KeyHistory history = ledger.history;
    history.claimantIds.addAll(workload.claimantIds);
    for (String runId : workload.listRunIds()) {
      history.mailboxes.put(
          runId, listEvents(runId).stream().map(KeyAudit::identifyEvent).toList());
    }
    List<DeadLetter> letters = listDeadLetters();
    for (DeadLetter letter : letters) {
      history.addDeadLetter(
          identifyEvent(letter.getEvent()), letter.getEvent().getDeadLetter().getRefusedByRunId());
    }
    KeyChecker.checkHistory(
        history,
        (rule, holds, violation) -> {
          if (!holds) {
            throw new Violation("KEY-" + rule, violation.get());
          }
        });
    checkRecords(letters);
    resolveDeadLetters(letters);
  }

  /** The record of a key shows its dead letters as events, and is otherwise no run. */
  private void checkRecords(List<DeadLetter> letters) {
    if (!letters.isEmpty()) {
      DeadLetter letter = letters.getLast();
      long sequence = letter.getEvent().getSequence();
      if (listEvents(letter.getRunId()).size() < sequence
          || !readPayload(letter.getRunId(), sequence).equals(expectPayload(letter))) {
        throw new Violation("KEY-DEAD-LETTERS", "the events of its record differ from " + letter);
      }
    }
    List<ResultCode> codes = new ArrayList<>();
    for (String key : KeyWorkload.KEYS) {
      String recordId = Keys.formatRecordId(key);
      operator.submitQuery(
          Query.newBuilder()
              .setRunId(recordId)
              .setDescribe(DescribeRun.getDefaultInstance())
              .build(),
          result -> codes.add(result.getCode()));
      operator.submitCommand(createTermination(recordId), result -> codes.add(result.getCode()));
    }
    cluster.waitUntil("the records have answered", operator::isIdle, Operator.TIMEOUT);
    if (!codes.stream().allMatch(ResultCode.RESULT_CODE_RUN_NOT_FOUND::equals)) {
      throw new Violation("KEY-RECORDS", "requests for runs were answered " + codes);
    }
  }

  private static Command createTermination(String runId) {
    return Command.newBuilder()
        .setRunId(runId)
        .setTerminate(TerminateRun.getDefaultInstance())
        .build();
  }

  /** Checks that a key without a record is empty, and that an absent run holds no key. */
  public void checkAbsentRecords() {
    var question = ReadKeyReferences.newBuilder().setKey(KeyWorkload.KEYS.getFirst());
    question.getMemberBuilder().setRunId("absent").setInstanceId(1).setClaimId(1);
    QueryResult answer =
        operator.executeQuery(
            Query.newBuilder().setRunId("absent").setReadKeyReferences(question).build());
    if (!answer.getReceiver().getKey().hasHandover()
        || !KeyWorkload.KEYS.stream().allMatch(this::isEmpty)) {
      throw new Violation("KEY-RECORDS", "an absent key is in use, or a claimant gets " + answer);
    }
  }

  private static KeyHistory.EventId identifyEvent(MailboxEvent event) {
    return new KeyHistory.EventId(
        event.getKey(),
        event.getName().startsWith(KeyWorkflows.NOTE_PREFIX)
            ? event.getName()
            : event.getReferenceId());
  }

  private boolean isEmpty(String key) {
    KeyDescription description = operator.executeQuery(Keys.createDescribe(key)).getKey();
    return description.getSubscriberCount() == 0 && description.getQueuedCount() == 0;
  }

  private List<MailboxEvent> listEvents(String runId) {
    List<MailboxEvent> events = new ArrayList<>();
    QueryResult page;
    do {
      page =
          operator.executeQuery(
              Query.newBuilder()
                  .setRunId(runId)
                  .setListEvents(ListEvents.newBuilder().setAfterSequence(events.size()))
                  .build());
      events.addAll(page.getEventsList());
    } while (page.getHasMore());
    return events;
  }

  /** Re-sends the first, and acknowledges the others. */
  private void resolveDeadLetters(List<DeadLetter> letters) {
    if (letters.isEmpty()) {
      return;
    }
    DeadLetter first = letters.getFirst();
    var resend =
        ResendDeadLetter.newBuilder()
            .setSequence(first.getEvent().getSequence())
            .setTargetRunId(RECEIVER_ID)
            .setStartWorkflow("without-worker")
            .setRequestToken(1);
    operator.executeCommands(
        Stream.of(
            Command.newBuilder().setRunId(first.getRunId()).setResendDeadLetter(resend).build()));
    acknowledgeDeadLetters(letters.stream().skip(1));
    if (!readPayload(RECEIVER_ID, 1).equals(expectPayload(first)) || !listDeadLetters().isEmpty()) {
      throw new Violation(
          "KEY-DEAD-LETTERS", "the re-send of " + first + " or an acknowledgement had no effect");
    }
    operator.executeCommands(Stream.of(createTermination(RECEIVER_ID)));
  }

  private void acknowledgeDeadLetters(Stream<DeadLetter> letters) {
    operator.executeCommands(
        letters.map(
            letter ->
                Command.newBuilder()
                    .setRunId(letter.getRunId())
                    .setAcknowledgeDeadLetter(
                        AcknowledgeDeadLetter.newBuilder()
                            .setSequence(letter.getEvent().getSequence()))
                    .build()));
  }

  private String readPayload(String runId, long sequence) {
    Query query =
        Query.newBuilder()
            .setRunId(runId)
            .setGetEvent(GetEvent.newBuilder().setSequence(sequence))
            .build();
    return operator.executeQuery(query).getEvents(0).getPayload().getData().toStringUtf8().strip();
  }

  private static String expectPayload(DeadLetter letter) {
    String name = letter.getEvent().getName();
    return name.startsWith(KeyWorkflows.NOTE_PREFIX)
        ? name.substring(name.lastIndexOf('/') + 1)
        : letter.getEvent().getReferenceId();
  }

  /** Returns whether a node stores a row of any key. */
  public boolean hasKeyRows() {
    for (SimulatedNode node : cluster.getNodes()) {
      var reader = new RunRowReader(node.getStore(), List.of(SlotRange.ALL));
      for (BackupChunk chunk = reader.readChunk();
          chunk.getRowsCount() > 0;
          chunk = reader.readChunk()) {
        if (chunk.getRowsList().stream().anyMatch(row -> Keys.isRecordId(row.getRunId()))) {
          return true;
        }
      }
    }
    return false;
  }
}
