package dev.mailrun.examples;

import java.util.List;

/**
 * The result of {@link ShipmentWorkflow}.
 *
 * @param outcome delivered, unpaid, customs_timeout or delivery_timeout
 * @param milestones one for each wait that ended, in order
 */
public record ShipmentResult(String outcome, List<Milestone> milestones) {}
