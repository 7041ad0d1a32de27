package dev.mailrun.raft;

import java.util.List;

/**
 * What a replica starts from, besides its log. All of it, and the whole log, must be durable.
 *
 * @param appliedIndex the last index in the stored state, between the log's base and last index
 * @param membership the membership at {@code appliedIndex}
 * @param membershipEntries the log's membership entries after {@code appliedIndex}, in order
 */
public record RestoredState(
    HardState hardState, long appliedIndex, Membership membership, List<Entry> membershipEntries) {}
