package dev.mailrun.protocol.feed;

import dev.mailrun.protocol.Change;
import java.util.List;

/**
 * The changes up to {@code cursor}.
 *
 * @param hasMore whether the shard had further changes when the read began, which may not match
 */
public record FeedPage(List<Change> changes, FeedCursor cursor, boolean hasMore) {}
