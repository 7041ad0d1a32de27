/** The commands that run a node or a worker, and the one that creates their credentials. */
package dev.mailrun.cli.process;
