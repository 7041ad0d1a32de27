package dev.mailrun.engine.key;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.Commands;
import dev.mailrun.engine.EngineTestBase;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.TestRun;
import dev.mailrun.engine.outbox.Delivery;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.KeyDescription;
import dev.mailrun.protocol.KeyEntry;
import dev.mailrun.protocol.KeyOperation;
import dev.mailrun.protocol.KeyReceipt;
import dev.mailrun.protocol.KeyRouting;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import java.util.List;
import java.util.Objects;

/** Makes the steps of claims, sends and deliveries one by one, within one partition. */
abstract class KeyTestBase extends EngineTestBase {
  static final String KEY = "parcel";
  static final String RECORD_ID = Keys.formatRecordId(KEY);
  static final long RETENTION_MILLIS = PartitionEngine.DEFAULT_POLICY.getRunRetentionMs();
  static final long BUFFER_TIMEOUT_MILLIS = Keys.getBufferTimeoutMillis(0);

  static void begin(TestRun member, KeyOperation operation) {
    var entry = KeyEntry.newBuilder().setOperation(operation).setKey(KEY);
    assertThat(
            member
                .commit(Commands.createCommit(HistoryEntry.newBuilder().setKey(entry).build()))
                .getCode())
        .isEqualTo(RESULT_CODE_OK);
  }

  /** Makes the next step of an outbox, and returns its answer, which is recorded if it is final. */
  CommandResult step(TestRun member) {
    Delivery delivery = member.peekDelivery();
    if (delivery.lookup() != null) {
      QueryResult found =
          partition.getRun(delivery.lookup().getRunId()).query(delivery.lookup().toBuilder());
      if (found.hasReceiver()) {
        partition.apply(delivery.createBinding(member.runId(), found.getReceiver()));
      }
      return found.hasReceiver() ? found.getReceiver() : Results.create(found.getCode(), "");
    }
    CommandResult answer = partition.apply(delivery.command());
    if (!Results.isRetryable(answer)) {
      member.completeDelivery(delivery, answer);
    }
    return answer;
  }

  /** Empties the outbox of {@code member}, and returns its last history entry. */
  HistoryEntry finish(TestRun member) {
    for (int count = 0; member.peekDelivery() != null; count++) {
      assertThat(count).isLessThan(100);
      step(member);
      serveKey();
    }
    return member.readHistory().getLast();
  }

  ResultCode perform(TestRun member, KeyOperation operation) {
    begin(member, operation);
    return finish(member).getKey().getResult();
  }

  TestRun startMember(String runId, KeyOperation operation) {
    TestRun member = partition.startRun(runId);
    assertThat(perform(member, operation)).isEqualTo(RESULT_CODE_OK);
    return member;
  }

  List<KeyDelivery> listDeliveries() {
    return partition.callPinned(
        RECORD_ID, key -> KeyFanOut.listFirstDeliveries(key.getRun(), partition.now));
  }

  /** Does the due work of the key. Each delivery is made twice, as after a failover. */
  void serveKey() {
    for (int count = 0; partition.findDueRunIds(Table.KEYS).contains(RECORD_ID); count++) {
      assertThat(count).isLessThan(1_000);
      List<KeyDelivery> deliveries = listDeliveries();
      deliveries.forEach(delivery -> partition.apply(delivery.command()));
      List<KeyReceipt> receipts =
          deliveries.stream()
              .map(delivery -> delivery.createReceipt(partition.apply(delivery.command())))
              .filter(Objects::nonNull)
              .toList();
      if (receipts.size() < deliveries.size()) {
        // A pending reset defers them.
        return;
      }
      partition.apply(KeyDelivery.createMaintenance(RECORD_ID, receipts));
    }
  }

  /** Returns the first attempt of a send on the route that the key has now. */
  Command route(String referenceId, boolean buffer) {
    Command send = Keys.createSend(KEY, Commands.createSend("scan", referenceId), buffer);
    Query lookup = KeyRouting.createLookup(send, List.of(referenceId));
    return KeyRouting.bindSend(
        send, partition.getRun(RECORD_ID).query(lookup.toBuilder()).getKeyRoutes().getRoutes(0));
  }

  CommandResult follow(Command attempt) {
    CommandResult result = partition.apply(attempt);
    Command next = KeyRouting.findNextAttempt(attempt, result);
    return next == null ? KeyRouting.addRunId(attempt, result) : follow(next);
  }

  String send(String referenceId, boolean buffer) {
    return format(follow(route(referenceId, buffer)));
  }

  static String format(CommandResult result) {
    String code = result.getCode().name().replace("RESULT_CODE_", "");
    return result.getSequence() == 0
        ? code
        : code + " " + result.getKey().getRunId() + " " + result.getSequence();
  }

  static List<String> listReferenceIds(TestRun member) {
    return member.listEvents().stream().map(MailboxEvent::getReferenceId).toList();
  }

  /** Returns each dead letter of the key, with the run that has refused it. */
  List<String> listDeadLetters() {
    return partition.listDeadLetters(10).stream()
        .filter(letter -> letter.getRunId().equals(RECORD_ID))
        .map(
            letter ->
                (letter.getEvent().getReferenceId()
                        + " "
                        + letter.getEvent().getDeadLetter().getRefusedByRunId())
                    .strip())
        .toList();
  }

  KeyDescription describeKey() {
    return partition.getRun(RECORD_ID).query(Keys.createDescribe(KEY).toBuilder()).getKey();
  }

  void advanceTime(long millis) {
    partition.now += millis;
    partition.runBackgroundWork();
    serveKey();
  }
}
