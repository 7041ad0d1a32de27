package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code mailrun reset}. */
@Command(
    description = "Reopen failed runs at their failed step, unless that could repeat an effect.")
public final class ResetCommand extends RunActionCommand {
  @Option(
      names = "--position",
      paramLabel = "N",
      description = "The first history position to discard. Default: the failed step.")
  private @Nullable Integer position;

  @Option(
      names = "--force",
      description = "Reset even if an effect, such as a completed step, may repeat.")
  private boolean force;

  @Option(
      names = "--hold-timeouts",
      description = "Hold the timeouts of the runs until 'timeouts release'.")
  private boolean holdTimeouts;

  @Option(
      names = "--new-idempotency-keys",
      description = "Give all further steps new idempotency keys.")
  private boolean newIdempotencyKeys;

  @Option(
      names = "--choose-version",
      paramLabel = "CHANGE:VERSION",
      description = "Discard the marker of this change too, and record this version instead.")
  private @Nullable String chosenVersion;

  public ResetCommand() {
    super("reset", "Reset ", "Reset runs");
  }

  @Override
  List<String> getDefaultStatuses() {
    return List.of("failed");
  }

  @Override
  boolean checksDryRun() {
    return true;
  }

  @Override
  ObjectNode createBody(JsonNode listedRun) {
    ObjectNode body =
        ApiClient.createObject()
            .put("position", position)
            .put("force", force)
            .put("holdTimeouts", holdTimeouts)
            .put("newIdempotencyKeys", newIdempotencyKeys)
            .put("dryRun", isDryRun());
    if (chosenVersion != null) {
      body.put("chosenVersion", chosenVersion);
    }
    return addPreconditions(body, listedRun);
  }

  @Override
  String describeAnswer(JsonNode answer, String id) {
    return (isDryRun() ? "Would reset " : "Reset ")
        + id
        + " to position "
        + answer.path("position");
  }
}
