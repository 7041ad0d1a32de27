/** The production nodes, workers and clients, on simulated machines. */
package dev.mailrun.simulator.cluster;
