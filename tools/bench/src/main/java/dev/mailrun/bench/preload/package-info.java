/**
 * Fills the stores of a stopped cluster with copies of runs that the engine executed. Only {@code
 * RunTemplate} knows the engine's rows, and only {@code ArchiveLoader}, {@code BulkLoader} and
 * {@code NodeStores} know the store's files.
 */
package dev.mailrun.bench.preload;
