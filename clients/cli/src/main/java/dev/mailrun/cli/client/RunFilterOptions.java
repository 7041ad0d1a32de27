package dev.mailrun.cli.client;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select runs. All of them must match. */
final class RunFilterOptions {
  @Option(
      names = "--status",
      paramLabel = "STATUS",
      description = "running, parked, cancelling, completed, failed or cancelled.")
  private @Nullable String status;

  @Option(names = "--workflow", paramLabel = "NAME", description = "Only runs of this workflow.")
  private @Nullable String workflow;

  @Option(names = "--older-than", paramLabel = "DURATION", description = "The least age, as 12h.")
  private @Nullable Duration minAge;

  @Option(names = "--newer-than", paramLabel = "DURATION", description = "The greatest age.")
  private @Nullable Duration maxAge;

  @Option(
      names = "--overdue",
      description = "Only runs whose wait for an event or a child is open after its deadline.")
  private boolean overdue;

  @Option(
      names = "--label",
      paramLabel = "NAME:VALUE",
      description = "Only runs with this label. It may be repeated.")
  private List<String> labels = new ArrayList<>();

  @Option(names = "--waiting-for", paramLabel = "NAME", description = "An event of the open wait.")
  private @Nullable String waitingFor;

  @Option(names = "--failure-type", paramLabel = "TYPE", description = "The type of the failure.")
  private @Nullable String failureType;

  @Option(
      names = "--retrying-step",
      paramLabel = "NAME",
      description = "A step that has failed and has another attempt.")
  private @Nullable String retryingStep;

  @Option(
      names = "--closed-older-than",
      paramLabel = "DURATION",
      description = "The least time since the run closed.")
  private @Nullable Duration minClosedAge;

  @Option(
      names = "--closed-newer-than",
      paramLabel = "DURATION",
      description = "The greatest time since the run closed.")
  private @Nullable Duration maxClosedAge;

  @Option(
      names = "--lacks-version",
      paramLabel = "CHANGE:VERSION",
      description = "Only open runs that have not recorded this version or a later one.")
  private @Nullable String lacksVersion;

  @Option(
      names = "--needs-version-call",
      paramLabel = "CHANGE",
      description = "Only open runs that would park on code without a call for this change.")
  private @Nullable String needsVersionCall;

  boolean isEmpty() {
    ApiRequest request = ApiRequest.of("GET");
    return addParameters(request)
        .target()
        .equals(new RunFilterOptions().addParameters(request).target());
  }

  boolean selectsRetryingStep() {
    return retryingStep != null;
  }

  /** Returns the listing of the given status, or else of {@code defaultStatuses}. */
  ApiRequest createListing(List<String> defaultStatuses) {
    ApiRequest listing = addParameters(ApiRequest.of("GET", "v1", "runs"));
    return status != null
        ? listing
        : listing.withParameter("status", String.join(",", defaultStatuses));
  }

  /** Returns {@code request} with the filter as its query parameters. */
  ApiRequest addParameters(ApiRequest request) {
    ApiRequest filtered =
        request
            .withParameter("status", status)
            .withParameter("lacksVersion", lacksVersion)
            .withParameter("needsVersionCall", needsVersionCall)
            .withParameter("workflow", workflow)
            .withParameter("overdue", overdue)
            .withParameter("waitingFor", waitingFor)
            .withParameter("failureType", failureType)
            .withParameter("retryingStep", retryingStep)
            .withParameter("startedBefore", computeTime(minAge))
            .withParameter("startedAfter", computeTime(maxAge))
            .withParameter("closedBefore", computeTime(minClosedAge))
            .withParameter("closedAfter", computeTime(maxClosedAge));
    for (String label : labels) {
      filtered = filtered.withParameter("label", label);
    }
    return filtered;
  }

  private static @Nullable Long computeTime(@Nullable Duration age) {
    return age == null ? null : Math.max(0, Instant.now().minus(age).toEpochMilli());
  }
}
