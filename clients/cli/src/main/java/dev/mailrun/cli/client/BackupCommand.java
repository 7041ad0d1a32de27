package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mailrun.cli.common.CommandException;
import dev.mailrun.protocol.SourceBuild;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mailrun backup}. */
@Command(description = "Write all runs of a live cluster to one file.")
public final class BackupCommand extends ClientCommand {
  /** The field of a manifest that no command prints. */
  static final String RANDOM_SECRET = "randomSecret";

  static final Columns MANIFEST_COLUMNS =
      new Columns()
          .addField("Backup", "backupId")
          .addField("Source cluster", "clusterId")
          .addField("Runs", "runCount")
          .addTime("Window start", "windowStart")
          .addTime("Window end", "windowEnd")
          .add(
              "Last builds",
              manifest ->
                  BuildsJson.readBuilds(manifest)
                      .map(SourceBuild::getBuildId)
                      .distinct()
                      .collect(Collectors.joining(", ")));

  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

  @Parameters(paramLabel = "FILE", description = "The file to create.")
  private Path file = Path.of("");

  @Option(
      names = "--attempts",
      paramLabel = "COUNT",
      description = "How often to start, if nodes fail or leaders change (default: 10).")
  private int maxAttempts = 10;

  @Override
  JsonNode execute(ApiClient client) throws IOException, InterruptedException {
    if (Files.exists(file)) {
      throw new CommandException(file + " exists; a backup never replaces a file");
    }
    Path directory = file.toAbsolutePath().getParent();
    if (directory == null || !Files.isDirectory(directory)) {
      throw new CommandException("The directory " + directory + " does not exist");
    }
    List<String> attemptIds = new ArrayList<>();
    for (int attempt = 1; ; attempt++) {
      try {
        return new BackupAttempt(client, attemptIds).writeBackup(file);
      } catch (ApiException e) {
        boolean temporary = e.isRetryable() || e.getCode().equals(BackupAttempt.INTERRUPTED);
        if (!temporary || attempt >= maxAttempts) {
          throw e;
        }
        printNotice("Attempt " + attempt + " of " + maxAttempts + " failed: " + e.getMessage());
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  @Override
  void printText(JsonNode manifest, PrintWriter output) {
    MANIFEST_COLUMNS.printRecord(output, manifest);
  }
}
