/** Rebuilds the groups of a node from its disk, and decides whether that disk is current. */
package dev.mailrun.replication.recovery;
