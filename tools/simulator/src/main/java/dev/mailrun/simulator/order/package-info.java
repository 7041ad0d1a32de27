/** Runs the combined workload of {@code mailrun verify} against simulated clusters. */
package dev.mailrun.simulator.order;
