package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mailrun.protocol.PrintableText;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that changes one run, or all runs that match a filter. */
public abstract class RunActionCommand extends ClientCommand {
  private static final List<String> OPEN_STATUSES = List.of("cancelling", "running", "parked");

  private static final int MAX_RATE = 1_000_000;

  private static final int INSTANCE_PRECONDITION_VERSION = 5;

  private final String path;
  private final String confirmation;
  private final String countLabel;

  @Parameters(arity = "0..1", paramLabel = "RUN_ID")
  private @Nullable String runId;

  @Mixin final RunFilterOptions filter = new RunFilterOptions();

  @Option(
      names = "--all",
      description = "Every run to which the command applies, without a filter.")
  private boolean all;

  @Option(names = "--dry-run", description = "Report what would happen, and change nothing.")
  private boolean dryRun;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "The most runs a second. Default: 10000.")
  private int rate = 10_000;

  /** The commands that end a run. */
  abstract static class End extends RunActionCommand {
    @Option(names = "--reason", paramLabel = "TEXT", description = "Recorded with the run.")
    private String reason = "";

    End(String path, String confirmation, String countLabel) {
      super(path, confirmation, countLabel);
    }

    @Override
    ObjectNode createBody(JsonNode listedRun) {
      return super.createBody(listedRun).put("reason", reason);
    }
  }

  /** {@code mailrun cancel}. */
  @Command(description = "Close the mailboxes of runs and let their handlers compensate.")
  public static final class Cancel extends End {
    public Cancel() {
      super("cancel", "Cancelling ", "Cancelling runs");
    }
  }

  /** {@code mailrun terminate}. */
  @Command(description = "Close runs without running their handlers.")
  public static final class Terminate extends End {
    public Terminate() {
      super("terminate", "Terminated ", "Terminated runs");
    }
  }

  /** {@code mailrun resume}. */
  @Command(
      description =
          "Retry runs that are parked or in a backoff. A filter selects parked runs by default.")
  public static final class Resume extends RunActionCommand {
    @Option(
        names = "--choose-version",
        paramLabel = "CHANGE:VERSION",
        description = "The version to record, for runs that are parked with VersionUnknown.")
    private @Nullable String chosenVersion;

    public Resume() {
      super("resume", "Resumed ", "Resumed runs");
    }

    @Override
    ObjectNode createBody(JsonNode listedRun) {
      ObjectNode body = super.createBody(listedRun);
      return chosenVersion == null ? body : body.put("chosenVersion", chosenVersion);
    }

    @Override
    List<String> getDefaultStatuses() {
      return filter.selectsRetryingStep() ? OPEN_STATUSES : List.of("parked");
    }

    @Override
    JsonNode applyToRun(ApiClient client, String id) throws IOException, InterruptedException {
      var answer = (ObjectNode) super.applyToRun(client, id);
      return answer.put("runCount", answer.path("outcome").asText().equals("unchanged") ? 0 : 1);
    }

    @Override
    String describeAnswer(JsonNode answer, String id) {
      return answer.path("runCount").asInt() == 0
          ? "The run is neither parked nor in a backoff"
          : "Resumed runs: 1";
    }
  }

  RunActionCommand(String path, String confirmation, String countLabel) {
    this.path = path;
    this.confirmation = confirmation;
    this.countLabel = countLabel;
  }

  /** Returns the statuses that a filter without one selects. */
  List<String> getDefaultStatuses() {
    return OPEN_STATUSES;
  }

  /** Returns the body for one run. {@code listedRun} is empty unless a filter has selected it. */
  ObjectNode createBody(JsonNode listedRun) {
    ObjectNode body = ApiClient.createObject();
    // A later run may have the ID of a listed one. A cluster that is being upgraded cannot check
    // it.
    return listedRun.path("stateMachineVersion").asInt() >= INSTANCE_PRECONDITION_VERSION
        ? body.set("instanceId", listedRun.get("instanceId"))
        : body;
  }

  /** The preconditions keep a retry from changing a run that has closed again, or a later run. */
  static ObjectNode addPreconditions(ObjectNode body, JsonNode listedRun) {
    for (String field : List.of("instanceId", "closedAt")) {
      if (listedRun.hasNonNull(field)) {
        body.set(field, listedRun.get(field));
      }
    }
    return body;
  }

  /** Returns whether the route takes {@code dryRun}. Otherwise a dry run only counts the runs. */
  boolean checksDryRun() {
    return false;
  }

  final boolean selectsRuns() {
    return runId != null || all || !filter.isEmpty();
  }

  final boolean isDryRun() {
    return dryRun;
  }

  @Override
  JsonNode execute(ApiClient client) throws IOException, InterruptedException {
    if ((runId != null) == (all || !filter.isEmpty())) {
      throw new IllegalArgumentException("Give either RUN_ID, or filters or --all");
    }
    if (rate < 1 || rate > MAX_RATE) {
      throw new IllegalArgumentException("--rate must be 1 to " + MAX_RATE + ", but is " + rate);
    }
    boolean onlyCounts = dryRun && !checksDryRun();
    if (runId == null) {
      ApiRequest request = createRequest("v1", "run-batches");
      var summary = new BulkSummary(dryRun);
      new BulkOperation(client, onlyCounts ? null : request, this::createBody, rate, summary)
          .execute(filter.createListing(getDefaultStatuses()), this::printNotice);
      return summary.toJson();
    }
    if (onlyCounts) {
      throw new IllegalArgumentException("--dry-run needs filters or --all in place of RUN_ID");
    }
    return applyToRun(client, runId);
  }

  JsonNode applyToRun(ApiClient client, String id) throws IOException, InterruptedException {
    return client.call(
        createRequest("v1", "runs", id).withJson(createBody(ApiClient.createObject())));
  }

  String describeAnswer(JsonNode answer, String id) {
    return confirmation + id;
  }

  @Override
  void printText(JsonNode answer, PrintWriter output) {
    if (runId == null) {
      BulkSummary.printText(answer, countLabel, output);
      return;
    }
    output.println(PrintableText.escape(describeAnswer(answer, runId)));
    if (answer.has("detail")) {
      output.println(PrintableText.escape(answer.path("detail").asText()));
    }
  }

  @Override
  final int selectExitCode(JsonNode answer) {
    return BulkSummary.selectExitCode(answer);
  }

  private ApiRequest createRequest(String... firstSegments) {
    return ApiRequest.of(
        "POST", Stream.concat(Stream.of(firstSegments), Stream.of(path.split("/"))).toArray());
  }
}
