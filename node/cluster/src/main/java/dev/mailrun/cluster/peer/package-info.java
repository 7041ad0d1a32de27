/** The peer port: handshakes, connections between members, and requests to seeds. */
package dev.mailrun.cluster.peer;
