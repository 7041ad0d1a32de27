/** Starts, schedules and stops the groups of a node, and routes their messages. */
package dev.mailrun.replication.host;
