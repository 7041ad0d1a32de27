package dev.mailrun.raft;

/**
 * The state that a replica must remember across restarts, besides its log.
 *
 * @param votedFor the node that received the vote in {@code term}, or 0
 * @param suspect whether the replica may have lost log entries or votes that it had acknowledged
 */
public record HardState(long term, int votedFor, boolean suspect) {}
