package dev.mailrun.transport;

/**
 * Work that an {@link EventLoop} may pass to another thread while it waits. No two jobs of one call
 * share mutable state, and none uses the loop, so their order changes no result.
 *
 * @param itemCount the size of the work, in commands
 */
public record Job(int itemCount, Runnable work) {}
