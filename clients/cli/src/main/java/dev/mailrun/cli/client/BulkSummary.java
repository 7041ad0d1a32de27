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
  private long unknownCount;

  BulkSummary(boolean isDryRun) {
    this.isDryRun = isDryRun;
  }

  /** Counts an element of the results of a batch. A success with a detail is only partial. */
  synchronized void addResult(String runId, JsonNode result) {
    if (isSkipped(result)) {
      skippedCount++;
    } else if (result.has("detail")) {
      refusedCount++;
      addReason(runId, result);
    } else if (++runCount <= MAX_EXAMPLE_COUNT) {
      exampleRunIds.add(runId);
    }
  }

  /** Counts a result that follows an attempt in doubt. Only a success settles that attempt. */
  synchronized void addResultInDoubt(String runId, JsonNode result) {
    if (isDryRun || !(result.has("code") || isSkipped(result))) {
      addResult(runId, result);
      return;
    }
    unknownCount++;
    if (!isSkipped(result)) {
      addReason(runId, new ApiException(result).toUnknownOutcome().getProblem());
    }
  }

  /**
   * Returns whether a run may have changed, given that {@code unansweredCount} batches may have.
   */
  synchronized boolean mayHaveChangedRuns(int unansweredCount) {
    return !isDryRun && runCount + unknownCount + unansweredCount > 0;
  }

  private static boolean isSkipped(JsonNode result) {
    return SKIPPED_CODES.contains(result.path("code").asText())
        || result.path("outcome").asText().equals("unchanged");
  }

  private void addReason(String runId, JsonNode result) {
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
    return runCount + skippedCount + refusedCount + unknownCount == 0;
  }

  synchronized String describeProgress() {
    return "%d runs %s, %d skipped, %d refused"
            .formatted(runCount, isDryRun ? "to change" : "changed", skippedCount, refusedCount)
        + (unknownCount > 0 ? ", " + unknownCount + " unknown" : "");
  }

  synchronized ObjectNode toJson() {
    ObjectNode json =
        ApiClient.createObject()
            .put("dryRun", isDryRun)
            .put("runCount", runCount)
            .put("skippedCount", skippedCount)
            .put("refusedCount", refusedCount)
            .put("unknownCount", unknownCount);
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
    int exitCode =
        summary
            .path("refusals")
            .valueStream()
            .mapToInt(refusal -> new ApiException(refusal).getExitCode())
            .max()
            .orElse(ExitCode.OK);
    boolean mayHaveChanged =
        !summary.path("dryRun").asBoolean()
            && summary.path("runCount").asLong() + summary.path("unknownCount").asLong() > 0;
    // UNAVAILABLE promises that nothing has changed.
    return exitCode == ExitCode.UNAVAILABLE && mayHaveChanged ? ExitCode.OUTCOME_UNKNOWN : exitCode;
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
    if (summary.path("unknownCount").asLong() > 0) {
      output.println("Perhaps changed by an unanswered attempt: " + summary.path("unknownCount"));
    }
    if (summary.path("refusedCount").asLong() > 0) {
      output.println("Refused: " + summary.path("refusedCount"));
    }
    if (!summary.path("refusals").isEmpty()) {
      new Columns()
          .addField("RUNS", "runCount")
          .addField("REASON", "detail")
          .addField("EXAMPLES", "exampleRunIds")
          .printRows(output, summary.path("refusals"));
    }
  }
}
