package dev.mailrun.sdk;

import java.util.List;

/**
 * Consecutive changes of the {@linkplain MailrunClient#readChanges change feed}.
 *
 * @param cursor the position after {@code changes}, which advances even if there are none
 * @param hasMore whether the reader has yet to catch up, so that it should read on at once
 */
public record ChangePage(List<RunChange> changes, String cursor, boolean hasMore) {}
