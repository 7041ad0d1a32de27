/** Cluster time: the interval on which a majority of clocks agrees. */
package dev.mailrun.cluster.time;
