package dev.mailrun.sdk;

import dev.mailrun.protocol.Change;
import dev.mailrun.protocol.LabelTexts;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.feed.FeedPositions;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;

/**
 * One change of the {@linkplain MailrunClient#readChanges change feed}.
 *
 * @param runId for the dead letters of a key, the ID under which they are listed
 * @param instanceId distinguishes the runs that had {@code runId}
 * @param state the state right after the change, which is empty for a key
 * @param labels the labels right after the change
 * @param action what the operator did, such as {@code cancel}; present for an operation
 * @param tokenName the name of the operator's access token, if the cluster has credentials
 * @param deadLetterCount the number of new dead letters
 */
public record RunChange(
    Type type,
    String runId,
    String instanceId,
    String workflow,
    Optional<RunState> state,
    Map<String, String> labels,
    Instant time,
    Optional<String> action,
    Optional<String> tokenName,
    long deadLetterCount) {
  /** What has happened to the run. */
  public enum Type {
    STARTED,
    CLOSED,
    PARKED,
    /** Events of the run have become dead letters. */
    DEAD_LETTER,
    /** An operator has changed the run or one of its dead letters. */
    OPERATION
  }

  static final String TYPE_PREFIX = "CHANGE_TYPE_";

  static RunChange fromProto(Change change) {
    return new RunChange(
        Type.valueOf(change.getType().name().substring(TYPE_PREFIX.length())),
        change.getRunId(),
        HexFormat.of().toHexDigits(change.getInstanceId()),
        change.getWorkflow(),
        Optional.of(change.getStatus())
            .filter(status -> status != RunStatus.RUN_STATUS_UNSPECIFIED)
            .map(RunState::fromProto),
        LabelTexts.toMap(change.getLabelsList()),
        Instant.ofEpochMilli(FeedPositions.getLogTime(change.getFeedTime())),
        Optional.of(change.getAction()).filter(action -> !action.isEmpty()),
        Optional.of(change.getTokenName()).filter(name -> !name.isEmpty()),
        change.getDeadLetterCount());
  }
}
