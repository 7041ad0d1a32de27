/** The links from a node to the replicas on other nodes. */
package dev.mailrun.replication.peer;
