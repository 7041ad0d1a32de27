package dev.mailrun.engine.context;

/**
 * The log times up to which archived runs, and their histories, have expired. They never decrease,
 * so nothing returns when the retention grows.
 *
 * @param maxTimeExcessMillis the most by which a run's start or end follows the time of its rows
 */
public record ArchiveHorizons(long runTime, long historyTime, long maxTimeExcessMillis) {}
