/** What clients and handlers observed, with true times, and the checks of P1 to P8. */
package dev.mailrun.simulator.history;
