package dev.mailrun.engine.store;

import dev.mailrun.engine.store.WriteBatch.Mutation;
import org.jspecify.annotations.Nullable;

/** Yields each row of some slots of a snapshot once, in the order that is cheapest to read. */
public interface RowScan {
  /** Returns the next row as a put, or null after the last one. It blocks. */
  @Nullable Mutation readRow();
}
