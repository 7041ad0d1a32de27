/** One node as a member of its cluster, which wires formation, time and control together. */
package dev.mailrun.cluster.member;
