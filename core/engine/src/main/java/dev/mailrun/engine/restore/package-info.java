/** Exports the rows of a backup, and loads them into a new partition. */
package dev.mailrun.engine.restore;
