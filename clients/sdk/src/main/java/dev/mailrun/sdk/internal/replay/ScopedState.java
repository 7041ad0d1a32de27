package dev.mailrun.sdk.internal.replay;

import dev.mailrun.protocol.ScopeRecord;

/** State of the SDK that the body of a scope can change, and that later code depends on. */
interface ScopedState {
  /** Adds at least what has changed since the start position of {@code scope}. */
  void saveState(ScopeRecord.Builder scope);

  /** Called whenever the handler passes {@code scope}, whether or not it has executed the body. */
  void restoreState(ScopeRecord scope);
}
