/** Write-ahead log, RocksDB store and data directory. */
package dev.mailrun.storage;
