package dev.mailrun.migration.release;

import static dev.mailrun.migration.release.TracedPartition.parseText;

import com.google.protobuf.TextFormat;
import dev.mailrun.engine.outbox.Delivery;
import dev.mailrun.engine.restore.RunRowReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.BackupChunk;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandBatch;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.RunRow;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Task;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;

/**
 * Generates a log from a seed and from the engine's answers, and applies it. Its digests depend on
 * every command, result, outbox message and stored byte.
 *
 * <p>{@code scripts/record-engine-digests} runs it with the jars of a release, and must be run
 * again after each change of this class.
 */
public final class SeededWorkload {
  /** {@code closePermille} is the share of commands that end a run or its generation. */
  record Profile(int runCount, int nameCount, int closePermille, int sendPercent, int entryCount) {}

  record AcceptedEvent(String runId, long instanceId, String referenceId, long sequence) {}

  static final List<Profile> PROFILES =
      List.of(
          new Profile(12, 3, 60, 25, 8_000),
          new Profile(4, 12, 8, 35, 8_000),
          new Profile(1, 2, 0, 30, 10_000),
          new Profile(2, 400, 1, 70, 8_000));

  static final int SEED_COUNT = 27;

  /** From this seed on, {@link ExtendedFields} adds to the log, and reads are digested. */
  private static final int FIRST_EXTENDED_SEED = 12;

  /** From this seed on, the log has only {@link ScriptedCases}. */
  private static final int FIRST_SCRIPTED_SEED = 24;

  private static final List<Profile> EXTENDED_PROFILES =
      List.of(
          new Profile(6, 2, 90, 20, 8_000),
          new Profile(3, 3, 25, 15, 8_000),
          new Profile(2, 2, 6, 45, 8_000));

  private static final int ENTRIES_PER_LINE = 2_000;
  private static final int[] PAYLOAD_SIZES = {0, 9, 40, 40, 200, 200, 513, 1_500, 4_097, 20_000};

  final TracedPartition partition;
  final List<String> runIds = new ArrayList<>();
  final List<AcceptedEvent> acceptedEvents = new ArrayList<>();
  final Profile profile;
  int version;
  long now = 1_800_000_000_000L;

  private final int seed;
  private final Random random;
  private final ExtendedFields extension;
  private final List<Command> deliveredCommands = new ArrayList<>();
  private long possibleLagMillis;
  private long quotaBytes = 1L << 30;
  private int settingsRevision;
  private boolean timeoutsHeld;
  private int referenceCount;

  /** Records the lookup of a sender's receiver, which the released engines cannot compile. */
  BiConsumer<String, Delivery> lookupHandler = (runId, delivery) -> {};

  SeededWorkload(int seed, TracedPartition.EngineFactory engineFactory) {
    this.partition = new TracedPartition(engineFactory);
    this.seed = seed;
    this.random = new Random(seed);
    this.extension = new ExtendedFields(seed, isExtended());
    List<Profile> profiles = isExtended() ? EXTENDED_PROFILES : PROFILES;
    this.profile = profiles.get(seed % profiles.size());
    for (int index = 0; index < profile.runCount(); index++) {
      runIds.add("run-" + index);
    }
  }

  /** Prints the digests of all seeds at the state machine version {@code arguments[0]}. */
  public static void main(String[] arguments) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      new SeededWorkload(seed, TracedPartition::openReleasedEngine)
          .execute(Integer.parseInt(arguments[0]))
          .forEach(System.out::println);
    }
  }

  /**
   * Returns lines of digests. The seeds from 4 on move to a restored partition halfway, and those
   * from 8 on begin at version 1. The extended seeds pass through a sequence of versions.
   */
  List<String> execute(int finalVersion) {
    if (isExtended()) {
      return executeExtended(finalVersion);
    }
    List<String> lines = new ArrayList<>();
    version = seed >= 8 ? 1 : finalVersion;
    for (int count = ENTRIES_PER_LINE; count <= profile.entryCount(); count += ENTRIES_PER_LINE) {
      applyEntries(ENTRIES_PER_LINE);
      lines.add("seed %d entry %d: %s".formatted(seed, count, partition.formatDigests()));
      if (seed >= 4 && count == 2 * ENTRIES_PER_LINE) {
        restoreBackup(finalVersion);
      }
      version = seed % 2 == 0 || count > ENTRIES_PER_LINE ? finalVersion : version;
    }
    return lines;
  }

  private List<String> executeExtended(int finalVersion) {
    // A digit is the version of one stage, and "r" restores a backup into the next one.
    boolean isScripted = seed >= FIRST_SCRIPTED_SEED;
    String path =
        isScripted
            ? List.of("123", "13", "1r3").get(seed % 3)
            : List.of("3333", "1233", "133r3", "12r33", "1r333", "23r33").get(seed / 2 % 6);
    var cases = new ScriptedCases(this);
    List<String> lines = new ArrayList<>();
    for (int index = 0; index < path.length(); index++) {
      boolean restores = path.charAt(index) == 'r';
      int nextVersion = Math.min(path.charAt(restores ? ++index : index) - '0', finalVersion);
      if (restores) {
        restoreBackup(nextVersion);
      }
      version = nextVersion;
      if (isScripted) {
        cases.applyStage();
      } else {
        applyEntries(ENTRIES_PER_LINE);
      }
      lines.add("seed %d stage %d: %s".formatted(seed, lines.size(), partition.formatDigests()));
    }
    runIds.addAll(cases.getRunIds());
    return lines;
  }

  private boolean isExtended() {
    return seed >= FIRST_EXTENDED_SEED;
  }

  void applyEntries(int entryCount) {
    for (int count = 0; count < entryCount; count++) {
      advanceTime();
      beginBatch();
      // Follow-up runs have derived IDs, and get a tenth of the commands.
      applyCommand(runIds.get(random.nextInt(isChosen(100) ? runIds.size() : profile.runCount())));
      if (isExtended()) {
        extension.addOperations(this, runIds.get(random.nextInt(runIds.size())));
      }
      if (isChosen(100)) {
        partition.writeCheckpoint();
        if (isChosen(200)) {
          partition.restart();
        }
      }
    }
    partition.writeCheckpoint();
  }

  /** Replaces the partition with a restore of its rows at {@code targetVersion}. */
  void restoreBackup(int targetVersion) {
    var reader = new RunRowReader(partition.store, List.of(SlotRange.ALL));
    String step =
        "restore { backup_id: 'b' state_machine_version: "
            + version
            + " action: RESTORE_ACTION_%s }";
    UnaryOperator<BackupChunk> exporter =
        isExtended() && version >= 3 ? partition.createExporter() : UnaryOperator.identity();
    partition.replaceWithEmptyPartition();
    version = targetVersion;
    timeoutsHeld = !isExtended();
    beginBatch();
    partition.apply("run-0", step.formatted("BEGIN"));
    for (BackupChunk chunk = reader.readChunk();
        chunk.getRowsCount() > 0;
        chunk = reader.readChunk()) {
      for (RunRow row : exporter.apply(chunk).getRowsList()) {
        Command.Builder command = parseText(Command.newBuilder(), step.formatted("LOAD_ROW"));
        command.setRunId(row.getRunId()).getRestoreBuilder().setRow(row);
        partition.apply(command.build());
      }
    }
    partition.apply("run-0", step.formatted("FINISH"));
    if (isExtended()) {
      // The first FINISH preceded the hold, and the last one follows the end of the restore.
      timeoutsHeld = true;
      settingsRevision++;
      beginBatch();
      partition.apply("run-0", step.formatted("FINISH"));
      partition.apply("run-0", step.formatted("FINISH"));
    }
    timeoutsHeld = false;
    settingsRevision++;
  }

  void beginBatch() {
    var text = new StringBuilder();
    text.append("earliest: %d latest: %d ".formatted(now, now + random.nextInt(20)))
        .append("possible_lag_ms: %d ".formatted(possibleLagMillis))
        .append("policy { state_machine_version: %d ".formatted(version))
        .append(
            "run_retention_ms: 12000 history_retention_ms: 4000 run_quota_bytes: " + quotaBytes);
    if (version >= 2) {
      text.append(
          " settings_revision: %d timeouts_held: %b".formatted(settingsRevision, timeoutsHeld));
    }
    text.append(version >= 4 && timeoutsHeld ? " restored: true }" : " }");
    if (version >= 2 && isChosen(30)) {
      text.append(
          " builds { workflow: 'w0' build_id: 'b%d' protocol_version: %d active: %b task_lost_at: %d }"
              .formatted(random.nextInt(100), 2 * random.nextInt(2), isChosen(200), now));
    }
    text.append(extension.createBatchFields(version, now));
    partition.engine.beginBatch(parseText(CommandBatch.newBuilder(), text.toString()).build());
  }

  RunDescription describeRun(String runId) {
    // An empty page of the history describes the run without reading its payloads.
    return partition.query(runId, "read_history { from_position: 1000000 }").getRun();
  }

  /** Delivers the first message of the run's outbox, and records the answer unless it is lost. */
  void deliverMessage(String runId) {
    Delivery delivery = partition.callPinned(runId, partition.engine::getNextDelivery);
    if (delivery == null) {
      return;
    }
    if (version >= 4 && ((List<?>) TracedPartition.invokeMethod(delivery, "commands")).isEmpty()) {
      lookupHandler.accept(runId, delivery);
      return;
    }
    Command command = delivery.command();
    if (!runIds.contains(command.getRunId())) {
      runIds.add(command.getRunId());
    }
    deliveredCommands.add(command);
    CommandResult answer = partition.apply(command);
    if (answer.getCode() == ResultCode.RESULT_CODE_UNAVAILABLE || isChosen(200)) {
      return;
    }
    String result = "result { " + TextFormat.printer().printToString(answer) + " }";
    partition.apply(
        runId,
        "complete_delivery { instance_id: %s delivery_id: %d %s }"
            .formatted(
                Long.toUnsignedString(delivery.instanceId()),
                delivery.deliveryId(),
                command.hasStart() && version >= 2
                    ? "child_answers { run_id: '%s' %s }".formatted(command.getRunId(), result)
                    : result));
  }

  private void advanceTime() {
    now += random.nextInt(100) + extension.chooseTimeStep(version);
    if (extension.allowsRewind(version) && isChosen(3)) {
      now -= random.nextInt(8_000);
    } else if (isChosen(3)) {
      possibleLagMillis = random.nextInt(5_000);
    } else if (isChosen(30)) {
      now += random.nextBoolean() ? possibleLagMillis : 0;
      possibleLagMillis = 0;
    } else if (isChosen(10)) {
      settingsRevision++;
      timeoutsHeld = isChosen(100);
      quotaBytes = isChosen(150) ? 3_000 : 1L << 30;
    }
  }

  private void applyCommand(String runId) {
    int choice = random.nextInt(100);
    if (isChosen(profile.closePermille() / 3)) {
      partition.apply(runId, random.nextBoolean() ? "cancel {}" : "terminate { reason: 'r' }");
    } else if (random.nextInt(100) < profile.sendPercent()) {
      sendEvent(runId);
    } else if (choice < 55) {
      commitTask(runId);
    } else if (choice < 70) {
      deliverMessage(runId);
    } else if (choice < 72 && !deliveredCommands.isEmpty()) {
      int age = random.nextInt(Math.min(deliveredCommands.size(), 50));
      partition.apply(deliveredCommands.reversed().get(age));
    } else if (choice < 82) {
      boolean isDue =
          partition.callPinned(runId, handle -> handle.getDueTime(Table.RETENTION)) <= now;
      partition.apply(runId, isDue || isChosen(200) ? "purge {}" : "expire {}");
    } else if (choice < 92) {
      resolveDeadLetters(runId);
    } else if (choice < 97) {
      partition.apply(
          runId, "start { workflow: 'w%d' input %s }".formatted(choice % 2, createPayload()));
    } else if (choice < 99 || version < 2) {
      partition.apply(runId, "resume {}");
    } else {
      partition.apply(
          runId,
          "set_timeout_hold { held: %b request_token: %d }"
              .formatted(isChosen(300), 1 + random.nextInt(50)));
    }
  }

  private void sendEvent(String runId) {
    String referenceId =
        "r" + (isChosen(100) ? random.nextInt(referenceCount + 1) : ++referenceCount);
    CommandResult result =
        partition.apply(
            runId,
            "send { name: '%s' reference_id: '%s' payload %s %s %s }"
                .formatted(
                    chooseName(),
                    referenceId,
                    createPayload(),
                    isChosen(100) ? "start { workflow: 'w0' }" : "",
                    extension.createSendFields(version)));
    if (result.getCode() == ResultCode.RESULT_CODE_ACCEPTED) {
      long instanceId = describeRun(runId).getInstanceId();
      acceptedEvents.add(new AcceptedEvent(runId, instanceId, referenceId, result.getSequence()));
    }
  }

  private void resolveDeadLetters(String runId) {
    long eventCount = describeRun(runId).getEventCount();
    if (version >= 2 && eventCount > 0 && random.nextBoolean()) {
      partition.apply(
          runId,
          "resend_dead_letter { sequence: %d target_run_id: '%s' request_token: %d force: true %s }"
              .formatted(
                  eventCount - random.nextLong(Math.min(eventCount, 4)),
                  chooseRunId(),
                  1 + random.nextInt(3),
                  random.nextBoolean() ? "start_workflow: 'w1'" : ""));
    } else if (describeRun(runId).getDeadLetterCount() > 0 && isChosen(500)) {
      acknowledgeDeadLetters(runId);
    }
  }

  void acknowledgeDeadLetters(String runId) {
    for (long sequence = describeRun(runId).getEventCount(); sequence > 0; sequence--) {
      Command.Builder command = Command.newBuilder().setRunId(runId);
      command.getAcknowledgeDeadLetterBuilder().setSequence(sequence);
      partition.apply(command.build());
    }
  }

  private void commitTask(String runId) {
    RunDescription run = describeRun(runId);
    Task.Builder task =
        partition.callPinned(
            runId,
            handle ->
                partition.engine.buildTask(handle, run.getGeneration(), run.getHistoryLength()));
    if (task == null) {
      partition.apply(runId, "expire {}");
      return;
    }
    String fence =
        "instance_id: %s generation: %d position: %d "
            .formatted(
                Long.toUnsignedString(task.getInstanceId()),
                task.getGeneration(),
                task.getHistoryLength());
    if (isChosen(40)) {
      partition.apply(
          runId,
          "fail_task { %s cause { type: 'E' } park: %b %s }"
              .formatted(fence, isChosen(300), extension.createFailureFields(version)));
      return;
    }
    var text = new StringBuilder("commit { " + fence);
    for (int index = 0, count = random.nextInt(3); index < count; index++) {
      text.append(
          "entries { " + createResolvedEntry(runId, task.getHistoryLength() + index) + " } ");
    }
    String last =
        isChosen(3 * profile.closePermille())
            ? createEnd()
            : "entries { " + createOpenEntry() + " }";
    text.append(extension.completeCommit(last, version));
    if (isChosen(50)) {
      text.append(" status_value " + createPayload());
    }
    if (isChosen(50)) {
      text.append(
          " unread_event_policy { follow_up_workflow: '%s' discarded_names: '%s' }"
              .formatted(random.nextBoolean() ? "w1" : "", chooseName()));
    }
    if (version >= 2 && isChosen(700)) {
      text.append(" key_scheme: %d commit_id: %d".formatted(1 + random.nextInt(2), now));
    }
    partition.apply(runId, text + " }");
  }

  private String createResolvedEntry(String runId, int position) {
    if (version >= 2 && isChosen(30)) {
      return "marker { kind: MARKER_KIND_DECODE_FAILURE value: %d }"
          .formatted(describeRun(runId).getEventCount() - random.nextInt(3));
    }
    if (version >= 2 && seed % 3 != 0 && isChosen(80)) {
      int start = Math.max(position - random.nextInt(12), 0);
      return "marker { kind: MARKER_KIND_LOOP scope { start_position: %d skip_from: %d value %s } }"
          .formatted(start, start, createPayload());
    }
    return isChosen(200)
        ? "marker { kind: MARKER_KIND_TIME value: " + now + " }"
        : "step { name: 's' result " + createPayload() + " }";
  }

  private String createOpenEntry() {
    int choice = random.nextInt(100);
    if (isChosen(profile.closePermille() / 2)) {
      return "close_mailbox {}";
    } else if (choice < 10) {
      return "send_event { run_id: '%s' name: '%s' payload %s }"
          .formatted(chooseRunId(), chooseName(), createPayload());
    } else if (choice < 18) {
      String following =
          version >= 2 && isChosen(300) ? "following { run_id: 'other' workflow: 'w1' }" : "";
      return "start_child { run_id: '%s' workflow: 'w1' %s }".formatted(chooseRunId(), following);
    }
    return "wait { names: '%s' names: '%s' max_events: %d %s close_on_timeout: %b }"
        .formatted(
            chooseName(),
            isChosen(100) ? "mailrun:child:" + chooseRunId() : chooseName(),
            isChosen(300) ? 8 : 1,
            isChosen(200) ? "deadline: " + (now + 300) : "timeout_ms: " + random.nextInt(900),
            isChosen(profile.closePermille()));
  }

  private String createEnd() {
    return switch (random.nextInt(4)) {
      case 0 -> "complete " + createPayload();
      case 1 -> "fail { type: 'E' }";
      default -> "continue_as_new " + createPayload();
    };
  }

  private String createPayload() {
    int sizeBytes = PAYLOAD_SIZES[random.nextInt(isChosen(100) ? PAYLOAD_SIZES.length : 6)];
    var data = new StringBuilder();
    while (data.length() < sizeBytes) {
      data.append("field").append(random.nextInt(5_000));
    }
    return "{ data: '" + data.substring(0, sizeBytes) + "' }";
  }

  private String chooseName() {
    return "n" + random.nextInt(profile.nameCount());
  }

  /** Returns the ID of a run of the workload, or one that only outboxes start. */
  private String chooseRunId() {
    return "run-" + random.nextInt(profile.runCount() + 1);
  }

  private boolean isChosen(int permille) {
    return random.nextInt(1_000) < permille;
  }
}
