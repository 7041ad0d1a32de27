package dev.mailrun.engine;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CompleteDelivery;

/**
 * The first message in the outbox of a run. The receiver deduplicates {@code command}, so it may be
 * sent any number of times. {@link CompleteDelivery} records the answer.
 */
public record Delivery(long instanceId, long deliveryId, Command command) {}
