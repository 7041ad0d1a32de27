package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mailrun.engine.build.LastBuilds;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.keyscheme.KeySchemes;
import dev.mailrun.protocol.Slots;
import dev.mailrun.protocol.SourceBuilds;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mailrun restore}. Every request is idempotent, so the command can be run again. */
@Command(
    description = "Load a backup into a cluster formed by 'cluster init --for-restore'.",
    footer =
        "%nOnly a backup of 0.1.0 takes the retention and quota options, and it needs all three.")
public final class RestoreCommand extends ClientCommand {
  /** The rows of this many chunks are fewer than the commands that one node admits. */
  private static final int CONCURRENT_UPLOADS = 3;

  private static final int MIN_STATE_MACHINE_VERSION = 4;
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  private static final String NEXT_STEPS =
      """
      The backup has been restored. A restore holds all timeouts. To end the hold:
        1. Have senders repeat what they sent since the start of the backup's window.
        2. Review the runs that would time out: mailrun list --overdue
        3. mailrun timeouts release --cluster
      On another build than the backup's last, a restored run may park at getVersion:
        1. Choose the version that ran after the backup: mailrun versions set CHANGE VERSION
        2. Once the runs have caught up with the old cluster: mailrun versions end""";

  @Parameters(
      paramLabel = "FILE",
      arity = "0..1",
      description = "A file that 'mailrun backup' wrote.")
  private @Nullable Path file;

  @Option(
      names = "--at",
      paramLabel = "TIME",
      description =
          "In place of FILE: the last backup in the nodes' backup-location up to a time like"
              + " 2027-01-31T14:05:00Z, or 'latest'.")
  private @Nullable String time;

  @Option(
      names = "--source-cluster",
      paramLabel = "ID",
      description = "With --at: the cluster that was backed up, if the location has several.")
  private @Nullable String sourceClusterId;

  @Option(
      names = "--verify-only",
      description = "Read and check the whole backup, and change nothing. A file needs no cluster.")
  private boolean verifyOnly;

  @Mixin private SettingsOptions sourceSettings = new SettingsOptions();

  @Option(
      names = "--accept-new-keys",
      description =
          "Accept that steps of children started after the backup get new idempotency keys.")
  private boolean acceptsNewKeys;

  @Override
  JsonNode execute(ApiClient client) throws IOException, InterruptedException {
    return ((ObjectNode) restoreBackup(client)).without(BackupCommand.RANDOM_SECRET);
  }

  private JsonNode restoreBackup(ApiClient client) throws IOException, InterruptedException {
    if (file != null && time == null && sourceClusterId == null) {
      return restoreFile(client, file);
    }
    if (file != null || time == null) {
      throw new IllegalArgumentException(
          "Give either FILE, or --at with an optional --source-cluster");
    }
    var loader = new StoredBackupLoader(client, time, sourceClusterId, verifyOnly);
    JsonNode manifest = loader.getManifest();
    if (verifyOnly) {
      loader.loadRanges(true, this::printNotice);
    } else if (prepareCluster(client, manifest, selectBackupSettings(manifest))) {
      printLoadNotice("backup " + manifest.path("backupId").asText());
      loader.loadRanges(false, this::printNotice);
    }
    if (!verifyOnly) {
      changePartitions(client, manifest, "finish");
    }
    return manifest;
  }

  private JsonNode restoreFile(ApiClient client, Path source)
      throws IOException, InterruptedException {
    JsonNode manifest = BackupFile.verifyFile(source);
    if (verifyOnly) {
      return manifest;
    }
    JsonNode backupSettings = selectBackupSettings(manifest);
    checkKeysAreRepeatable(manifest, source);
    if (prepareCluster(client, manifest, backupSettings)) {
      printLoadNotice(manifest.path("runCount") + " runs");
      try (var reader = new BackupFile.Reader(source)) {
        ParallelCalls.runForEach(
            Collections.nCopies(CONCURRENT_UPLOADS, reader),
            shared -> uploadChunks(client, manifest, shared));
      }
    }
    changePartitions(client, manifest, "finish");
    return manifest;
  }

  /**
   * Returns whether rows remain to be loaded. No partition finishes before all have their rows, and
   * a repeated row would be logged although its run may have been erased since.
   */
  private static boolean prepareCluster(
      ApiClient client, JsonNode manifest, JsonNode backupSettings)
      throws IOException, InterruptedException {
    JsonNode cluster = callWithRetry(client, ApiRequest.of("GET", "v1", "cluster"));
    if (!cluster.has("settings")
        || cluster.path("stateMachineVersion").asInt() < MIN_STATE_MACHINE_VERSION) {
      throw new ApiException(
          "failed_precondition",
          "The cluster cannot hold the timeouts and versions of restored runs until every node is upgraded");
    }
    // The settings are merged before any partition finishes, and are the operator's afterwards.
    if (beginRestore(client, manifest)) {
      return false;
    }
    mergeSettings(client, cluster.path("settings"), backupSettings, manifest);
    return true;
  }

  private void printLoadNotice(String subject) {
    printNotice(
        "Loading "
            + subject
            + ". The cluster is unavailable until this command succeeds; if it fails, run it"
            + " again.");
  }

  @Override
  void printText(JsonNode manifest, PrintWriter output) {
    BackupCommand.MANIFEST_COLUMNS.printRecord(output, manifest);
    output.println(verifyOnly ? "The backup is complete." : NEXT_STEPS);
  }

  /**
   * Returns the settings of the backup's cluster. A backup of 0.1.0 holds neither those nor the
   * keys of later children, and a guess would purge reference IDs early or repeat a step unnoticed.
   */
  private JsonNode selectBackupSettings(JsonNode manifest) throws ApiException {
    JsonNode stored = manifest.path("settings");
    if (!stored.isEmpty()) {
      if (!sourceSettings.values.isEmpty()) {
        throw new ApiException(
            "invalid_argument",
            "This backup holds its settings, so it takes none of --run-retention,"
                + " --history-retention and --run-quota");
      }
      return stored;
    }
    if (!sourceSettings.hasAllValues() || !acceptsNewKeys) {
      throw new ApiException(
          "invalid_argument",
          "A backup of 0.1.0 holds no settings, so give the --run-retention, --history-retention"
              + " and --run-quota of its cluster. Add --accept-new-keys too: if a restored run"
              + " starts a child again, that child's steps get new idempotency keys");
    }
    return sourceSettings.values;
  }

  /**
   * Nodes below version 4 serve workers of 0.1.0, which select position keys for any run that they
   * begin. The backup cannot show which later runs those were, but only that such workers existed.
   */
  private void checkKeysAreRepeatable(JsonNode manifest, Path source) throws IOException {
    if (!acceptsNewKeys
        && manifest.path("stateMachineVersion").asInt() < MIN_STATE_MACHINE_VERSION
        && BackupFile.containsRecord(source, RestoreCommand::hasUninheritedPositionKeys)) {
      throw new ApiException(
          "invalid_argument",
          "Workers of 0.1.0 have executed runs of this backup. If one of them began a child or a"
              + " generation after the backup, its steps run again with new idempotency keys. Add"
              + " --accept-new-keys; no key changes if those workers had left before the backup");
    }
  }

  private static boolean hasUninheritedPositionKeys(RunRecord.Builder record) {
    return KeySchemes.isUndecided(record) && record.getHistoryBytes() > 0;
  }

  /**
   * Returns whether a partition has already finished this restore. The check keeps a restore into
   * the wrong cluster from closing its empty partitions.
   */
  private static boolean beginRestore(ApiClient client, JsonNode manifest)
      throws IOException, InterruptedException {
    try {
      changePartitions(client, manifest, "check");
      return changePartitions(client, manifest, "begin");
    } catch (ApiException e) {
      if (e.getCode().equals("invalid_argument")) {
        changePartitions(client, manifest, "abort");
      }
      throw e;
    }
  }

  /**
   * Keeps the new cluster from purging runs earlier, or erasing bytes later, than the backup's
   * cluster.
   */
  private static void mergeSettings(
      ApiClient client, JsonNode current, JsonNode backupSettings, JsonNode manifest)
      throws IOException, InterruptedException {

    ObjectNode changes = ApiClient.createObject();
    for (Map.Entry<String, JsonNode> setting : backupSettings.properties()) {
      long increase = setting.getValue().asLong() - current.path(setting.getKey()).asLong();
      if (setting.getKey().equals("erasureTimeoutMs") ? increase < 0 : increase > 0) {
        changes.set(setting.getKey(), setting.getValue());
      }
    }
    long runRetentionMillis =
        Math.max(current.path("runRetentionMs").asLong(), changes.path("runRetentionMs").asLong());
    if (changes.path("historyRetentionMs").asLong() > runRetentionMillis) {
      changes.put("historyRetentionMs", runRetentionMillis);
    }
    // Restored runs then draw the random values that they drew after the backup.
    if (manifest.has(BackupCommand.RANDOM_SECRET)) {
      changes.set(BackupCommand.RANDOM_SECRET, manifest.get(BackupCommand.RANDOM_SECRET));
    }
    if (!changes.isEmpty()) {
      callWithRetry(client, ClusterSettingsCommand.CHANGE.withJson(changes));
    }
  }

  /**
   * Visits the partitions in slot order, and returns whether any had finished before. Both halves
   * of a later split inherit the change.
   */
  private static boolean changePartitions(ApiClient client, JsonNode manifest, String action)
      throws IOException, InterruptedException {
    String backupId = manifest.path("backupId").asText();
    byte[] body = action.equals("finish") ? encodeBuilds(manifest) : new byte[0];
    int slot = 0;
    boolean finished = false;
    while (slot < Slots.COUNT) {
      ApiRequest request =
          ApiRequest.of("POST", "v1", "restores", backupId, "slots", slot, action)
              .withParameter("backupTime", manifest.path("windowEnd"))
              .withParameter("stateMachineVersion", manifest.path("stateMachineVersion"));
      JsonNode step = callWithRetry(client, request.withBody("application/x-protobuf", body));
      slot = step.required("endSlot").asInt();
      finished |= step.path("finished").asBoolean();
    }
    return finished;
  }

  /** Without its builds, a backup is restored like one that names none. */
  private static byte[] encodeBuilds(JsonNode manifest) {
    SourceBuilds builds =
        SourceBuilds.newBuilder().addAllBuilds(BuildsJson.readBuilds(manifest).toList()).build();
    return builds.getSerializedSize() <= LastBuilds.MAX_BYTES ? builds.toByteArray() : new byte[0];
  }

  /** Returns the number of chunks that this caller has uploaded. */
  private static long uploadChunks(ApiClient client, JsonNode manifest, BackupFile.Reader reader)
      throws IOException, InterruptedException {
    ApiRequest request =
        ApiRequest.of("POST", "v1", "restores", manifest.path("backupId").asText(), "chunks");
    long chunkCount = 0;
    for (byte[] chunk = reader.readChunk(); chunk != null; chunk = reader.readChunk()) {
      callWithRetry(client, request.withBody("application/x-protobuf", chunk));
      chunkCount++;
    }
    return chunkCount;
  }

  static JsonNode callWithRetry(ApiClient client, ApiRequest request)
      throws IOException, InterruptedException {
    return Polling.retryCall(RETRY_TIMEOUT, RETRY_DELAY, () -> client.call(request));
  }
}
