package dev.mailrun.replication;

import java.util.concurrent.Executor;

/**
 * The executors for a host's blocking work.
 *
 * @param walWriter runs tasks one at a time, in order
 * @param walBackground preallocates and deletes log files
 * @param stateFileSyncer syncs the state file, which commits can wait for
 * @param storeWriter runs tasks one at a time, in order
 * @param readers reads the store and the log, in any order
 * @param copier reads snapshots and writes their files, in any order
 */
public record HostExecutors(
    Executor walWriter,
    Executor walBackground,
    Executor stateFileSyncer,
    Executor storeWriter,
    Executor storeFlusher,
    Executor readers,
    Executor copier) {}
