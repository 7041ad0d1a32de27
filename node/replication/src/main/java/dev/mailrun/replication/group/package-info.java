/** One Raft group on a node: its log, its apply loop, reads, checkpoints and snapshots. */
package dev.mailrun.replication.group;
