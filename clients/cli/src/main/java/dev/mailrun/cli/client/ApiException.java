package dev.mailrun.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mailrun.cli.common.CommandException;
import dev.mailrun.cli.common.ExitCode;

/** A request that did not succeed, with the node's problem document or one of the same form. */
public final class ApiException extends CommandException {
  static final String OUTCOME_UNKNOWN = "outcome_unknown";
  static final String UNREACHABLE = "unreachable";

  private static final long serialVersionUID = 1;

  private final transient JsonNode problem;

  ApiException(JsonNode problem) {
    super(
        selectExitCode(problem),
        problem.path("detail").asText() + " (" + problem.path("code").asText() + ")");
    this.problem = problem;
  }

  ApiException(String code, String detail) {
    this(ApiClient.createObject().put("code", code).put("detail", detail));
  }

  public String getCode() {
    return problem.path("code").asText();
  }

  /** Returns whether repeating the same request may succeed. */
  public boolean isRetryable() {
    return getExitCode() != ExitCode.FAILED;
  }

  /** Returns this problem as the last answer to a request whose earlier attempt is in doubt. */
  ApiException toUnknownOutcome() {
    return getExitCode() == ExitCode.OUTCOME_UNKNOWN
        ? this
        : new ApiException(
            OUTCOME_UNKNOWN,
            "An earlier attempt may have taken effect. Last answer: "
                + problem.path("detail").asText());
  }

  JsonNode getProblem() {
    return problem;
  }

  private static int selectExitCode(JsonNode problem) {
    String code = problem.path("code").asText();
    int status = problem.path("status").asInt();
    if (code.equals(OUTCOME_UNKNOWN) || code.equals("internal_error")) {
      return ExitCode.OUTCOME_UNKNOWN;
    }
    boolean temporary = code.equals(UNREACHABLE) || status == 429 || status == 503;
    return temporary ? ExitCode.UNAVAILABLE : ExitCode.FAILED;
  }
}
