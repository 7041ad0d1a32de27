package dev.mailrun.verification.promise;

/** What the checker counts separately. {@code docs/guarantees.md} states each in full. */
public enum Promise {
  P1("an acknowledged send or start is durable"),
  P2("a repeated reference ID adds nothing"),
  P3("a closed run refuses sends"),
  P4("every replay sees the one recorded outcome"),
  P5("waits read events in mailbox order"),
  P6("no early timeout; an earlier event wins"),
  P7("timeouts are at most 5 s late"),
  P8("no node gives a stale answer to a send"),
  ANSWERS("a refusal is justified and stores nothing"),
  SEQUENCES("sequences are consecutive, in real-time order"),
  SEND_ORDER("pipelined sends keep the order of the calls"),
  CLOSE_ON_TIMEOUT("an event is read or refused"),
  UNREAD_EVENTS("no accepted event is dropped silently"),
  LIFECYCLE("a run starts once and ends as requested"),
  STEPS("a step has one key and one recorded result"),
  STEP_REPEATS("only a failure or a lost worker repeats a step"),
  VERSIONS("a guarded change executes one branch"),
  PARKING("only a crashing handler parks, with a cause"),
  CONTINUE_AS_NEW("each generation reads the next event"),
  LIMITS("only an oversized payload is refused as such"),
  KEY_LOSS("an event of a key is stored or a dead letter"),
  KEY_DUPLICATES("it reaches one holder, or each subscriber once"),
  KEY_REFUSALS("a refusal by a key or holder stores nothing"),
  KEY_CLAIMS("claims are exclusive, and sends see them"),
  KEY_ORDER("mailboxes have the order of the key"),
  KEY_EXPIRY("a buffered event expires neither early nor in a hold"),
  RESETS("a reset restores events, labels, names and keys"),
  CLOSING_TIMES("a name closes at its time or release, and for good"),
  CHILD_POLICIES("a child is stopped as its close policy says"),
  REPLIES("a reply never changes, until it expires"),
  ERASURE("an erased run shows no data"),
  FEED("the feed has each change once, and no other"),
  BACKUPS("a backup that was taken under load is intact"),
  READS("reads are linearizable"),
  CLUSTER_TIME("cluster time is not ahead of true time"),
  PROGRESS("every run closes once faults have ended"),
  FAILOVER("sends resume within 2 s of a crash"),
  ZONE_RETURN("no refusal, and sends take 100 ms at p99, or 150 ms across regions"),
  TIMER_LATENESS("healthy: decided in 100 ms at p99, 1 s at most");

  private final String summary;

  Promise(String summary) {
    this.summary = summary;
  }

  public String getSummary() {
    return summary;
  }
}
