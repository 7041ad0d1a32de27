/** Reads pages of the change feed from all partitions of a shard. */
package dev.mailrun.protocol.feed;
