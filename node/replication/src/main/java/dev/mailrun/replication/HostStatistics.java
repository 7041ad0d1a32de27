package dev.mailrun.replication;

/** Counters of a {@code ReplicaHost} since its start, and the current size of its log. */
public record HostStatistics(
    long walBytes, long walSyncCount, long storeFlushCount, long installedSnapshotCount) {}
