/** Consensus core without I/O, threads or a clock. */
package dev.mailrun.raft;
