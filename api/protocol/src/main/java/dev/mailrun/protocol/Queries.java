package dev.mailrun.protocol;

import org.jspecify.annotations.Nullable;

/** Routes queries. A listing goes to the slot of its cursor, and any other to that of its run. */
public final class Queries {
  private Queries() {}

  /** Returns the cursor of a listing, or null if {@code query} concerns one run. */
  public static @Nullable ListCursor findCursor(Query query) {
    return switch (query.getKindCase()) {
      case LIST_RUNS -> query.getListRuns().getCursor();
      case LIST_DEAD_LETTERS -> query.getListDeadLetters().getCursor();
      default -> null;
    };
  }

  public static boolean isListing(Query query) {
    return findCursor(query) != null;
  }

  public static int computeSlot(Query query) {
    ListCursor cursor = findCursor(query);
    return cursor == null ? Slots.computeSlot(query.getRunId()) : cursor.getSlot();
  }
}
