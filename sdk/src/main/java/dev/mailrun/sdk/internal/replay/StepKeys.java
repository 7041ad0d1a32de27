package dev.mailrun.sdk.internal.replay;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mailrun.protocol.KeyScheme;
import dev.mailrun.protocol.Task;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;

/**
 * Derives the idempotency keys of one generation's steps.
 *
 * <p>Two workers never use different keys for one step. The first commit fixes the scheme, and a
 * run that has recorded one goes only to workers that support it. Before that commit, a single step
 * has index 0 in both schemes. A parallel group starts only after {@code OCCURRENCE} is durable,
 * and that is not chosen if another worker may have started the group with {@code POSITION}.
 */
final class StepKeys {
  private final KeyScheme scheme;
  private final Map<String, Integer> stepCountsByName = new HashMap<>();

  StepKeys(Task task) {
    this.scheme = selectScheme(task);
  }

  static KeyScheme selectScheme(Task task) {
    if (task.getKeyScheme() != KeyScheme.KEY_SCHEME_UNSPECIFIED) {
      return task.getKeyScheme();
    }
    return isSelectingOccurrence(task)
        ? KeyScheme.KEY_SCHEME_OCCURRENCE
        : KeyScheme.KEY_SCHEME_POSITION;
  }

  /** Returns whether the first commit of {@code task} must record {@code OCCURRENCE}. */
  static boolean isSelectingOccurrence(Task task) {
    return task.getKeyScheme() == KeyScheme.KEY_SCHEME_UNSPECIFIED
        && task.getStateMachineVersion() >= 2
        && task.getHistoryLength() == 0
        && !task.getEarlierBuilds().getPositionKeys();
  }

  /** Returns the number that distinguishes the next step from the others with {@code name}. */
  int allocateIndex(String name, int position) {
    return scheme == KeyScheme.KEY_SCHEME_POSITION
        ? position
        : stepCountsByName.merge(name, 1, Integer::sum) - 1;
  }

  static String formatKey(RunIdentity run, String name, int index) {
    String identity =
        run.instanceId() + "/" + run.generation() + "/" + index + "/" + run.runId().length();
    return UUID.nameUUIDFromBytes((identity + "/" + run.runId() + name).getBytes(UTF_8)).toString();
  }
}
