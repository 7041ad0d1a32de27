/** Measures which peers are fit to lead. */
package dev.mailrun.replication.fitness;
