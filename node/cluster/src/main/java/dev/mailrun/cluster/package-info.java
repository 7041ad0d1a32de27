/** Cluster time, membership, placement and the controller. */
package dev.mailrun.cluster;
