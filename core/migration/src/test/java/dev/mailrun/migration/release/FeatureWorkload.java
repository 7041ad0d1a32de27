package dev.mailrun.migration.release;

import static dev.mailrun.migration.release.TracedPartition.parseText;
import static java.util.Objects.requireNonNull;

import dev.mailrun.engine.CommandHandlers;
import dev.mailrun.engine.PartitionEngine;
import dev.mailrun.engine.item.InlineLimits;
import dev.mailrun.engine.key.KeyDelivery;
import dev.mailrun.engine.key.KeyFanOut;
import dev.mailrun.engine.outbox.Delivery;
import dev.mailrun.engine.store.Table;
import dev.mailrun.migration.log.EarlierVersions;
import dev.mailrun.protocol.ChangeRange;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.FeedStatus;
import dev.mailrun.protocol.KeyReceipt;
import dev.mailrun.protocol.KeyRouting;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Task;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;

/**
 * Interleaves a {@link SeededWorkload} with the commands and fields that version 4 has added, which
 * go to runs and keys of their own. It needs release 0.4.0 or later.
 *
 * <p>{@code scripts/record-engine-digests} runs it with the jars of a release, and must be run
 * again after each change of this class.
 */
public final class FeatureWorkload {
  static final int SEED_COUNT = 8;

  private static final int FIRST_BASE_SEED = 8;
  private static final int STAGE_COUNT = 4;
  private static final int BATCHES_PER_STAGE = 250;
  private static final int COMMANDS_PER_BATCH = 6;
  private static final int RUN_COUNT = 8;
  private static final int KEY_COUNT = 3;

  final SeededWorkload base;

  /** The kind of each applied command, with the code of its result. */
  final Set<String> outcomes = new TreeSet<>();

  private final int seed;
  private final Random random;
  private final TracedPartition partition;
  private int referenceCount;
  private int correctionEpoch;

  FeatureWorkload(int seed) {
    this.seed = seed;
    this.random = new Random(seed * 1_000_003L);
    this.base = createBaseWorkload(FIRST_BASE_SEED + seed);
    this.partition = base.partition;
  }

  /** Prints the digests of all seeds at the state machine version {@code arguments[0]}. */
  public static void main(String[] arguments) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      new FeatureWorkload(seed)
          .execute(Integer.parseInt(arguments[0]))
          .forEach(System.out::println);
    }
  }

  /** Returns a workload whose engine has the migration, and whose sends find their receivers. */
  static SeededWorkload createBaseWorkload(int seed) {
    var workload =
        new SeededWorkload(
            seed,
            (metadata, store) ->
                new PartitionEngine(
                    SlotRange.ALL,
                    metadata,
                    store,
                    1 << 20,
                    InlineLimits.DEFAULT,
                    new EarlierVersions()));
    workload.lookupHandler =
        (runId, delivery) -> {
          QueryResult answer = answerQuery(workload.partition, delivery.lookup());
          workload.partition.apply(delivery.createBinding(runId, answer.getReceiver()));
        };
    return workload;
  }

  /**
   * Returns lines of digests. Three of four seeds begin at an earlier version, and the second half
   * move to a restored partition halfway.
   */
  List<String> execute(int version) {
    if (seed % 4 > 0) {
      base.version = seed % 4;
      base.applyEntries(1_000);
    }
    base.version = version;
    List<String> lines = new ArrayList<>();
    for (int stage = 0; stage < STAGE_COUNT; stage++) {
      if (stage == STAGE_COUNT / 2 && seed >= SEED_COUNT / 2) {
        base.restoreBackup(version);
      } else if (stage == STAGE_COUNT - 1) {
        // Beyond the timeout of buffered events.
        base.now += Duration.ofHours(25).toMillis();
      }
      for (int count = 0; count < BATCHES_PER_STAGE; count++) {
        applyBatch();
      }
      partition.writeCheckpoint();
      lines.add("seed %d stage %d: %s".formatted(seed, stage, partition.formatDigests()));
    }
    return lines;
  }

  private void applyBatch() {
    base.applyEntries(2);
    if (isChosen(15)) {
      changeTime();
    }
    for (int count = 0; count < COMMANDS_PER_BATCH; count++) {
      applyCommand(chooseRunId());
    }
    if (isChosen(100)) {
      recordReads(chooseRunId());
    }
  }

  private void changeTime() {
    String fields;
    if (isChosen(300)) {
      base.now -= random.nextInt(5_000);
      fields = "correction_epoch: " + ++correctionEpoch;
    } else {
      fields = "possible_lag_ms: %d lag_is_disputed: %b".formatted(2_000, isChosen(500));
    }
    String text = "earliest: %d latest: %d %s".formatted(base.now, base.now + 5, fields);
    partition.engine.beginBatch(parseText(CommandBatch.newBuilder(), text).build());
  }

  private void applyCommand(String runId) {
    int choice = random.nextInt(100);
    if (choice < 6) {
      apply(
          runId,
          "start { workflow: 'f' input %s %s }".formatted(createEventPayload(), createLabel()));
    } else if (choice < 16) {
      apply(runId, "send { " + createSendFields() + " }");
    } else if (choice < 26) {
      sendToKey();
    } else if (choice < 52) {
      commitTask(runId);
    } else if (choice < 74) {
      deliverMessage(runId);
    } else if (choice < 82) {
      maintainKey(Keys.formatRecordId(chooseKey()));
    } else if (choice < 91) {
      boolean isDue =
          partition.callPinned(runId, handle -> handle.getDueTime(Table.RETENTION)) <= base.now;
      apply(runId, isDue ? "purge {}" : "expire {}");
    } else if (choice < 95) {
      resolveDeadLetters(isChosen(200) ? Keys.formatRecordId(chooseKey()) : runId);
    } else {
      apply(runId, "token_name: 'operator' " + createOperatorCommand());
    }
  }

  private String createOperatorCommand() {
    int choice = random.nextInt(100);
    if (choice < 55) {
      return "reset { request_token: %d %s force: %b hold_timeouts: %b new_idempotency_keys: %b }"
          .formatted(
              1 + random.nextInt(20),
              isChosen(700) ? "position: " + random.nextInt(4) : "",
              isChosen(800),
              isChosen(100),
              isChosen(300));
    } else if (choice < 85) {
      return "erase { dry_run: %b }".formatted(isChosen(100));
    }
    return choice < 92 ? "resume {}" : choice < 96 ? "cancel {}" : "terminate {}";
  }

  private void resolveDeadLetters(String runId) {
    long eventCount = base.describeRun(runId).getEventCount();
    if (eventCount > 0 && isChosen(300)) {
      apply(
          runId,
          "resend_dead_letter { sequence: %d target_run_id: '%s' request_token: 1 force: true }"
              .formatted(eventCount, chooseRunId()));
    } else {
      base.acknowledgeDeadLetters(runId);
    }
  }

  private void sendToKey() {
    SendEvent.Builder event = parseText(SendEvent.newBuilder(), createSendFields());
    Command send = Keys.createSend(chooseKey(), event, isChosen(500));
    Query lookup = KeyRouting.createLookup(send, List.of(event.getReferenceId()));
    Command attempt =
        KeyRouting.bindSend(send, answerQuery(partition, lookup).getKeyRoutes().getRoutes(0));
    while (attempt != null) {
      attempt = KeyRouting.findNextAttempt(attempt, apply(attempt));
    }
  }

  /** Makes the next step of the run's outbox, and records the answers unless they are lost. */
  private void deliverMessage(String runId) {
    Delivery delivery = partition.callPinned(runId, partition.engine::getNextDelivery);
    if (delivery == null) {
      return;
    }
    if (delivery.lookup() != null) {
      QueryResult answer = answerQuery(partition, delivery.lookup());
      if (answer.hasReceiver()) {
        apply(delivery.createBinding(runId, answer.getReceiver()));
      }
      return;
    }
    Map<String, CommandResult> answers = new LinkedHashMap<>();
    for (Command command : delivery.commands()) {
      // A mutated commit can name a child with a reserved ID, whose start a node refuses.
      CommandResult answer =
          command.hasStart() && Keys.isRecordId(command.getRunId())
              ? requireNonNull(CommandHandlers.validateCommand(command))
              : apply(command);
      if (!Results.isRetryable(answer) && !isChosen(100)) {
        answers.put(command.getRunId(), answer);
      }
    }
    if (!answers.isEmpty()) {
      apply(delivery.createCompletion(runId, answers));
    }
  }

  private void maintainKey(String recordId) {
    List<KeyDelivery> deliveries =
        partition.callPinned(
            recordId,
            key ->
                key.getRun() == null
                    ? List.of()
                    : KeyFanOut.listFirstDeliveries(key.getRun(), partition.engine.getLogTime()));
    List<KeyReceipt> receipts = new ArrayList<>();
    for (KeyDelivery delivery : deliveries) {
      KeyReceipt receipt = delivery.createReceipt(apply(delivery.command()));
      if (receipt != null && !isChosen(100)) {
        receipts.add(receipt);
      }
    }
    apply(KeyDelivery.createMaintenance(recordId, receipts));
  }

  private void commitTask(String runId) {
    RunDescription run = base.describeRun(runId);
    Task.Builder task =
        partition.callPinned(
            runId,
            handle ->
                partition.engine.buildTask(handle, run.getGeneration(), run.getHistoryLength()));
    if (task == null) {
      apply(runId, "expire {}");
      return;
    }
    String fence =
        "instance_id: %s generation: %d position: %d "
            .formatted(
                Long.toUnsignedString(task.getInstanceId()),
                task.getGeneration(),
                task.getHistoryLength());
    if (isChosen(10)) {
      apply(
          runId,
          "fail_task { " + fence + "cause { type: 'E' } park: true replaces_failure: true }");
      return;
    }
    var text = new StringBuilder("commit { key_scheme: KEY_SCHEME_OCCURRENCE " + fence);
    int resolvedCount = random.nextInt(3);
    for (int index = 0; index < resolvedCount; index++) {
      text.append("entries { " + createResolvedEntry(run) + " } ");
    }
    if (isChosen(200)) {
      text.append(
          "label_changes { %s removed_names: 'other' entry_index: %d } "
              .formatted(createLabel(), resolvedCount));
    }
    apply(
        runId,
        text + (isChosen(200) ? createEnd() : "entries { " + createOpenEntry() + " }") + " }");
  }

  private String createResolvedEntry(RunDescription run) {
    int choice = random.nextInt(100);
    if (choice < 35 && run.getEventCount() > 0) {
      return "marker { kind: MARKER_KIND_REPLY value: %d reply %s }"
          .formatted(1 + random.nextLong(run.getEventCount()), createPayload(""));
    } else if (choice >= 35 && choice < 40) {
      return "marker { kind: MARKER_KIND_CLOSE_EVENT_AT name: '%s' value: %d }"
          .formatted(chooseName(), base.now + random.nextInt(3_000));
    } else if (choice >= 40 && choice < 45) {
      return "marker { kind: MARKER_KIND_CANCEL_CHILD name: '%s' }".formatted(chooseRunId());
    } else if (choice >= 45 && choice < 65) {
      return "step { name: 's' failure { type: 'E' } %s }"
          .formatted(isChosen(500) ? "will_retry: true retry_after_ms: 200" : "");
    }
    return "step { name: 's' result " + createPayload("") + " }";
  }

  private String createOpenEntry() {
    int choice = random.nextInt(100);
    if (choice < 35) {
      String operation = List.of("CLAIM", "SUBSCRIBE", "RELEASE").get(random.nextInt(3));
      return "key { operation: KEY_OPERATION_%s key: '%s' }".formatted(operation, chooseKey());
    } else if (choice < 45) {
      return "send_event { key: '%s' buffer: %b name: '%s' payload %s }"
          .formatted(chooseKey(), isChosen(500), chooseName(), createEventPayload());
    } else if (choice < 60) {
      return "start_child { run_id: '%s' workflow: 'f' %s parent_close_policy: %d }"
          .formatted(chooseRunId(), createLabel(), random.nextInt(3));
    }
    return "wait { names: '%s' timeout_ms: %d }".formatted(chooseName(), random.nextInt(900));
  }

  private String createEnd() {
    int choice = random.nextInt(100);
    if (choice < 35) {
      return "permit_request { step_name: 's' step_count: 1 cancellable: %b"
              .formatted(isChosen(500))
          + " limits { name: 'l' count: 2 } limits { name: 'l' per_second: 5 } }";
    } else if (choice < 50) {
      return "complete " + createPayload("");
    }
    return choice < 90 ? "fail { type: 'E' }" : "continue_as_new " + createPayload("");
  }

  private void recordReads(String runId) {
    for (String query :
        List.of(
            "describe {}",
            "list_events {}",
            "read_history { include_payloads: true }",
            "read_history { reset_number: 1 }",
            "get_reply { sequence: 1 }")) {
      partition.recordAnswer(partition.query(runId, query));
    }
    partition.recordAnswer(answerQuery(partition, Keys.createDescribe(chooseKey())));
    FeedStatus status = partition.engine.getFeedStatus();
    var range =
        parseText(
            ChangeRange.newBuilder().setEnd(status.getEnd()),
            "start { feed_time: %d } filter { end_slot: %d } max_count: 1000 max_bytes: 1000000"
                .formatted(status.getMinTime(), status.getEndSlot()));
    var slice = partition.engine.createFeedScan(range.build()).readSlice(partition.store);
    slice.getChangesList().forEach(change -> outcomes.add(change.getType().name()));
    partition.recordAnswer(slice.setStatus(status).build());
  }

  private void apply(String runId, String commandText) {
    apply(parseText(Command.newBuilder().setRunId(runId), commandText).build());
  }

  /** A node proposes only valid commands, so the effect of others is free to change. */
  private CommandResult apply(Command command) {
    CommandResult refusal = CommandHandlers.validateCommand(command);
    if (refusal != null) {
      throw new IllegalArgumentException(refusal.getMessage() + ": " + command);
    }
    CommandResult result = partition.apply(command);
    outcomes.add(command.getKindCase() + " " + result.getCode().name().replace("RESULT_CODE_", ""));
    return result;
  }

  private static QueryResult answerQuery(TracedPartition partition, Query query) {
    return partition.callPinned(query.getRunId(), handle -> partition.engine.query(handle, query));
  }

  private String createSendFields() {
    int referenceNumber = isChosen(150) ? referenceCount - random.nextInt(10) : ++referenceCount;
    return "name: '%s' reference_id: 'r%d' awaits_reply: %b doubt_ms: %d payload %s"
        .formatted(
            chooseName(),
            referenceNumber,
            isChosen(300),
            isChosen(100) ? 1_000 : 0,
            createEventPayload());
  }

  private String createEventPayload() {
    return createPayload(
        isChosen(500)
            ? "headers { values { key: 'tenant' value: 'acme' } }"
            : "codec_unknown: true");
  }

  private String createPayload(String fields) {
    String data = ("field" + random.nextInt(5_000)).repeat(isChosen(50) ? 600 : 3);
    return "{ data: '" + data + "' " + fields + " }";
  }

  private String createLabel() {
    return "labels: 'l%d:v%d'".formatted(random.nextInt(3), random.nextInt(3));
  }

  private String chooseName() {
    return "n" + random.nextInt(2);
  }

  private String chooseKey() {
    return "key-" + random.nextInt(KEY_COUNT);
  }

  private String chooseRunId() {
    return "feature-" + random.nextInt(RUN_COUNT);
  }

  private boolean isChosen(int permille) {
    return random.nextInt(1_000) < permille;
  }
}
