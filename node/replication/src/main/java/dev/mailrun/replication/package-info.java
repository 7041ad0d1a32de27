/** Hosts the Raft groups of one node on a shared log and store. */
package dev.mailrun.replication;
