/** Keeps the runs whose next step needs a permit of a rate or concurrency limit. */
package dev.mailrun.engine.limit;
