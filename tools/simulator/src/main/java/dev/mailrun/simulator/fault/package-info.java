/** The random faults of a simulation, and the budget that limits them. */
package dev.mailrun.simulator.fault;
