/** Pure functions that decide where replicas and leaders go. */
package dev.mailrun.cluster.placement;
