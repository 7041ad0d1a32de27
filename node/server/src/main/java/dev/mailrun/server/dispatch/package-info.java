/** Assigns the tasks of led partitions to workers, and recovers those that are lost. */
package dev.mailrun.server.dispatch;
