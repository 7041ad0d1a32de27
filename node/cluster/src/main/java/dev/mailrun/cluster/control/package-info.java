/** The controller, and what each node does to report to it and to carry out its map. */
package dev.mailrun.cluster.control;
