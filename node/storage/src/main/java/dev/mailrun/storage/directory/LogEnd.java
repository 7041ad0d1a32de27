package dev.mailrun.storage.directory;

/**
 * How far a write-ahead log has been synced.
 *
 * @param logId changes whenever positions may be used again, or were not recorded
 */
public record LogEnd(long logId, long position) {}
