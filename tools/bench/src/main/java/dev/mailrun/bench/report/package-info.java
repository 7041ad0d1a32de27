/** Measurements, and the summary that is printed or merged. */
package dev.mailrun.bench.report;
