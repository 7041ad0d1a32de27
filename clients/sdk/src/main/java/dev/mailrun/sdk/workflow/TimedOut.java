package dev.mailrun.sdk.workflow;

import java.time.Instant;

/**
 * No matching event was accepted before {@code deadline}.
 *
 * @param <T> the payload type of the wait
 */
public record TimedOut<T>(Instant deadline) implements WaitOutcome<T> {}
