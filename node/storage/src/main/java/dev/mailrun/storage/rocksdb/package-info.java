/** The store of ordered tables, on RocksDB. */
package dev.mailrun.storage.rocksdb;
