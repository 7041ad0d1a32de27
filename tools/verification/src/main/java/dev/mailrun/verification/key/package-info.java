/** Checks the promises of keys, for the fault runner and for the simulator. */
package dev.mailrun.verification.key;
