/** Runs the engine on a replica, and the proposals, reads and due work of its leader. */
package dev.mailrun.server.partition;
