/** The files and rows of the checkpoints that a leader passes to its followers. */
package dev.mailrun.replication.checkpoint;
