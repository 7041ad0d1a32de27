package dev.mailrun.verification.check;

/** The delays that the checker measures. */
enum Delay {
  /** From the first attempt of an SDK send to its definite answer. */
  SEND("send"),
  /** From a deadline to the first evidence that the timeout was decided. */
  DECISION("decision"),
  /** From a deadline to the handler, outside a storm. */
  HANDLER("handler"),
  /** From a storm's deadline to the handler. */
  STORM_HANDLER("storm"),
  /** How far the stamp of an event lies before its first attempt. */
  CLOCK_LAG("clock lag"),
  /** From the end of a handler to the close of its run. */
  COMPLETION("completion");

  private final String label;

  Delay(String label) {
    this.label = label;
  }

  String getLabel() {
    return label;
  }
}
