/** Opens waits, decides their outcomes, and holds their timeouts. */
package dev.mailrun.engine.wait;
