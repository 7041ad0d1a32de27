package dev.mailrun.protocol;

import java.time.Duration;

/** Limits and reserved values that clients and nodes share. */
public final class Limits {
  public static final int MAX_PAYLOAD_BYTES = 1 << 20;

  /** Applies to the UTF-8 form of run IDs, reference IDs and all names. */
  public static final int MAX_NAME_BYTES = 512;

  /** The most event names in one wait, and in the discarded names of a workflow. */
  public static final int MAX_NAME_COUNT = 256;

  /** The most labels of a run, and of a filter. */
  public static final int MAX_LABEL_COUNT = 16;

  /** The most label names that one commit sets or removes. */
  public static final int MAX_LABEL_CHANGES = 128;

  /** The most events in one outcome. A batch wait that asks for more receives this many. */
  public static final int MAX_OUTCOME_EVENTS = 1000;

  /** The most children that one open history entry starts. */
  public static final int MAX_CHILD_BATCH = 256;

  /** The most keys that one run holds or subscribes to. */
  public static final int MAX_KEYS_PER_RUN = 1_000;

  public static final int MAX_SUBSCRIBER_COUNT = 10_000;

  /** A page, a task or a batch outcome takes no further item once it has reached this size. */
  public static final int PAGE_BYTES = 1 << 20;

  public static final int MAX_COMMIT_BYTES = 4 << 20;
  public static final int MAX_COMMIT_ENTRIES = 10_000;
  public static final int MAX_FRAME_BYTES = 16 << 20;

  /** A node reassigns the tasks of a worker that has sent nothing for this long. */
  public static final int WORKER_TIMEOUT_MILLIS = 2_500;

  /** The prefix of the event names that carry a {@link ChildOutcome}. Clients cannot send them. */
  public static final String CHILD_EVENT_PREFIX = "mailrun:child:";

  /**
   * The version of the task protocol and of the history entries that this SDK understands. A worker
   * serves every partition from {@link #MIN_SUPPORTED_VERSION} on, so a commit may use a field or
   * an enum value only if {@code Task.state_machine_version} has it.
   */
  public static final int WORKER_PROTOCOL_VERSION = 5;

  /**
   * The worker protocol and state machine version of 0.4.0, the oldest release that may connect.
   */
  public static final int MIN_SUPPORTED_VERSION = 4;

  /** The most events of one HTTP batch. */
  public static final int MAX_BATCH_EVENTS = 1000;

  /** The largest request body of an HTTP batch. */
  public static final int MAX_BATCH_BYTES = 4 << 20;

  /** The most sends that one request carries after its first. */
  public static final int MAX_FOLLOWING_SENDS = 767;

  /** The most elements of {@code SendEvent.preceding_names}. */
  public static final int MAX_PRECEDING_NAMES = 32;

  /** A run recognizes the request token of a hold or release for at least this long. */
  public static final long HOLD_TOKEN_RETENTION_MILLIS = 600_000;

  /** A run outlives an acknowledgement by this time, or by the run retention if that is shorter. */
  public static final long ACKNOWLEDGEMENT_RETENTION_MILLIS = 60_000;

  /**
   * The shortest run retention. A client's attempt stays valid for half of the retention, but at
   * least for half of this, and must expire before its run can be purged and its ID reused.
   */
  public static final long MIN_RUN_RETENTION_MILLIS = 2_000;

  /** The longest wait of one request for a reply, or over HTTP for the end of a run. */
  public static final int MAX_WAIT_MILLIS = 300_000;

  private Limits() {}

  /**
   * Returns the erasure timeout for the value of its setting, in which 0 stands for the default.
   */
  public static long getErasureTimeoutMillis(long settingMillis) {
    return settingMillis == 0 ? Duration.ofHours(24).toMillis() : settingMillis;
  }
}
