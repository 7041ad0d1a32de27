/** Builds the tasks of workers, and applies their commits and failures. */
package dev.mailrun.engine.task;
