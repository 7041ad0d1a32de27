/** The events of a run, by sequence, by reference ID and by name. */
package dev.mailrun.engine.mailbox;
