/** Applies log entries of the state machine versions of earlier releases, bit for bit. */
package dev.mailrun.migration.log;
