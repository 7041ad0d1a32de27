/** Initializes, cancels, continues and closes runs. */
package dev.mailrun.engine.lifecycle;
