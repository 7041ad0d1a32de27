/** The messages of a run for other runs, and the fences that make their retries safe. */
package dev.mailrun.engine.outbox;
