/** The key formats of the indexes, and the derivation of their rows from a run. */
package dev.mailrun.engine.index;
