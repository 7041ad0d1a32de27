package dev.mailrun.sdk.workflow;

/**
 * The recorded outcome of a wait: one event or a timeout.
 *
 * @param <T> the payload type
 */
public sealed interface WaitOutcome<T> permits Received, TimedOut {}
