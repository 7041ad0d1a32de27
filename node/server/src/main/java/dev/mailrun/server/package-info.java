/** Node: partitions, timers, task dispatch and the HTTP API. */
package dev.mailrun.server;
