package dev.mailrun.cluster.time;

import java.util.function.LongSupplier;

/**
 * The clocks of a node's machine.
 *
 * @param wallMillis the time since the epoch, which may be wrong
 * @param monotonicNanos the time since any origin, preferably including suspensions
 */
public record MachineClocks(LongSupplier wallMillis, LongSupplier monotonicNanos) {}
