package dev.mailrun.sdk.workflow;

/**
 * A run cannot claim a key or subscribe to it, because a run has it in a way that excludes that.
 */
public final class KeyInUseException extends TerminalException {
  private static final long serialVersionUID = 1;

  private final String key;

  /** Creates the exception from the recorded refusal. */
  public KeyInUseException(String key) {
    super(
        "key \""
            + key
            + "\" is in use: a claim excludes other claims, and all subscriptions, also the run's own");
    this.key = key;
  }

  /** Returns the key. */
  public String key() {
    return key;
  }
}
