/** The command that starts a run. */
package dev.mailrun.engine.start;
