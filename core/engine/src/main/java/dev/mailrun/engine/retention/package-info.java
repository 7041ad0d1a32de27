/** The paced background work of a run, up to its deletion. */
package dev.mailrun.engine.retention;
