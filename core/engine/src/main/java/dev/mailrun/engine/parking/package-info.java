/** Retries failed tasks, and parks and resumes runs. */
package dev.mailrun.engine.parking;
