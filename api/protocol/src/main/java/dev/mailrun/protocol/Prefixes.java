package dev.mailrun.protocol;

/** Matches names against the prefix of an access token. The empty prefix matches all of them. */
public final class Prefixes {
  private Prefixes() {}

  /** Takes a run ID, or the ID of a key's record. */
  public static boolean matchesId(String prefix, String id) {
    return prefix.isEmpty() || Keys.removePrefix(id).startsWith(prefix);
  }

  /**
   * Returns whether lists and tasks include the run, or the key's record, which has no workflow.
   */
  public static boolean matchesRun(String prefix, String id, String workflow) {
    return matchesId(prefix, id) && (workflow.startsWith(prefix) || Keys.isRecordId(id));
  }
}
