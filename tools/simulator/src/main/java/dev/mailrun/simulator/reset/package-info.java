/** Runs that a bad deploy fails, an operator who repairs them, and a checker of their effects. */
package dev.mailrun.simulator.reset;
