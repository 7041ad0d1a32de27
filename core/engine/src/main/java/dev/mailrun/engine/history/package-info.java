/** The history entries of a run, and the pages in which they are read. */
package dev.mailrun.engine.history;
