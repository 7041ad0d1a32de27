package dev.mailrun.verification.trace;

import dev.mailrun.protocol.Limits;
import java.time.Duration;
import java.util.List;

/** What the workload and the checker must both know about names and results. */
public final class Conventions {
  /** Starts the name of each event that one run sends to another. No such name is sent twice. */
  public static final String RELAY_PREFIX = "relay-";

  /** The only event name that the workload's runs discard when it is unread. */
  public static final String DISCARDED_NAME = "scan";

  /** Starts the name of each event that is sent without a reference ID, and only once. */
  public static final String ANONYMOUS_PREFIX = "anonymous-";

  /** The name of the events that a handler reads before it continues as new. */
  public static final String CONTINUATION_NAME = "continue";

  /** No run has this ID, under which the kills and pauses of workers are recorded. */
  public static final String WORKER_FAULTS_RUN_ID = "";

  /** No run has this ID, under which the backups of the fault runner are recorded. */
  public static final String BACKUPS_RUN_ID = "backups";

  /** The least value that the fault runner gives both retentions. */
  public static final Duration MIN_RETENTION = Duration.ofDays(3);

  /** The least value that the fault runner gives {@code key-buffer-timeout}. */
  public static final Duration MIN_KEY_BUFFER_TIMEOUT = Duration.ofMillis(1_500);

  private Conventions() {}

  /**
   * Returns the reference ID under which an event is recorded. If the SDK or the cluster chooses
   * it, the event's unique name stands in, so that a second delivery is a repeated ID.
   */
  public static String getRecordedReferenceId(String name, String referenceId) {
    boolean generated = name.startsWith(RELAY_PREFIX) || isAnonymous(name) || isChildOutcome(name);
    return generated ? name : referenceId;
  }

  public static boolean isAnonymous(String name) {
    return name.startsWith(ANONYMOUS_PREFIX);
  }

  public static boolean isChildOutcome(String name) {
    return name.startsWith(Limits.CHILD_EVENT_PREFIX);
  }

  /** Adds a step's result to a digest that starts at 0. The last digest is the run's result. */
  public static long extendDigest(long digest, long stepResult) {
    return digest * 1_000_003 + stepResult;
  }

  public static long sumChecksums(List<Event> events) {
    return events.stream().mapToLong(Event::getPayloadChecksum).sum();
  }

  public static boolean isClosed(Status status) {
    return status == Status.STATUS_COMPLETED
        || status == Status.STATUS_FAILED
        || status == Status.STATUS_CANCELLED;
  }
}
