package dev.mailrun.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mailrun.protocol.PrintableText;
import dev.mailrun.protocol.TextFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code mailrun changes}. */
@Command(description = "Print the starts, closes and other changes of runs as JSON lines.")
public final class ChangesCommand extends ClientCommand {
  private static final Duration POLL_WAIT = Duration.ofSeconds(20);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

  @Option(
      names = "--follow",
      description = "Wait for new changes until interrupted, also through outages.")
  private boolean follow;

  @Option(
      names = "--types",
      paramLabel = "TYPES",
      description = "A list with commas: started, closed, parked, dead_letter, operation.")
  private @Nullable String types;

  @Option(
      names = "--shard",
      paramLabel = "INDEX/COUNT",
      description = "Read one part of the run IDs. INDEX counts from 0.")
  private @Nullable String shard;

  @Option(
      names = "--cursor",
      paramLabel = "CURSOR",
      description = "Continue from here. Default: the oldest change.")
  private @Nullable String cursor;

  @Option(
      names = "--cursor-file",
      paramLabel = "FILE",
      description =
          "Continue from the cursor in FILE, if it exists, and save the cursor after each page.")
  private @Nullable Path cursorFile;

  /** With --json, the answer is the first page. Otherwise it is the last one, already printed. */
  @Override
  JsonNode execute(ApiClient client) throws IOException, InterruptedException {
    if (cursorFile != null && (cursor != null || isOnePage())) {
      throw new IllegalArgumentException(
          "--cursor-file excludes --cursor, and --json without --follow");
    }
    if (cursorFile != null && Files.exists(cursorFile)) {
      cursor = TextFiles.readText(cursorFile).strip();
    }
    while (true) {
      JsonNode page = readPage(client);
      if (isOnePage()) {
        return page;
      }
      printChanges(page);
      saveCursor(page.path("cursor").asText());
      if (!follow && !page.path("hasMore").asBoolean()) {
        return page;
      }
    }
  }

  private boolean isOnePage() {
    return isJsonOutput() && !follow;
  }

  private JsonNode readPage(ApiClient client) throws IOException, InterruptedException {
    ApiRequest request =
        ApiRequest.of("GET", "v1", "changes")
            .withParameter("cursor", cursor)
            .withParameter("types", types)
            .withParameter("shard", shard);
    if (!follow) {
      return client.call(request);
    }
    for (int attempt = 1; ; attempt++) {
      try {
        return client.call(request.withWait(POLL_WAIT));
      } catch (ApiException e) {
        if (!e.isRetryable()) {
          throw e;
        }
        if (attempt == 1) {
          printNotice("mailrun: Retrying: " + e.getMessage());
        }
        Thread.sleep(RETRY_INTERVAL);
      }
    }
  }

  private void printChanges(JsonNode page) throws IOException {
    var lines = new StringBuilder();
    for (JsonNode change : page.path("changes")) {
      lines.append(PrintableText.escape(change.toString())).append('\n');
    }
    getOutput().print(lines);
    // This also flushes the page, so the saved cursor is never ahead of the output.
    if (hasOutputFailed()) {
      throw new IOException("The standard output could not be written");
    }
  }

  private void saveCursor(String next) throws IOException {
    cursor = next;
    if (cursorFile != null) {
      Path temporary = cursorFile.resolveSibling(cursorFile.getFileName() + ".tmp");
      Files.writeString(temporary, next + "\n", UTF_8, CREATE, TRUNCATE_EXISTING, SYNC);
      Files.move(temporary, cursorFile, StandardCopyOption.ATOMIC_MOVE);
    }
  }

  @Override
  void printText(JsonNode answer, PrintWriter output) {
    if (cursorFile == null) {
      printNotice("Continue with --cursor " + cursor);
    }
  }
}
