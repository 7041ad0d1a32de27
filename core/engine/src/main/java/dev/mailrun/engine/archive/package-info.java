/** The form of closed runs that no longer change, and their expiry without a command. */
package dev.mailrun.engine.archive;
