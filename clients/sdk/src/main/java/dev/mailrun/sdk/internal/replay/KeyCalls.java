package dev.mailrun.sdk.internal.replay;

import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.KeyEntry;
import dev.mailrun.protocol.KeyOperation;
import dev.mailrun.protocol.Limits;
import dev.mailrun.sdk.Names;
import dev.mailrun.sdk.workflow.KeyInUseException;
import dev.mailrun.sdk.workflow.TerminalException;

/** Replays or records the claims, subscriptions and releases of a handler. */
final class KeyCalls {
  private KeyCalls() {}

  static void changeKey(HistoryCursor cursor, KeyOperation operation, String key) {
    KeyEntry request =
        KeyEntry.newBuilder()
            .setOperation(operation)
            .setKey(Names.requireValid("key", key))
            .build();
    HistoryEntry attempted = HistoryEntry.newBuilder().setKey(request).build();
    HistoryEntry recorded = cursor.peek();
    if (recorded == null) {
      recorded = cursor.resolve(attempted);
    }
    KeyEntry entry = recorded.getKey();
    if (entry.getOperation() != operation || !entry.getKey().equals(key)) {
      throw cursor.diverge(recorded, Failures.describeCall(attempted));
    }
    cursor.advance();
    switch (entry.getResult()) {
      case RESULT_CODE_OK -> {}
      case RESULT_CODE_KEY_IN_USE -> throw new KeyInUseException(key);
      case RESULT_CODE_QUOTA_EXCEEDED ->
          throw new TerminalException(
              "the run has %d keys, or key \"%s\" has %d subscribers"
                  .formatted(Limits.MAX_KEYS_PER_RUN, key, Limits.MAX_SUBSCRIBER_COUNT));
      default ->
          throw new TerminalException("key \"" + key + "\" is refused: " + entry.getResult());
    }
  }
}
