/** The command that adds an event to a mailbox. */
package dev.mailrun.engine.send;
