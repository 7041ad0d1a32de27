/** Starts real processes on one machine and injects faults into them. */
package dev.mailrun.verification.faults;
