/**
 * Issues the permits of rate and concurrency limits, and keeps the runs that wait for them in
 * order.
 */
package dev.mailrun.server.limit;
