package dev.mailrun.verification.key;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_ACCEPTED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_QUEUED;
import static dev.mailrun.protocol.ResultCode.RESULT_CODE_UNKNOWN;

import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Results;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What senders and handlers have observed of some keys, in true time, and where the events are. */
public final class KeyHistory {
  /** The time of something that did not happen. */
  public static final long NEVER = Long.MAX_VALUE;

  public record EventId(String key, String referenceId) {}

  /** One call of a sender. Its result is UNKNOWN until it is answered. */
  public static final class Attempt {
    public final long calledAt;
    public final boolean buffer;
    public long answeredAt = NEVER;
    public CommandResult result = Results.create(RESULT_CODE_UNKNOWN, "");

    public Attempt(long calledAt, boolean buffer) {
      this.calledAt = calledAt;
      this.buffer = buffer;
    }

    boolean hasStored() {
      return result.getCode() == RESULT_CODE_ACCEPTED || result.getCode() == RESULT_CODE_QUEUED;
    }

    boolean isAcknowledged() {
      return hasStored() || result.getCode() == RESULT_CODE_DUPLICATE;
    }
  }

  /** One claim or subscription. Each time is that of the first execution that got there. */
  public static final class Tenure {
    final String runId;
    final String key;
    final boolean isSubscription;
    public long calledAt = NEVER;
    public long joinedAt = NEVER;
    public long leavingAt = NEVER;
    public long releasedAt = NEVER;
    public long refusedAt = NEVER;

    public Tenure(String runId, String key, boolean isSubscription) {
      this.runId = runId;
      this.key = key;
      this.isSubscription = isSubscription;
    }

    /** Returns whether the call may have been in progress at some time in the interval. */
    boolean isPendingBetween(long startTime, long endTime) {
      return calledAt < endTime && Math.min(joinedAt, refusedAt) > startTime;
    }
  }

  /** The attempts of each event, the earliest first. */
  public final Map<EventId, List<Attempt>> attemptsByEvent = new LinkedHashMap<>();

  /** By any ID. */
  public final Map<String, Tenure> tenures = new LinkedHashMap<>();

  public final Map<String, Long> terminationTimesByRunId = new HashMap<>();

  /** The first attempts of each group were pipelined by one client. */
  public final List<List<EventId>> pipelines = new ArrayList<>();

  /** The runs that claim keys. No run both claims and subscribes. */
  public final Set<String> claimantIds = new HashSet<>();

  /** The final mailbox of each run. */
  public final Map<String, List<EventId>> mailboxes = new LinkedHashMap<>();

  /** For each dead letter of a key: the run that refused the event, or an empty string. */
  public final Map<EventId, List<String>> refusers = new LinkedHashMap<>();

  /** Handlers made calls before the history begins, as after a restore. */
  public boolean hasEarlierCalls;

  /** The claims that a backup may hold as pending, by the IDs of {@link #tenures}. */
  final Map<String, Tenure> restoredPendingTenures = new HashMap<>();

  /** Continues {@code source} from a backup whose window has just ended. */
  public void restorePendingTenures(KeyHistory source, long windowStartTime) {
    source.tenures.forEach(
        (id, tenure) -> {
          if (tenure.isPendingBetween(windowStartTime, NEVER)) {
            var pending = new Tenure(tenure.runId, tenure.key, tenure.isSubscription);
            pending.calledAt = tenure.calledAt;
            restoredPendingTenures.put(id, pending);
          }
        });
  }

  public List<Attempt> listAttempts(EventId event) {
    return attemptsByEvent.computeIfAbsent(event, _ -> new ArrayList<>());
  }

  public void addDeadLetter(EventId event, String refusedByRunId) {
    refusers.computeIfAbsent(event, _ -> new ArrayList<>()).add(refusedByRunId);
  }

  /** Returns the time before which {@code tenure} has certainly not ended. */
  long getCertainEnd(Tenure tenure) {
    return Math.min(tenure.leavingAt, terminationTimesByRunId.getOrDefault(tenure.runId, NEVER));
  }
}
