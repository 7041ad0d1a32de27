package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mailrun.cli.common.ExitCode;
import dev.mailrun.protocol.PrintableText;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The results of a {@link BulkOperation}, with its refusals grouped by reason. It is thread-safe.
 */
final class BulkSummary {
  private static final int MAX_REASON_COUNT = 20;
  private static final int MAX_EXAMPLE_COUNT = 3;

  /** The run has closed or expired since it was listed. */
  private static final Set<String> SKIPPED_CODES = Set.of("run_closed", "run_not_found");

  /** The parts of a reason that differ from run to run. */
  private static final Pattern VARIABLE_PART =
      Pattern.compile(" at position \\d+| in \\d+ s$|(?<=Key|run|child) \".*?\"");

  private final boolean isDryRun;
  private final Map<String, ObjectNode> refusalsByReason = new HashMap<>();
  private final List<String> exampleRunIds = new ArrayList<>();
  private long runCount;
  private long skippedCount;
  private long refusedCount;

  BulkSummary(boolean isDryRun) {
    this.isDryRun = isDryRun;
  }

  /** Counts an element of the results of a batch. A success with a detail is only partial. */
  synchronized void addResult(String runId, JsonNode result) {
    if (isSkipped(result)) {
      skippedCount++;
    } else if (result.has("detail")) {
      addRefusal(runId, result);
    } else if (++runCount <= MAX_EXAMPLE_COUNT) {
      exampleRunIds.add(runId);
    }
  }

  static boolean isSkipped(JsonNode result) {
    return SKIPPED_CODES.contains(result.path("code").asText())
        || result.path("outcome").asText().equals("unchanged");
  }

  private void addRefusal(String runId, JsonNode result) {
    refusedCount++;
    String reason = VARIABLE_PART.matcher(result.path("detail").asText()).replaceAll("");
    boolean isListed =
        refusalsByReason.size() < MAX_REASON_COUNT || refusalsByReason.containsKey(reason);
    ObjectNode refusal =
        refusalsByReason.computeIfAbsent(
            isListed ? reason : "Other reasons",
            detail ->
                ApiClient.createObject()
                    .put("status", result.path("status").asInt())
                    .put("code", result.path("code").textValue())
                    .put("detail", detail));
    refusal.put("runCount", refusal.path("runCount").asLong() + 1);
    ArrayNode examples = refusal.withArrayProperty("exampleRunIds");
    if (examples.size() < MAX_EXAMPLE_COUNT) {
      examples.add(runId);
    }
  }

  synchronized boolean isEmpty() {
    return runCount + skippedCount + refusedCount == 0;
  }

  synchronized String describeProgress() {
    return "%d runs %s, %d skipped, %d refused"
        .formatted(runCount, isDryRun ? "to change" : "changed", skippedCount, refusedCount);
  }

  synchronized ObjectNode toJson() {
    ObjectNode json =
        ApiClient.createObject()
            .put("dryRun", isDryRun)
            .put("runCount", runCount)
            .put("skippedCount", skippedCount)
            .put("refusedCount", refusedCount);
    exampleRunIds.forEach(json.putArray("exampleRunIds")::add);
    json.putArray("refusals")
        .addAll(
            refusalsByReason.values().stream()
                .sorted(Comparator.comparingLong(refusal -> -refusal.path("runCount").asLong()))
                .toList());
    return json;
  }

  /** Returns the highest exit status of a refusal in {@code summary}. */
  static int selectExitCode(JsonNode summary) {
    return summary
        .path("refusals")
        .valueStream()
        .mapToInt(refusal -> new ApiException(refusal).getExitCode())
        .max()
        .orElse(ExitCode.OK);
  }

  static void printText(JsonNode summary, String countLabel, PrintWriter output) {
    if (summary.path("dryRun").asBoolean()) {
      String examples = Columns.formatValue(summary.path("exampleRunIds"));
      output.println(
          PrintableText.escape(
              "Dry run. Runs that would change: "
                  + summary.path("runCount")
                  + (examples.isEmpty() ? "" : ", such as " + examples)));
    } else {
      output.println(countLabel + ": " + summary.path("runCount"));
    }
    if (summary.path("skippedCount").asLong() > 0) {
      output.println(
          "Closed meanwhile, or with nothing to change: " + summary.path("skippedCount"));
    }
    if (summary.path("refusedCount").asLong() > 0) {
      output.println("Refused: " + summary.path("refusedCount"));
      new Columns()
          .addField("RUNS", "runCount")
          .addField("REASON", "detail")
          .addField("EXAMPLES", "exampleRunIds")
          .printRows(output, summary.path("refusals"));
    }
  }
}
