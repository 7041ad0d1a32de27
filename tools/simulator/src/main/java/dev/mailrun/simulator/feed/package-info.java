/** Readers of the change feed, and the checks of what they get. */
package dev.mailrun.simulator.feed;
