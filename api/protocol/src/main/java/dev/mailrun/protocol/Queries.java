package dev.mailrun.protocol;

import org.jspecify.annotations.Nullable;

/** Routes queries. A listing goes to the slot of its cursor, and any other to that of its run. */
public final class Queries {
  /** Releases up to 0.3.0 know only the field numbers and enum values below this one. */
  public static final int FIRST_VERSION_4_NUMBER = 300;

  private Queries() {}

  /** Returns a query that a node of 0.3.0 refuses if it would ignore a field of {@code filter}. */
  public static Query createRunListing(ListRuns filter) {
    return filter.getAllFields().keySet().stream()
            .anyMatch(field -> field.getNumber() >= FIRST_VERSION_4_NUMBER)
        ? Query.newBuilder().setSearchRuns(filter).build()
        : Query.newBuilder().setListRuns(filter).build();
  }

  /** Returns the filter of a query that {@link #createRunListing} has created. */
  public static ListRuns getRunFilter(Query query) {
    return query.hasSearchRuns() ? query.getSearchRuns() : query.getListRuns();
  }

  public static ListDeadLetters getDeadLetterFilter(Query query) {
    return query.hasSearchDeadLetters() ? query.getSearchDeadLetters() : query.getListDeadLetters();
  }

  /** Returns the cursor of a listing, or null if {@code query} concerns one run. */
  public static @Nullable ListCursor findCursor(Query query) {
    return switch (query.getKindCase()) {
      case LIST_RUNS -> query.getListRuns().getCursor();
      case SEARCH_RUNS -> query.getSearchRuns().getCursor();
      case LIST_DEAD_LETTERS, SEARCH_DEAD_LETTERS -> getDeadLetterFilter(query).getCursor();
      default -> null;
    };
  }

  /** Returns the slot before which {@code listing} ends, even if its partition does not. */
  public static int getEndSlot(Query listing) {
    int endSlot =
        isDeadLetterListing(listing)
            ? getDeadLetterFilter(listing).getEndSlot()
            : getRunFilter(listing).getEndSlot();
    return endSlot == 0 ? Slots.COUNT : endSlot;
  }

  /** Returns {@code listing} with another cursor, end and limit. */
  static Query selectRange(Query listing, ListCursor cursor, int endSlot, int limit) {
    if (!isDeadLetterListing(listing)) {
      ListRuns.Builder runs = getRunFilter(listing).toBuilder();
      return createRunListing(runs.setCursor(cursor).setEndSlot(endSlot).setLimit(limit).build());
    }
    ListDeadLetters.Builder letters = getDeadLetterFilter(listing).toBuilder();
    return Query.newBuilder()
        .setSearchDeadLetters(letters.setCursor(cursor).setEndSlot(endSlot).setLimit(limit))
        .build();
  }

  private static boolean isDeadLetterListing(Query query) {
    return query.hasListDeadLetters() || query.hasSearchDeadLetters();
  }

  public static boolean isListing(Query query) {
    return findCursor(query) != null;
  }

  /**
   * Returns how long a leader may delay a {@linkplain #isPending pending} answer to {@code query}.
   */
  public static int getWaitMillis(Query query) {
    return query.hasGetReply() ? query.getGetReply().getWaitMs() : query.getDescribe().getWaitMs();
  }

  /** Replaces the wait of a {@code query} that has one. */
  public static Query withWaitMillis(Query query, int waitMillis) {
    Query.Builder changed = query.toBuilder();
    if (query.hasGetReply()) {
      changed.getGetReplyBuilder().setWaitMs(waitMillis);
    } else {
      changed.getDescribeBuilder().setWaitMs(waitMillis);
    }
    return changed.build();
  }

  /** Returns whether {@code result} lacks what its query waits for: a reply, or the run's end. */
  public static boolean isPending(QueryResult result) {
    return result.getReplyState() == ReplyState.REPLY_STATE_PENDING
        || (result.hasRun() && result.getRun().getClosedAt() == 0);
  }

  /** Creates the query for the reply to the event that a send has stored at {@code address}. */
  public static Query createReplyQuery(ReplyAddress address, int waitMillis) {
    var getReply =
        GetReply.newBuilder()
            .setSequence(address.getSequence())
            .setInstanceId(address.getInstanceId())
            .setReferenceId(address.getReferenceId())
            .setWaitMs(waitMillis);
    return Query.newBuilder().setRunId(address.getRunId()).setGetReply(getReply).build();
  }

  /**
   * Returns the reply state of a stored event whose send has got no address. A key answers that way
   * while the event is queued, and once the run that had it is purged. Only a holder can reply, so
   * an event that goes to subscribers or becomes a dead letter of the key has no reply.
   */
  public static QueryResult describeUnaddressedReply(CommandResult result) {
    ReplyState state = ReplyState.REPLY_STATE_PENDING;
    if (result.hasKey() && result.getSequence() != 0) {
      state = ReplyState.REPLY_STATE_EXPIRED;
    } else if (result.getKey().getHasNoHolder()) {
      state = ReplyState.REPLY_STATE_NONE;
    }
    return QueryResult.newBuilder().setReplyState(state).build();
  }

  public static int computeSlot(Query query) {
    if (query.hasReadChanges()) {
      return query.getReadChanges().getSlot();
    }
    ListCursor cursor = findCursor(query);
    return cursor == null ? Slots.computeSlot(query.getRunId()) : cursor.getSlot();
  }
}
