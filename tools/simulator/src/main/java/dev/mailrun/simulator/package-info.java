/** Deterministic simulation of a whole cluster. */
package dev.mailrun.simulator;
