/** The time of a partition: its log time, deadlines, and the corrections of stored times. */
package dev.mailrun.engine.time;
