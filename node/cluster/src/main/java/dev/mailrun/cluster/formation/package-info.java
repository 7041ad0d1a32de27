/** Forms a cluster from empty nodes, admits later nodes, and stores a node's identity. */
package dev.mailrun.cluster.formation;
