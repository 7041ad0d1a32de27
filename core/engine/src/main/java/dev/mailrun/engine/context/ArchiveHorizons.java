package dev.mailrun.engine.context;

/**
 * The log times up to which archived runs, and their histories, have expired. They never decrease,
 * so nothing returns when the retention grows.
 */
public record ArchiveHorizons(long runTime, long historyTime) {}
