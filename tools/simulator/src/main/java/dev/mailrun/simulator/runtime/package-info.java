/** Simulated time, machines, processes and connections. It knows nothing of workflows. */
package dev.mailrun.simulator.runtime;
