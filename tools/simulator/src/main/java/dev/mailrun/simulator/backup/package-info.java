/** An object store with faults, and the checks of the continuous backups in it. */
package dev.mailrun.simulator.backup;
