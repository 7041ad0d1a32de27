/** The write-ahead log that all groups of a node share. */
package dev.mailrun.storage.wal;
