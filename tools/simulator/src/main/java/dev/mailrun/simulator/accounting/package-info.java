/** The requests of clients, and the handler that the workers run. */
package dev.mailrun.simulator.accounting;
