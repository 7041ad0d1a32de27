/** Accounts for the events that a run leaves unread or unfinished, and re-sends them. */
package dev.mailrun.engine.deadletter;
