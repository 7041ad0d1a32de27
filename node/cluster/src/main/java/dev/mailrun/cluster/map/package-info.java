/** Lookups in the cluster map, and its deltas. */
package dev.mailrun.cluster.map;
