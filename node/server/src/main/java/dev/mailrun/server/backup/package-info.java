/** Continuous, incremental backups to an object store, and restores from it. */
package dev.mailrun.server.backup;
