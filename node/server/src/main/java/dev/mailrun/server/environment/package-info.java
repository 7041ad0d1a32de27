/** What every part of a node is given: its threads, storage, limits and metrics. */
package dev.mailrun.server.environment;
